# A Git gateway's commit lacked a file that Git cannot hold

Tier 3. It has no case.

**How it showed.** It was found by reading the code. [P82](../../reports/promises.md) promises that a commit has its land's files. A commit lacks a file that was crafted for a SHA-1 collision, or whose name Git refuses. [A fetch warns of that](git-gateway-leaves-out-files-silently.md).

**Cause.** Only a gateway computes SHA-1, so the replicas accept a crafted file. The names can only be in a history from before commit 1bccd892, which is older than the oldest supported version.

**Refusing the content at the land lost.** On 823 source files of 5.7 MB, one core of a busy machine hashed 1,355 to 1,454 MB/s with `sha1dc`, and decompressed and verified 410 to 469 MB/s (three runs each).
So the check would add about 30% to a replica's work on each uploaded byte. It would also be incomplete. A large file arrives as chunks, in any order and through several replicas, or reuses stored chunks,
and SHA-1 needs them all in order. The replica would have to read back up to 8 GiB for each such file before its land. An attacker would simply use a large file.

**Fix.** The tree has the file under the substitute id that `sha1dc` gives it, as a crafted tree already had. A fetch that needs the blob fails, and says how to find the file. No commit id changes in practice,
because no collision is known that has Git's header. Whoever pays for one can make full clones of that history fail for good, while partial and shallow clones work.

**What stays.** A file whose name Git refuses is still left out, with a warning. No supported version lands one, and failing would end the clones of such a history.

**Test.** `a_commit_has_a_file_that_was_crafted_for_a_collision_and_a_fetch_of_that_file_fails` in `crates/server/git-gateway/src/fetch/objects.rs`. It records the hasher's verdict itself, so no real collision has been tried.
