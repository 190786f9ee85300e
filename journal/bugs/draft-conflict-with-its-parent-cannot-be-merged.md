# A draft that conflicted with a new version of its parent could not be merged in a working copy

Tier 3. Cases: `draft-conflict-with-its-parent-cannot-be-merged`.

**How it showed.** Bob saved a new version of the draft beneath Ada's, and both changed one line. The server's rebase reported the conflict, and told Ada to take her draft and pull. Her working copy then held Bob's old version, and showed no conflict.

**Cause.** `draft take` brings the versions on which a draft was saved, and `pull` replays commits only onto a trunk number. No command replays a commit onto another version of a draft.

**Why it stayed in release 0.1.0.** We read both commands, and made no attempt, because the fix is a new feature. A pull would have to replace a commit in the middle of the stack, and replay the commits above it. The record of a stopped pull would have to name that version, so that `--continue`, `--abort` and the recovery from a crash could use it. That changes the working copy's state format, in the code that guards uncommitted work. The bug itself loses nothing, since both versions stay on the server.

**What helps.** Land the lower draft first, and then take the upper one and pull, as [the guide](../../docs/guides/review.md) says.

**Fixed with [the working copy of snapshots](../164-a-working-copy-of-snapshots.md).** `draft take ID` [replays the draft on the newest version beneath it](wc-hints-for-a-stack-discard-the-fix.md), and `commit --amend --into` changes a lower draft in place. The tests are in `working_copy::restacking` and `working_copy::undoing`.
