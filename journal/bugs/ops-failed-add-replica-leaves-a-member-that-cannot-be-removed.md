# A failed `add-replica` left a member that could not be removed

Tier 3. Cases: `ops-failed-add-replica-leaves-a-member-that-cannot-be-removed`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** The file with the bucket's secret was gone. `add-replica` added the member and then failed, and `remove-replica` knew no such replica.

**Cause.** The command asked the cluster before it knew that it could write the folder. A removal went by the description alone.

**Fix.** Each change first checks the keys, the secrets and the folders. `remove-replica` also removes a member that the description lacks. The secret is not copied into `keys`, because operators rotate it by replacing its file.

**Cost.** None.

**Test.** `a_replica_whose_folder_cannot_be_written_does_not_stay_a_member` in `crates/cli/tests/e2e/folder_checks.rs`.
