# A Git gateway's commit lacked a file that Git cannot hold (open)

Tier 3. It has no case.

**How it showed.** It was found by reading the code. [P82](../../reports/promises.md) promises that a commit has its land's files. A commit lacks a file that was crafted for a SHA-1 collision, or whose name Git refuses. [A fetch warns of that](git-gateway-leaves-out-files-silently.md).

**Cause.** Only a gateway computes SHA-1, so the replicas accept a crafted file. The names can only be in a history from before commit 1bccd892, which is older than the oldest supported version.

**Why it is open.** For a file that has landed, no fix is possible. P82 also promises that the repository passes `git fsck --strict`, which refuses such a file, and the ids of existing commits may never change. The replicas could refuse new crafted files only by hashing every file of every land with SHA-1 before they accept it. That has not been tried.

**Test.** `a_commit_has_a_file_that_was_crafted_for_a_collision` in `crates/server/git-gateway/src/derive.rs` is expected to fail. A case cannot show the bug, because no collision is known that has Git's header, and every supported program refuses the names.
