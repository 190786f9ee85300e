# Two runs of `accept-data-loss` at once made two leaders

Tier 2. Cases: `log-two-overrides-at-once-split-the-trunk`.

**How it showed.** Both survivors acknowledged different lands as number 2, and both went on leading.

**Cause.** Among equal logs, each survivor chose its own, and made itself the only voter.

**Fix.** The replica's id breaks the tie, so both runs choose the same survivor. A replica ignores an order if it has a leader, or if its term shows that it has already carried out an override of the same era.

**Test.** `two_overrides_at_once_choose_the_same_survivor` in `tools/simulation/tests/simulation/overrides.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and found nothing.

**Cost.** None.
