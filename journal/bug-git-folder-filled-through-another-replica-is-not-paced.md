# A lagging replica did not pace the edits in a folder that had just been filled

Tier 2. Cases: `git-folder-filled-through-another-replica-is-not-paced`.

**How it showed.** A token filled a folder with 150,000 long names while one replica was paused. That replica then accepted 600 edits in the folder, and another token's `git ls-remote` got no answer in 20 s.

**Cause.** [The pacing](bug-git-one-token-stalls-the-trunk-repository.md) uses the replica's newest derived tree, which lacked the folder. Nothing bounded how old that tree could be.

**Fix.** A replica proposes at most 16 changesets of a token without a check. The check catches up with the leader, and adds up the token's own large lands that the estimate's tree lacked. If they changed over 32,768 files, the land is refused as `overloaded`, and its retry gets a new estimate. Another token's lands never cause that refusal. It also ends once derivation has stood still for 10 s, so a replica with damaged derived data still takes lands. The log is unchanged. [Edits that have passed the check when the folder is filled](bug-git-folder-filled-during-edits-is-not-paced.md) are still not paced.

**Test.** `a_folder_that_a_token_has_just_filled_through_another_replica_is_not_taken_for_empty` in `crates/server/node/tests/replicas/validation.rs`. With the check switched off, its stack landed in three runs of three. The case held in four runs of four, with 32 or 33 edits accepted. No test covers derivation that stands still.

**Attempt to break it.** None yet, apart from the race that its author found.

**Cost.** This applies only in a cluster with a gateway, and not to administrators. About every 17th changeset of a token, and every longer stack, takes one more round trip to the leader. Many lands that arrive together may all take it. Such a land fails with `unavailable` on a replica that cannot catch up in time. A token may have to retry for a moment after its own very large land. The time for these has not been measured.
