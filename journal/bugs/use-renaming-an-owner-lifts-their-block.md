# A rename lifted a block, and a restore forgot a rename

This also covers `ops-renamed-person-approves-their-own-draft-after-a-restore`.

**Found by** an independent test of the operator's tools.

**How it showed.** An owner blocked a draft, and was renamed. The draft landed as soon as the policy had her new name.
And a renamed author's approval of her own draft counted after a restore, if a read token had taken the backup.

**Cause.** A block was judged only by the name on the vote. The history of names follows from the audit stream, which such a backup lacks, and a name with no history was taken for a token's.

**Fix.** A block also holds under its account's present name, until that name votes. `token bind` now waits for the nodes if it has revoked a name, as `token revoke` does.
A restore marks each name that the restored stream does not explain. Where people sign in, such a name counts as no other person until an administrator gives it out again.

Listing such approvals as void in the backup was rejected. That list is read again only after a revocation, and it misses an approval that is given after the restore.

**Cost.** After such a restore, the draft of an author who has left needs `token bind` or `token create` for that name.
The replicas record their provider a moment after their first start, and the rule holds from then on. A rename after the backup's last audit event is not noticed if the stream already explains both names.

**Tests.** `the_block_of_a_renamed_owner_holds_until_they_vote_under_their_new_name` and `a_name_whose_history_a_backup_lacks_counts_as_no_other_person_until_it_is_given_out_again`.
