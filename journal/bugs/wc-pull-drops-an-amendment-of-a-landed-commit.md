# A pull brought back what was amended out of a landed commit

Tier 1. Cases: `wc-pull-drops-an-amendment-of-a-landed-commit`, `wc-unshelve-drops-an-amendment-of-a-landed-commit`.

**Found by** an independent test of working copies.

**How it showed.** A commit landed, and the user then amended a line and a file out of it. After `pull` or `unshelve` both were back, and no commit was left.

**Cause.** Only a draft had a record of what was sent. Any other commit that held less than its land passed for an older version of that land.

**Fix.** The pull looks for the landed version of the commit in the operation log, and keeps the difference from that version. If the log lacks it, a landed file becomes a conflict when an earlier version of the commit had a change that the present one lacks. If the commit is older than the log, each file that lacks something of the land does. A record of each sent land was not chosen, because it would need a new field in the state and would miss a land by a copy of the folder.

**Cost.** Such a pull reads the whole operation log once for each landed commit.

**Test.** `what_is_taken_out_of_a_landed_commit_stays_out` in `crates/client/working-copy/tests/working_copy/going_back.rs`.
