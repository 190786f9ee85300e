# A renewed draft expired in a second restore, and older programs restored what they could not run

Tier 2. It has no case.

**How it showed.** The program of commit 978f3a5 extended a backup while a draft was renewed for eight weeks. The backup was restored, and the new cluster was backed up and restored in turn. The draft had then expired, and its contents were gone. That program also restored a newer program's backup of a renewal with exit code 0, although its replica could not start from the result.

**Cause.** An older program or regional cache turns a renewal into another save. A backup gave every save the week in which its version was first made, and so undid such a renewal. And the backup's format did not say that it held a renewal.

**Fix.** A backup gives each version its present week, but at most the week of the backup itself. So a version no longer needs to remember its first week, and `verify` leaves the week out when it compares replicas. A restore turns a second save of one version back into a renewal. A backup with a renewal has format 4, which older programs refuse.

**Test.** `a_renewal_that_an_older_backup_records_as_a_save_is_restored_as_a_renewal` in `crates/server/state/tests/rule/drafts.rs`, and the formats in `a_version_that_is_saved_again_each_week_keeps_its_review_and_its_contents_even_in_a_backup` in `crates/cli/tests/e2e/review/waiting.rs`. Both failed without the fix. The two restores were run by hand, before and after it.

**Attempt to break it.** An independent review extended a backup eight times while a stack was being renewed, restored it twice in a row, and submitted the stack. The programs of commits a0f6f1e and 978f3a5 both refused to extend or restore that backup. Nothing broke.

**Cost.** Older programs cannot extend a backup of format 4. [Nodes refuse a renewal to an older program](draft-older-program-backs-up-a-voided-approval.md), whose own backup would keep format 3.
