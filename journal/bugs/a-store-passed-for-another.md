# A blob store passed for another, or for a whole pair

A review of [the second blob store](../181-a-second-blob-store.md) added, replaced and removed stores by hand. Neither the simulation nor the fault suite does that.
The faults had one cause: a node believed that the stores in its configuration were the ones that had taken every write.

## A revoked token was served during the rollout

With the first store down, a revocation reached only the second. A cut-off cache that knew only the first kept renewing its lease there.
Now each store names its partner under `pairs/`, and a reader that lacks the partner gets no listing. Until those notes exist, a revocation needs both stores.
The test is `no_reader_misses_a_revocation_that_only_the_second_store_took`.

## An old disk passed the guard once a lost store was removed

The remaining store had missed commits during an outage of its own. No store can know that of itself, so a survey now refuses any store that lacks its partner. The operator then vouches for the disks, or accepts a loss.
Writing each commit to both stores would need no operator, but a single replica could then land nothing while either store is down. That was not built.
The test is `a_store_that_is_added_later_gets_everything_and_can_replace_the_first`.

## An older copy was called complete

The stamp changed only after an outage, so an older copy had a good one. Each store now has a horizon, which the leader raises before the replicas drop a batch beyond it.
It is raised to the newest retained batch, so that this costs one put in `stored_keep_s` and not one a second. The price is that a copy which was made while its store was catching up may be noticed only once a later land is dropped.
The test is `an_older_copy_of_a_store_is_filled_again`.

## Sealing stopped for both folders while one was down

The log had one number for both, so a folder that missed a seal could never have returned. A seal now names the store that was left out, and its last number.
It names the store by its id under `pairs/`, because the second store becomes the first when the first is removed.
The test is `a_folder_is_sealed_while_the_other_is_down_and_the_other_can_return`.

## A new store that never answered was called complete

The other store's stamp vouched for any silent partner. A stamp now ends with a hash of both stores' locations, and vouches only for those.
The test is `status_does_not_call_a_new_store_complete_that_has_never_answered`.

## A leader reported two copies without evidence

The gauge was 0 both for "every content is in both" and for "this replica does not lead". `cluster status` asks for the role first and the gauge second, so a leader that had just been deposed seemed to vouch.
The gauge `trunkline_content_copies` now shows 2 only from a check of the stamps until the state outdates that check, or the lead ends. Every other value, and none, means "may be in only one".
A new leader first applies all earlier releases. The weekly comparison voids the stamps at the first difference, before it copies anything. The test is `a_deposed_leader_no_longer_reports_two_copies`.

## A revocation went only into a store that had been replaced

With the shared store down, a replica with the old configuration wrote to the replaced store, which still named its partner and which nobody else read. No store can know that it was replaced, so the log now names the pair.
One store is enough only if it belongs to that pair. The leader clears the pair, writes all revocations into the new stores, changes their notes, and then records the new pair.
`no_reader_misses_a_revocation_that_only_the_second_store_took` covers it.

## A revocation was lost with the only store that took it

The leader copied revocations only from one store to the other. It now fills each store from the state, however many stores there are.
The test is `a_revocation_that_only_a_lost_store_took_is_written_into_the_remaining_one`.

## Three smaller faults

- A new leader took the current week as compared. The week of the last comparison is now kept beside the stamp.
- `verify` read only one copy, so damage to the other stayed until both were gone. It now reads both copies of each landed content, and replaces a damaged one. `each_of_two_stores_is_repaired_from_the_other` covers both faults.
- A `restore` into the store of an existing cluster ended with the command that starts a second cluster on that store. It now says to delete its folder.
