# A Git gateway's commit lacked a file that Git cannot hold

Tier 3. It has no case.

**How it showed.** It was found by reading the code. [P82](../../reports/promises.md) promises that a commit has its land's files. A commit lacks a file that was crafted for a SHA-1 collision, or whose name Git refuses. [A fetch warns of that](git-gateway-leaves-out-files-silently.md).

**Cause.** Only a gateway computes SHA-1, so the replicas accept a crafted file. The names can only be in a history from before commit 1bccd892, which is older than the oldest supported version.

**Refusing the content at the land lost.** On 823 source files of 5.7 MB, one core of a busy machine hashed 1,355 to 1,454 MB/s with `sha1dc`, and decompressed and verified 410 to 469 MB/s (three runs each).
So the check would add about 30% to a replica's work on each uploaded byte. It would also be incomplete. A large file arrives as chunks, in any order and through several replicas, or reuses stored chunks,
and SHA-1 needs them all in order. The replica would have to read back up to 8 GiB for each such file before its land. An attacker would simply use a large file.

Hashing only in clusters with a gateway does not help, because a gateway can be added later, and derives the whole history. Chunks cannot be judged one by one either, because the detection needs the hash of all bytes before them.

**The first fix** put the file in its tree under the substitute id of `sha1dc`, and failed each fetch that needed it. No bytes have that id, so whoever paid for a collision could end all full clones for good.

**Fix.** The tree has a short text as a stand-in, which names the content. A fetch fails, and says how to find the file, only while the commit that it asks for has that file. So nobody checks out a stand-in as the head,
and deleting the file from the trunk ends the outage. The older commits keep the stand-in. No commit id changes in practice, because no collision is known that has Git's header.

**What stays.** A file whose name Git refuses is still left out, with a warning. No supported version lands one, and failing would end the clones of such a history.

**Test.** `a_file_that_was_crafted_for_a_collision_stops_fetches_only_until_it_is_replaced` in `crates/server/git-gateway/src/fetch/objects.rs`. It records the hasher's verdict itself, so no real collision has been tried.
A build that was patched to report one content as crafted was also run with Git. A clone and a pull failed while the file was at the head. After its deletion both worked, and `git fsck --strict` passed.

**Why it is now a limitation.** The two SHAmbles files, which share the SHA-1 hash `8ac60ba7`, were pushed through a gateway and cloned again. They got different blob ids, kept their bytes, and passed `git fsck --strict`.
Git's header comes before the colliding blocks, so the collision does not carry over to blobs. A case would need a new collision to be computed.
