# The loss of the newest record under `positions/` went unnoticed

Tier 1.

**Who found it.** An independent review of the guard against old disks.

**How it showed.** With the newest record deleted, or missing from a listing, [a former only voter](former-only-voter-leads-alone.md) on an old disk could lead without acknowledged lands.

**Cause.** The newest position was whatever a listing showed last.

**Fix.** Two pointers with fixed names repeat the positions of the newest record and the newest commit, and are read from each store without a listing. A late put can set a pointer back, so a pointer can only raise the listed position. A record that is pointed to and missing counts as damaged. A leader stores it again, and without a leader `rewrite-record` does. Tickets and their void notes are read by name too.

**Cost.** One more small write for each record. A cluster of one replica makes two writes side by side for each commit, in place of one. Losing both the record and its pointer took [a later fix](lost-record-and-pointer-go-unnoticed.md).

**Test.** `the_loss_of_the_newest_record_or_commit_does_not_lower_the_position` in `crates/server/upkeep/src/witness.rs`.
