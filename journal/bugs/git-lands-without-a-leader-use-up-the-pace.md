# Attempts to land while there was no leader used up a token's pace

Tier 3. It has no case.

**How it showed.** A token sent one land of an 8 GiB file again and again to a replica that had no leader. Nothing landed, but after five attempts the replica told the token to wait for 256 s.

**Cause.** [The pacing of files](git-lands-of-huge-files-pile-up-at-a-gateway.md) kept the charge of every attempt that ended in `unavailable`, and of every copy of a land that had landed already.

**Fix.** The pace follows the rule of the upload quota. It counts the first copy of a land, and an attempt with an unknown verdict only if there was a leader to get it.

**Test.** `attempts_to_land_huge_files_without_a_leader_do_not_use_up_the_pace` in `crates/server/node/tests/replicas/validation.rs`. Without the fix, it got that refusal.

**Attempt to break it.** Somebody else read the change, and ran nothing. The pace is refunded only for a refusal, for a second copy, and for an attempt that no leader could have got. None of those gives a gateway anything to hash.

**Cost.** None.
