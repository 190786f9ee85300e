# A copy of the blob store passed for the volume, with a seal that was never recorded

Tier 1. The independent check found it in one of two runs of `old_copy_beneath_the_mount_point`.

**How it showed.** A cluster was stopped just after an election, and its folder was copied to a volume that was then mounted over it. A land came while that volume was away for 8 s, and was unreadable afterwards.
That run had `stored_keep_s = 0`. By default the replicas would still have had the content, unless they were short of room.

**Cause.** A leader writes seal N+1, and then records it. If it stops in between, a copy of the folder has N+1 too. The next leader recorded the same number, so the copy passed until the next seal, a minute later.
The check's logs fit this, but do not show the seals. With such a seal added by hand, the same steps lost the land before the fix, and kept it afterwards.

**Fix.** Each Raft term has its own range of numbers. Listing the folder for its highest number would not do, because the unrecorded seal may be only in the copy.
Two similar gaps are closed too. A new leader applies the log before it chooses which seal the folder must hold. With one folder as the blob store, it drops no content until its own seal is recorded.

**Test.** `a_new_leader_does_not_reuse_a_seal_that_was_written_but_never_recorded`. No test covers the two similar gaps.

**What is left.** A copy that is made while a leader runs still passes until that leader's next seal.

**Cost.** Seals have longer numbers.
