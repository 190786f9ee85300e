# After a loss, a save that only a cut-off leader held takes the number of a lost version (open)

Tier 1. Cases: `mix-a-leaders-uncommitted-save-takes-a-lost-number`.

**How it showed.** A leader was cut off during many saves. The others elected a leader, gave `d1184` to a new save, and were then lost. After `accept-data-loss` on the old leader, `d1184` named other files, so a late approval of it would count for them.

**Cause.** The old leader's log holds saves that never committed. The override commits them, and they carry the old era, so they take the next plain numbers. A save that is proposed before an override and enters the log after it does the same.

**Fix.** None. Three designs were worked through on paper, and none was built. (1) The override could drop or renumber the saves after the last known commit. But the survivor cannot tell them from acknowledged saves, and acknowledged submits among those entries would then be refused, which loses lands. (2) The numbers could skip at every election. They would then jump by thousands at each restart of a healthy cluster. (3) Each save could first commit a reservation of its number, as a token does for its serial. That is sound, and is the fix to try next. It adds a round of the log to each save, and leaves a gap at each retry, which the tests and checkers do not allow for yet.

**Test.** The case, which is expected to fail.

**Attempt to break it.** None yet.

**Cost.** None.
