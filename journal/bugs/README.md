# Bugs that were found

This is an archive of the bugs that tests and reviews found up to release 0.3.0, with how each was found and
what fixed it at the time. The newest come first. Many of those fixes have since been replaced, and their tests with them.

To learn what holds today, read [the causes and their rules](../README.md#causes-of-bugs-and-the-rules-that-answer-them). Record a new bug on the page of its cause, and not here.

## Found in release 0.2.0 and during the work on 0.3.0

- [An old node's refusal ended a call that a new node was still working on](mix-old-nodes-refusal-ends-a-call-to-a-slow-new-node.md)
- [The random day took a waiting ignored file for lost](model-takes-a-waiting-ignored-file-for-lost.md)
- [A new file is refused in a folder that was moved away and back](wc-new-file-is-refused-in-a-folder-that-was-moved-away-and-back.md)
- [A moved secret landed after its commit had been undone](wc-moved-secret-lands-after-its-commit-is-undone.md)
- [A secret landed after its folder had left an ignored folder](wc-secret-lands-when-its-folder-leaves-an-ignored-folder.md)
- [An empty folder that replaced a store during a comparison was refused](log-folder-replaced-during-a-comparison-is-refused.md)
- [The slower of two backups dropped a rename](ops-slower-of-two-backups-drops-a-rename.md)
- [A token holder's block ended after a restore and a rename](ops-token-holders-block-ends-after-a-restore-and-a-rename.md)
- [An unused trial takes over an older backup (open)](ops-unused-trial-takes-over-an-older-backup.md)
- [The push of a scripted stack's rest was very slow](git-push-of-a-scripted-stacks-rest-is-very-slow.md)
- [The reviewed half of a split was refused after a rebase](git-reviewed-half-of-a-split-is-refused-after-a-rebase.md)
- [A scripted commit was refused if a sibling added the same line](git-scripted-commit-is-refused-if-a-sibling-added-the-same-line.md)
- [A scripted commit was refused if a sibling wrote the same text](git-scripted-commit-is-refused-if-a-sibling-wrote-the-same-text.md)
- [A topic landed what an amend with a rename had taken out](git-topic-lands-what-an-amend-with-a-rename-took-out.md)
- [A topic landed what an amend with more lines had taken out](git-topic-lands-what-an-amend-with-more-lines-took-out.md)
- [A slow second store delayed a submit of many files](log-slow-second-store-delays-a-submit-of-many-files.md)
- [`verify` of 0.2.0 called an upgraded cluster damaged](mix-old-verify-calls-an-upgraded-cluster-damaged.md)
- [An ignored folder counted when an edited file was renamed onto it](wc-ignored-folder-counts-when-an-edited-file-is-renamed-onto-it.md)
- [An ignored secret landed after its tracked namesake was deleted](wc-ignored-secret-lands-after-its-tracked-namesake-is-deleted.md)
- [A reattached mount made a conflict of an ignored secret](wc-reattached-mount-makes-a-conflict-of-an-ignored-secret.md)
- [A pull left a file behind in a folder that a landed commit had made](draft-submit-strands-a-file-in-a-folder-that-its-parent-made.md)
- [A draft in many deleted folders stopped every list of drafts](draft-in-many-deleted-folders-stops-every-list-of-drafts.md)
- [A list of drafts beside a deep draft took gigabytes](draft-list-beside-a-deep-draft-takes-gigabytes.md)
- [A submit left a file behind in a folder that had moved in two lands](draft-submit-strands-a-file-if-a-folder-moved-in-two-lands.md)
- [Two submits that land together leave a file in a renamed folder](draft-submits-that-land-together-strand-a-file-in-a-renamed-folder.md)
- [An older bucket cancelled a waiting submit](draft-older-bucket-cancels-a-waiting-submit.md)
- [A purge was done while an older bucket stood in](ops-purge-is-done-while-an-older-bucket-stands-in.md)
- [A revocation beside an older bucket never reached the real one](ops-revocation-beside-an-older-bucket-never-reaches-the-real-one.md)
- [An overlay forgot a deletion that had followed the trunk's rename](wc-overlay-forgets-a-deletion-that-followed-a-rename.md)
- [A conflict marker named a land from before the base](wc-marker-names-a-land-from-before-the-base.md)
- [A job that deleted `.trunkline` stopped the example runners](job-that-deletes-the-state-folder-stops-a-runner.md)
- [A secret landed if its moved folder had a similar successor](wc-ignored-secret-lands-if-its-moved-folder-has-a-similar-successor.md)
- [`append-line` joined its line to a last line without an end](use-append-line-joins-a-last-line-without-an-end.md)
- [The hint for a renamed folder named a rebase that fails](draft-hint-for-a-renamed-folder-names-a-rebase-that-fails.md)
- [A submit left a file behind in a folder that its landed parent had made](draft-submit-strands-a-file-in-a-folder-that-its-landed-parent-made.md)
- [An ignored file landed after it had waited behind a conflict](wc-ignored-secret-lands-after-it-has-waited-behind-a-conflict.md)
- [A content that another cluster had stored got no second copy](ops-content-that-another-cluster-stored-gets-no-second-copy.md)
- [A second restore counted an author's own approval](ops-second-restore-counts-an-authors-own-approval.md)
- [A push from a clone of a folder landed a draft without the one beneath](git-push-from-a-folder-lands-a-draft-without-the-one-beneath.md)
- [A push from a clone of a folder landed half of a candidate](git-push-from-a-folder-lands-half-of-a-candidate.md)
- [A landed draft had one copy after a restore](mix-landed-draft-has-one-copy-after-a-restore.md)
- [The later backup of an old cluster did not count](mix-later-backup-of-an-old-cluster-does-not-count.md)
- [A block from release 0.2.0 still ended after a restore and a rename](mix-old-block-ends-after-a-restore-and-a-rename.md)
- [An accepted loss of data skipped audit events if `client.toml` was lost](ops-accepted-data-loss-without-client-settings-skips-audit-events.md)
- [A restored cluster's backup lacked audit events](ops-restored-clusters-backup-lacks-audit-events.md)
- [`resolve .` skips a hidden file that was moved aside](resolve-of-a-folder-skips-a-hidden-file-that-was-moved-aside.md)
- [A second `drop` beside a conflict keeps no copy of the committed version](second-drop-beside-a-conflict-keeps-no-copy.md)
- [An old topic landed a rebased and reverted draft again](git-old-topic-lands-a-rebased-and-reverted-draft-again.md)
- [A push landed a backed-out draft again if its commit had a later date](git-push-lands-a-reworded-backed-out-draft-again.md)
- [A push landed the rest of a draft from before the upgrade](git-push-lands-the-rest-of-a-draft-from-before-the-upgrade.md)
- [The second try of a draft that only moves lines was refused](git-second-try-of-a-draft-that-moves-lines-is-refused.md)
- [A topic landed what a directly pushed amend had taken out](git-topic-lands-what-a-directly-pushed-amend-took-out.md)
- [A topic landed what a reworded amend had taken out](git-topic-lands-what-a-reworded-amend-took-out.md)
- [`pull --abort` removes a file that has begun to count since it was moved aside](abort-removes-a-file-that-counts-since-it-was-moved-aside.md)
- [A manifest could lack a file of the folders above its paths](manifest-page-hides-an-outer-file.md)
- [`land` takes an uncommitted file out of the folder without naming it](land-sets-a-file-aside-without-a-word.md)
- [A revert of another file hides a new file of a moved folder](revert-elsewhere-hides-a-file-of-a-moved-folder.md)
- [A finished purge waits again just after an upgrade](mix-finished-purge-waits-again-after-an-upgrade.md)
- [Removing the last search node asked to copy a deleted file](ops-removing-the-last-search-node-asks-to-copy-a-deleted-file.md)
- [A trial cluster that has been used takes over the real cluster's backup (open)](ops-used-trial-cluster-takes-over-the-backup.md)
- [The files of the user's own land were reported as left behind](wc-own-land-is-left-behind-by-a-later-move.md)
- [The purge of a merged file cancelled the submits behind it](draft-purge-of-a-merged-file-cancels-the-submits-behind-it.md)
- [A push from a clone of a folder landed half of a draft](git-push-from-a-folder-lands-half-of-a-draft.md)
- [A stalled backup by 0.2.0 changes what a version over a number means](mix-stalled-old-backup-changes-a-version-over-a-number.md)
- [`pull --abort` makes a hidden file count as new](abort-makes-a-hidden-file-count.md)
- [`pull --abort` removes an ignored file that waits behind a conflict](abort-removes-an-ignored-file-behind-a-conflict.md)
- [A second try from a topic branch was refused](git-second-try-from-the-topic-branch-is-refused.md)
- [A topic landed what an amend without a change id had taken out](git-topic-lands-what-was-taken-out-without-the-hook.md)
- [A replica that was killed as its rebuild began reported a damaged log](log-kill-as-a-rebuild-begins-reports-damage.md)
- [A cluster of 0.2.0 deleted a restored cluster's draft](mix-old-cluster-deletes-a-restored-clusters-draft.md)
- [A rename after a restore ended a block from release 0.2.0](mix-rename-after-a-restore-ends-an-older-block.md)
- [A restore gave a lifted block to its name's former holder](mix-restore-gives-a-lifted-block-to-a-names-former-holder.md)
- [A foreign bucket could vouch for a content that the real one had lost](ops-foreign-bucket-vouches-for-a-lost-content.md)
- [`init` gave a node's first token a second audit event](ops-init-repeats-the-events-of-first-tokens.md)
- [An older copy of the only bucket passed for it](ops-older-copy-of-the-only-bucket-passes-for-it.md)
- [The restore of an old cluster's backup missed a rename](ops-restore-of-an-old-releases-backup-misses-a-rename.md)
- [A leader with an old configuration takes an emptied second bucket back (open)](ops-stale-leader-takes-an-emptied-bucket-back.md)
- [A trial cluster's backup stopped those of the original](ops-trial-backup-stops-the-originals-backups.md)
- [The random day's test took words behind a binary patch for lost](model-takes-words-behind-a-binary-patch-for-lost.md)
- [A replica believed what it read from a foreign or retired bucket](ops-submit-through-a-replica-with-a-foreign-bucket-loses-its-file.md)
- [A commit with the date and subject of another was refused](git-commit-with-the-date-and-subject-of-another-is-refused.md)
- [A draft with a replaced address landed after a pull](git-push-lands-a-reauthored-draft-after-a-pull.md)
- [A withdrawn file landed if its commit had a later date](git-push-lands-the-rest-of-a-draft-with-a-later-date.md)
- [The second try of a quickly landed draft was refused](git-second-try-of-a-quickly-landed-draft-is-refused.md)
- [A backup was accepted as the first of two stores](ops-backup-is-accepted-as-the-first-of-two-stores.md)
- [A bucket that had missed a seal was refused](ops-bucket-that-missed-a-seal-is-refused-when-a-region-is-lost.md)
- [An emptied bucket became the cluster's only store](ops-emptied-retired-bucket-becomes-the-clusters-store.md)
- [A repair by a replica's `node.toml` always failed](ops-repair-by-a-replicas-settings-always-fails.md)
- [A repair failed during an upgrade](ops-repair-fails-during-an-upgrade.md)
- [A replica brought a removed or replaced bucket back](ops-replica-that-missed-a-removal-brings-the-store-back.md)
- [Restarted replicas confirmed an old copy of the store](ops-restarted-replicas-confirm-an-old-copy-of-the-store.md)
- [A restore lost the block of a name that had come back](ops-restore-loses-the-block-of-a-name-that-came-back.md)
- [`cluster rewrite-record` did not adopt a new bucket](ops-rewrite-record-does-not-adopt-a-new-bucket.md)
- [A moved secret landed after a commit of its folder's successor](wc-moved-secret-lands-after-a-commit-of-its-folders-successor.md)
- [A moved secret landed after a pull had removed its old rule](wc-moved-secret-lands-after-a-pull-removes-its-old-rule.md)
- [A release called a landed file missing](wc-release-calls-a-landed-file-missing.md)
- [A release deleted a renamed file after its untracking was undone](wc-release-deletes-a-renamed-file-after-its-untracking-is-undone.md)
- [A secret landed after an undo to before its track](wc-secret-lands-after-undo-to-before-its-track.md)
- [A secret that a revert had spared landed when its folder moved](wc-secret-that-a-revert-spared-lands-when-its-folder-moves.md)
- [A shelve hid a new file beside a copied one](wc-shelve-hides-a-new-file-beside-a-copied-one.md)
- [The undo of a revert left new files hidden](wc-undo-of-a-revert-leaves-new-files-hidden.md)
- [Taking back an undo to a track wrote conflict markers](wc-undo-of-undo-to-a-track-writes-conflict-markers.md)
- [A rebase conflicted beside an unrelated large image](draft-rebase-conflicts-beside-an-unrelated-large-image.md)
- [The submit of a folder's rename leaves the trunk's new file behind](draft-submit-of-a-folders-rename-leaves-the-trunks-new-file-behind.md)
- [An undone author returned with the author's own version](draft-undone-author-returns-with-the-authors-own-version.md)
- [The backport of a land with a draft's mark was refused](git-backport-of-a-land-with-a-drafts-mark-is-refused.md)
- [A draft's commit changed its id when the gateway was upgraded](git-drafts-commit-changes-its-id-when-the-gateway-is-upgraded.md)
- [A plain push landed a backed-out draft again](git-push-lands-a-backed-out-draft-again.md)
- [A push landed a fetched draft whose address was replaced](git-push-lands-a-draft-whose-address-was-replaced.md)
- [A push landed the rest of a draft that was also backported](git-push-lands-the-rest-of-a-draft-that-was-also-backported.md)
- [A push landed the rest of an amended draft after a restore](git-push-lands-the-rest-of-an-amended-draft-after-a-restore.md)
- [A push landed what the author had taken out in another clone](git-push-lands-what-the-author-took-out-in-another-clone.md)
- [The second try of a reverted draft was refused](git-second-try-of-a-reverted-draft-is-refused.md)
- [A topic branch landed what the author had taken out beneath it](git-topic-branch-lands-what-the-author-took-out-beneath-it.md)
- [An unrelated broken ref failed an import](import-fails-on-an-unrelated-broken-ref.md)
- [A process that named the folder through a symlink wrote into a reused checkout](job-process-that-names-the-folder-through-a-symlink-writes-into-a-reused-checkout.md)
- [A reuse was refused for a process in another container](job-reuse-is-refused-for-a-process-in-another-container.md)
- [A late collection by an earlier cluster could take a new draft's content](late-collection-takes-a-new-drafts-content.md)
- [A power cut zeroed a pointer, and a single replica waited for an operator](log-power-cut-zeroes-a-pointer.md)
- [After a power cut, a single replica could not open its database](log-power-cut-zeroes-the-name-of-a-tables-list.md)
- [Purged chunks stayed after the only draft that had them expired](log-purged-chunks-stay-in-a-store-that-was-away.md)
- [A backup beside an old cache lost a block](mix-backup-beside-an-old-cache-loses-a-block.md)
- [The random day's test took a waiting edit for a lost one](model-takes-a-waiting-late-edit-for-lost.md)
- [An accepted loss of data revived a draft whose contents were deleted](ops-accepted-data-loss-revives-a-draft-without-contents.md)
- [A backup was silent about a purged version that it could not delete](ops-backup-is-silent-about-a-purged-version-that-it-cannot-delete.md)
- [The backup of a restored cluster dropped the renames](ops-backup-of-a-restored-cluster-drops-the-renames.md)
- [The first admin tokens made no event while a replica was down](ops-first-admin-tokens-make-no-event-while-a-replica-is-down.md)
- [An upgrade or a restore lost a renamed owner's block from release 0.2.0](ops-full-restore-loses-a-renamed-owners-older-block.md)
- [A purge left a draft's secret in a bucket with versioning](ops-purge-leaves-an-expired-drafts-secret-in-a-versioned-bucket.md)
- [A purge never ended on a busy bucket with versioning](ops-purge-never-ends-on-a-busy-versioned-bucket.md)
- [A rename after a restore ended a block](ops-rename-after-a-restore-ends-a-block.md)
- [A replica that had missed a move of the bucket lost contents](ops-replica-that-missed-a-move-of-the-bucket-loses-contents.md)
- [A restore was silent about the old claim on the second store](ops-restore-is-silent-about-the-old-claim-on-the-second-store.md)
- [A restore lost the block of a bound and renamed owner](ops-restore-loses-the-block-of-a-bound-and-renamed-owner.md)
- [A second folder was refused after elections during its addition](ops-second-folder-is-refused-after-elections-during-its-addition.md)
- [`verify` passed a backup that had lost one copy of its index](ops-verify-passes-a-backup-without-one-copy-of-its-index.md)
- [A range was wrong after an import through an old cache](read-log-is-wrong-after-an-import-through-an-old-cache.md)
- [A range listed a merged commit that was tagged after the import](read-log-lists-a-merged-commit-that-was-tagged-after-the-import.md)
- [A block vanished when its name was given out again](use-block-vanishes-when-its-name-is-given-out-again.md)
- [`--unchanged` through a linked folder guarded nothing](use-unchanged-through-a-linked-folder-guards-nothing.md)
- [A change of mode resolved a binary conflict](wc-change-of-mode-resolves-a-binary-conflict.md)
- [The cleaned copy of a purged file exited 75 while a replica or a store was down](wc-cleaned-copy-gives-up-before-its-waiver.md)
- [A committed file was lost when it followed its renamed folder](wc-committed-file-is-lost-when-it-follows-its-renamed-folder.md)
- [A conflict of a whole file undid a colleague's `chmod`](wc-conflict-of-a-whole-file-undoes-a-colleagues-chmod.md)
- [A delayed land outlived its window if the clock was ahead](wc-delayed-land-outlives-its-window-if-the-clock-is-ahead.md)
- [Deleting a tracked file made its ignored namesake block a release](wc-deleting-a-tracked-file-makes-its-ignored-namesake-block-release.md)
- [A secret landed after a pull had brought the same move](wc-ignored-secret-lands-after-a-pull-brings-the-same-move.md)
- [A moved secret landed if it was copied back and edited](wc-ignored-secret-lands-if-it-is-copied-back-and-edited.md)
- [A secret landed if its moved folder was made again with the same names](wc-ignored-secret-lands-if-its-moved-folder-is-made-again-with-the-same-names.md)
- [A land over a slow link gives up on a live node](wc-land-over-a-slow-link-gives-up-on-a-live-node.md)
- [A moved file with a rewritten end left its edit to its successor](wc-moved-file-with-a-rewritten-end-leaves-its-edit-to-its-successor.md)
- [One of two tracked namesakes was lost when their folders moved](wc-one-of-two-tracked-namesakes-is-lost-when-their-folders-move.md)
- [A pull did not follow a renamed file of one long string](wc-pull-does-not-follow-a-renamed-file-of-one-long-string.md)
- [A resolution skipped an uncommitted filter and landed a secret](wc-resolve-skips-an-uncommitted-filter-and-lands-a-secret.md)
- [A revert deleted an ignored file whose folder had moved](wc-revert-deletes-an-ignored-file-whose-folder-has-moved.md)
- [A shared licence made a conflict of distant edits](wc-shared-licence-makes-a-conflict-of-distant-edits.md)
- [A tracked new file was lost when it was renamed](wc-tracked-new-file-is-lost-when-it-is-renamed.md)
- [Two new files conflicted under the union driver](wc-two-new-files-conflict-under-the-union-driver.md)
- [An undo during an outage sent an edit to the other file](wc-undo-during-a-short-outage-sends-an-edit-to-the-other-file.md)
- [`undo` of a pull deleted an equal ignored file](wc-undo-of-a-pull-deletes-an-equal-ignored-file.md)
- [A draft could not leave a lower draft that only changed a mode](git-draft-cannot-leave-a-lower-draft-that-only-changes-a-mode.md)
- [A push landed a draft that a restore had lost](git-push-lands-a-draft-that-a-restore-has-lost.md)
- [A push landed a draft whose subject Git had removed](git-push-lands-a-draft-whose-subject-was-removed.md)
- [After a restore, a push landed a draft with a future date](git-push-lands-a-draft-with-a-future-date-after-a-restore.md)
- [A push brought a release's landed draft to the trunk](git-push-lands-a-fetched-release-draft-on-main-once-it-has-landed.md)
- [A push landed a file that a reviewer had taken out](git-push-lands-a-file-that-a-reviewer-took-out-of-a-landed-draft.md)
- [A job's commits were refused when another token pushed them](git-push-of-a-jobs-commits-by-another-token-is-refused.md)
- [A repeated import left out a branch after a fast-forward](git-repeated-import-refuses-a-branch-that-only-grew.md)
- [An upper draft's edit of a large file was refused](git-review-push-of-a-large-file-is-refused-after-the-lower-draft-lands.md)
- [A process outside the folder wrote into a reused checkout](job-process-outside-the-folder-writes-into-a-reused-checkout.md)
- [A standing ticket that its holder had dropped held up an election](log-dropped-standing-ticket-holds-up-an-election.md)
- [An emptied pointer hid the loss of the newest record](log-emptied-pointer-hides-a-lost-record.md)
- [The blob store did not record the removal of a replica](log-forgotten-removal-is-not-in-the-blob-store.md)
- [A leader whose disk hung only on reads kept the lead](log-leader-whose-reads-hang-keeps-the-lead.md)
- [A machine that a command of 0.2.0 replaced can oust its successor](log-machine-replaced-by-an-old-command-ousts-its-successor.md)
- [A token's own watches stopped its larger lands](log-own-watches-stop-a-tokens-large-land.md)
- [The loss of a pointer that three replicas never use stopped them](log-pointer-lost-in-one-of-two-stores-needs-an-operator.md)
- [A backup by release 0.2.0 changed what a version over a number means](mix-old-commands-backup-changes-a-version-over-a-number.md)
- [A backup went into a blob store that was added after a loss](ops-backup-goes-into-a-store-that-was-added-after-a-loss.md)
- [A backup that was mounted late became the second store](ops-backup-that-is-away-at-the-start-becomes-the-second-store.md)
- [A cluster's first tokens made no audit event](ops-founding-tokens-make-no-audit-event.md)
- [Moving a replica made no audit event](ops-moving-a-replica-makes-no-audit-event.md)
- [A full restore doubted the person of a trust rule](ops-restore-doubts-the-person-of-a-trust-rule.md)
- [A restore missed a rename after the backup's last audit event](ops-restore-misses-a-rename-after-the-last-audit-event.md)
- [A restore missed a successor's revocations if the old cluster had backed up last](ops-restore-misses-the-revocations-of-an-overtaken-successor.md)
- [Revoking a serial after a restore voided nothing](ops-revoking-a-serial-again-after-a-restore-voids-nothing.md)
- [`rewrite-record` accepted an old disk after the pointers were lost](ops-rewrite-record-after-lost-pointers-accepts-an-old-disk.md)
- [`verify` skipped an added replica that was down](ops-verify-skips-an-added-replica-that-is-down.md)
- [`log A..B` listed commits that A has through a topic branch](read-log-lists-commits-merged-through-a-branch-that-was-not-imported.md)
- [A name in Latin-1 made the example runner pass another project](use-draft-runner-passes-another-project-beside-a-latin-1-name.md)
- [A folder named like an option stopped the example runner for good](use-draft-runner-stops-for-good-at-a-folder-with-a-dash.md)
- [A few addresses could shut all others out of signing in](use-few-addresses-fill-the-pool-of-sign-ins.md)
- [A binding by mistake let a person lift a token's block](use-former-holder-lifts-the-block-of-an-older-token.md)
- [A leader that could not reach the provider stopped all renewals](use-leader-cut-off-from-the-provider-stops-all-renewals.md)
- [A lost answer to a renewal ends a sign-in (open)](use-leader-that-dies-during-a-renewal-ends-the-sign-in.md)
- [A name's next holder lifted a renamed owner's block](use-next-holder-of-a-name-lifts-a-renamed-owners-block.md)
- [A commit that was amended offline landed from a delayed request](wc-commit-amended-offline-lands-from-a-delayed-request.md)
- [A commit by name skipped an uncommitted filter, and landed a secret](wc-commit-by-name-skips-an-uncommitted-filter-and-lands-a-secret.md)
- [In a sweeping land, a swap of two distant files sent an edit to the other file](wc-edited-swap-of-distant-files-in-a-sweeping-land-sends-an-edit-to-the-other-file.md)
- [An empty file that was renamed into an ignored folder landed as a deletion](wc-empty-file-renamed-into-an-ignored-folder-lands-as-a-deletion.md)
- [An empty placeholder made an ignored secret land](wc-empty-placeholder-makes-an-ignored-secret-land.md)
- [A file that was moved over a similar one, and given its line, got its edits](wc-file-moved-over-a-similar-one-and-given-its-line-gets-its-edits.md)
- [An ignored secret landed if its moved folder was made again](wc-ignored-secret-lands-if-its-moved-folder-is-made-again.md)
- [Indented conflict markers landed](wc-indented-conflict-markers-land.md)
- [The land of a folder's rename left the trunk's new file behind](wc-land-of-a-folders-rename-leaves-the-trunks-new-file-behind.md)
- [A licence after a byte-order mark sent an edit to an unrelated file](wc-licence-header-after-a-byte-order-mark-sends-an-edit-to-an-unrelated-file.md)
- [A string of several lines sent an edit to an unrelated file](wc-multi-line-string-sends-an-edit-to-an-unrelated-file.md)
- [An offline `undo` of a pull waited for 8 s](wc-offline-undo-of-a-pull-waits.md)
- [`pull` and `release` waited for other programs' writes](wc-pull-and-release-wait-for-other-programs-writes.md)
- [A pull merged an unmergeable file in a moved folder](wc-pull-merges-an-unmergeable-file-in-a-moved-folder.md)
- [A reattached mount made a conflict of a new file that `status` had seen](wc-reattached-mount-makes-a-conflict-of-a-seen-new-file.md)
- [The successor of a large file got its edit](wc-rename-and-reuse-of-a-large-file-sends-an-edit-to-the-new-file.md)
- [A tracked new file was lost when its folder moved](wc-tracked-new-file-is-lost-when-its-folder-moves.md)
- [The page `/cluster` did not name a node that had died earlier](web-cluster-page-does-not-name-a-node-that-died-earlier.md)
- [A landed file lost a chunk that had returned after a purge](log-release-drops-a-chunk-that-returned-after-a-purge.md)
- [A checkout waited 90 s on a very busy machine (open)](job-checkout-waits-for-a-busy-disk.md)
- [A submit of copies waited for the blob store](draft-submit-of-copies-waits-for-the-blob-store.md)
- [A backport and a job's own commit were taken for fetched drafts](git-backport-of-two-landed-drafts-is-refused.md)
- [An upper draft took in a lower draft's edit of a large file](git-draft-takes-in-a-lower-drafts-edit-of-a-large-file.md)
- [A checkout failed on a slow link that kept delivering](job-checkout-fails-on-a-slow-link-that-keeps-delivering.md)
- [Congested caches each read everything from the blob store](job-congested-caches-each-read-everything-from-the-blob-store.md)
- [A token's own watches stopped its lands](log-own-watches-stop-a-tokens-lands.md)
- [A node ignored its own certificate after a wrong one](ops-node-ignores-its-own-certificate-after-a-wrong-one.md)
- [A rebase across a land of many new files times out (open)](draft-rebase-across-a-vendored-library-times-out.md)
- [A rebase sent an edit to a file that an amendment had moved over its own](draft-rebase-sends-an-edit-to-a-file-that-an-amendment-moved-over-it.md)
- [A holder that led for a moment voided the ticket of a clean stop](deposed-holder-voids-a-ticket.md)
- [An outage of the identity provider held up the queue](draft-providers-outage-holds-up-the-queue.md)
- [The rebase of a stack asked for a content that it had just merged](draft-rebase-of-a-stack-asks-for-its-own-merge.md)
- [A clone with a reference downloaded the whole head](git-clone-with-a-reference-downloads-every-file-after-a-purge.md)
- [A pull of `HEAD` got the mark of a clone](git-pull-of-a-branch-that-follows-head-fails-after-a-purge.md)
- [A push still landed a rebased draft](git-push-lands-a-file-withdrawn-from-a-landed-stack.md)
- [A rebased upper draft was refused for what had landed beneath it](git-review-push-is-refused-after-the-amended-lower-draft-lands.md)
- [Plain squashes of two drafts were refused](git-squash-that-keeps-both-messages-is-refused.md)
- [A blob store that failed at random caused an election](log-flaky-store-causes-an-election.md)
- [The loss of the newest record together with its pointer went unnoticed](lost-record-and-pointer-go-unnoticed.md)
- [An edit of one folder's policy stopped all lands](mix-edit-of-one-folders-policy-stops-all-lands.md)
- [Large lands failed while a node of release 0.2.0 was down](mix-large-land-fails-while-an-old-replica-is-down.md)
- [An upgrade cancelled the submits of people who had signed in](mix-upgrade-cancels-the-submits-of-signed-in-people.md)
- [`41+d7` had two trees during an upgrade](mix-version-over-a-number-has-two-trees-during-an-upgrade.md)
- [The waiting submit of a token with an empty path still landed](mix-waiting-submit-of-an-empty-path-token-lands.md)
- [A busy queue kept every backup from starting](ops-busy-ci-keeps-every-backup-from-starting.md)
- [A full restore made an agent's draft unapprovable](ops-full-restore-makes-an-agents-draft-unapprovable.md)
- [An interrupted backup hid a successor's revocations](ops-interrupted-backup-hides-a-successors-revocations.md)
- [The JSON of a repair did not say that no cluster can start](ops-json-of-a-repair-hides-that-no-cluster-can-start.md)
- [A purge was done at one replica while another knew better](ops-purge-is-done-at-one-replica-while-another-knows-better.md)
- [`replace-replica` could not be repeated once the successor had data](ops-replace-replica-is-refused-once-the-successor-has-data.md)
- [Open: the restore of an older backup can block that of a newer one](ops-restore-of-an-older-backup-blocks-a-newer-one.md)
- [A resumed hook stopped with its former token](ops-resumed-hook-stops-with-its-former-token.md)
- [The scrub left a copy that could not be read](ops-scrub-leaves-an-unreadable-copy.md)
- [A cut-off cache refused a stacked version that it held](read-cut-off-cache-refuses-a-stacked-version-that-it-holds.md)
- [A name's former holder lifted its next holder's block](use-former-holder-of-a-name-lifts-its-owners-block.md)
- [One refresh token was used twice](use-two-ready-submits-renew-one-sign-in-twice.md)
- [A conflict marker called an edited file deleted](wc-marker-calls-an-edited-file-deleted.md)
- [A slow land of a cleaned copy was refused as invalid](wc-slow-land-of-a-cleaned-copy-is-refused-as-invalid.md)
- [A backup was accepted as the second blob store](a-backup-is-accepted-as-the-second-store.md)
- [A collection during a first start deleted a restored draft](collection-during-a-first-start-deletes-a-restored-draft.md)
- [A copy in a lower draft blocked the rebase of the upper one](draft-rebase-is-refused-above-an-amended-draft-that-copies-a-file.md)
- [Founding tokens, late renames and old serials are missed (open)](gaps-in-the-audit-stream-around-a-restore.md)
- [A cache that lost large packets failed jobs beside a sound cache](job-cache-that-loses-large-packets-fails-jobs.md)
- [Reordered writes made replicas discard their state during an upgrade](log-reordered-writes-rebuild-replicas-during-an-upgrade.md)
- [One address could fill the pools that need no token](one-address-fills-the-pools-that-need-no-token.md)
- [A node took a wrong certificate, and nothing watched the authority's expiry](ops-node-takes-a-certificate-that-its-callers-refuse.md)
- [Busy connections and large lands passed their token's bound on memory](read-busy-connections-pass-a-tokens-memory-bound.md)
- [`grep` in a deleted folder looked like a search without matches](read-grep-of-a-deleted-folder-finds-nothing.md)
- [A large search failed after 20 s while the regional cache was busy](read-search-fails-while-the-cache-is-busy.md)
- [A search index kept hiding a file whose purge a restore had undone](read-search-index-hides-a-file-after-a-restore.md)
- [A search node that restarted during its first build began again](read-search-node-repeats-its-first-build.md)
- [Installed packages blocked the deletion of an empty file](wc-deleting-an-empty-file-is-refused-beside-installed-packages.md)
- [In a large land, an edit reached the file that had taken its name](wc-folder-moved-over-another-gets-the-old-folders-edits.md)
- [`pick` took doubt for proof that a branch had a newer file](wc-pick-reaches-the-wrong-file-after-a-copy-on-the-branch.md)
- [Promoting a version between similar files made a conflict](wc-promoting-a-version-between-similar-files-makes-a-conflict.md)
- [A pull with edits failed while the replicas derived their path history](wc-pull-fails-while-the-path-history-is-derived.md)
- [`revert` deleted a colleague's file from a renamed folder](wc-revert-of-a-left-behind-file-deletes-it-from-the-trunk.md)
- [A leader's wrong clock ends waiting submits (open)](wrong-clocks-end-waiting-submits.md)
- [A node that was added to a stopped cluster made no audit event](a-node-added-to-a-stopped-cluster-makes-no-audit-event.md)
- [A repeated request about a token acted twice](a-repeated-request-about-a-token-acts-twice.md)
- [A clock that was behind ejected running entries](draft-clock-that-was-behind-ejects-running-entries.md)
- [Entries that needed the blob store held up the queue](draft-entries-that-need-the-blob-store-hold-up-the-queue.md)
- [A misspelt input guarded nothing](draft-misspelt-input-guards-nothing.md)
- [One result meets two projects' checks](draft-one-result-meets-two-projects-checks.md)
- [`41+d7` brought back a parent that was backed out](draft-over-the-head-brings-back-a-parent-that-was-backed-out.md)
- [The server's rebase for one submit cancelled another](draft-rebase-for-one-submit-cancels-another.md)
- [A rebase saved a refused content](draft-rebase-saves-a-refused-content.md)
- [Whoever once saved a draft can cancel its submits](draft-whoever-once-saved-a-draft-can-cancel-its-submits.md)
- [Edits of a policy starved a land beneath it](edits-of-a-policy-starve-a-land-beneath-it.md)
- [The advised push failed from a detached HEAD](git-advised-push-fails-from-a-detached-head.md)
- [An import failed at first on a file with chunks of a purged one](git-import-refuses-a-file-with-purged-chunks.md)
- [Git got an older commit for a part of a split import](git-land-inside-a-split-import-has-an-older-lands-files.md)
- [A deleted tag's name could return in another letter case](git-name-of-a-deleted-tag-returns-with-a-final-sigma.md)
- [A push took in a lower draft that its author had not named](git-push-brings-back-an-abandoned-draft.md)
- [A push landed a draft whose fetch was not recorded](git-push-lands-a-colleagues-draft-after-a-restore.md)
- [A gateway guessed from its own memory what kind of client asked](git-single-branch-clone-fails-after-a-purge.md)
- [`--method overlay` gave files the job's group in a set-group-id folder](job-explicit-overlay-lacks-the-group-of-its-folder.md)
- [A purged file showed as deleted](job-killed-resume-shows-a-purged-file-as-deleted.md)
- [The last job's process wrote into a reused checkout](job-last-jobs-process-writes-into-a-reused-checkout.md)
- [An overlay differs from a plain checkout (partly open)](job-overlay-differs-from-a-plain-checkout.md)
- [`checkout --resume` of a stopped mount succeeded with an empty folder](job-resume-of-a-stopped-mount-succeeds-with-an-empty-folder.md)
- [A swapped `.trunkline` led a checkout's writes elsewhere](job-swapped-state-folder-redirects-a-checkout.md)
- [Lists of drafts called an ejection a cancel](lists-of-drafts-call-an-ejection-a-cancel.md)
- [A follower whose disk hung counted as sound](log-follower-with-a-hanging-disk-stays-ready.md)
- [The lead stayed with a replica that could not use it, or went to one](log-lead-goes-to-or-stays-with-a-disconnected-replica.md)
- [A replaced machine with a new disk ousted its successor](log-replaced-machine-with-a-new-disk-ousts-its-successor.md)
- [A blob store that refused only writes pinned a standing ticket, and delayed the next](log-store-that-refuses-writes-pins-a-standing-ticket.md)
- [Mistakes that 0.2.0 accepted still guarded nothing](mix-old-token-with-an-empty-path-has-no-limit.md)
- [A change that was given up brought a purged chunk back](ops-abandoned-change-brings-a-purged-chunk-back.md)
- [A backup was accepted as a second blob store](ops-backup-is-accepted-as-a-second-store.md)
- [A restore lacked a result that was replaced during the backup](ops-backup-misses-a-result-that-is-replaced-during-the-run.md)
- [A hook outlived its administrator's revocation](ops-hook-outlives-its-administrators-revocation.md)
- [Later damage in one of two blob stores went unnoticed](ops-later-damage-in-one-of-two-stores-goes-unnoticed.md)
- [A lost content stops some purges (open)](ops-lost-chunk-list-stops-a-purge.md)
- [A backup through release 0.2.0 changed the records of purges](ops-old-backup-job-drops-fields-of-tombstones.md)
- [One failing key stopped every backup](ops-one-failing-key-stops-all-backups.md)
- [A purge stayed done after an older copy of a store had returned](ops-purge-stays-done-when-an-older-second-store-returns.md)
- [A replica refused a blob store that was made anew while it was down](ops-recreated-store-is-refused-after-its-volume-is-lost.md)
- [A refused secret was uploaded before anybody searched it](ops-refused-content-is-uploaded-before-it-is-searched.md)
- [A repair cannot tell an old copy of the store while no replica answers (open)](ops-repair-takes-an-old-copy-while-no-replica-answers.md)
- [A backup from before a purge serves the secret again (open)](ops-restore-into-an-empty-store-serves-a-purged-secret.md)
- [A restore revived approvals that the blob store knew to be void](ops-restore-misses-later-revocations.md)
- [A restore by a lost cluster's own description undid its purge](ops-restore-with-the-old-description-undoes-a-purge.md)
- [After a revocation, no cluster could be started from a backup](ops-revocation-makes-a-backup-impossible-to-restore.md)
- [A running cluster deleted the contents of a restored draft](ops-running-cluster-collects-a-restored-draft.md)
- [A new second store was not reported complete under load (no longer reproduces)](ops-second-store-is-not-reported-complete-under-load.md)
- [Two clusters' purges of one file stopped a restore](ops-two-clusters-purges-of-one-file-stop-the-restore.md)
- [Three routes ignored `?branch=` and answered for the trunk](read-api-ignores-a-branch-parameter-and-answers-for-the-trunk.md)
- [`blame` ended at a version of over 8 MiB](read-blame-ends-at-a-version-that-was-too-large.md)
- [`blame` of a repetitive file named a land that kept the lines](read-blame-of-a-long-repetitive-file-names-a-land-that-kept-the-lines.md)
- [A range with a wrong path or start looked like no change](read-diff-and-log-of-a-range-are-silent-about-a-wrong-path.md)
- [A search through `link/..` read another file](read-grep-above-a-link-searches-another-file.md)
- [A search from `:/` matched one glob against two kinds of path](read-grep-from-the-root-misses-globs-in-the-current-folder.md)
- [A hole in path history outlived the upgrade](read-hole-in-path-history-from-before-the-upgrade-stays.md)
- [`log A..B` listed commits that A has through a merge](read-log-lists-commits-that-a-release-has-through-a-merge.md)
- [The log of a folder ended at a rename that added files](read-log-of-a-folder-ends-at-a-rename-that-adds-files.md)
- [The log of a large folder followed the wrong rename](read-log-of-a-large-folder-follows-the-wrong-rename.md)
- [A removed person's waiting submit still landed](use-removed-persons-waiting-submit-still-lands.md)
- [A rename lifted a block, and a restore forgot a rename](use-renaming-an-owner-lifts-their-block.md)
- [A submit from elsewhere landed what had been amended out](wc-amend-is-silent-about-a-submit-made-elsewhere.md)
- [A delayed request landed a secret that had been amended out](wc-amended-out-secret-lands-from-a-delayed-request-after-a-change-of-token.md)
- [A commit that had moved a lost content could not land](wc-commit-that-moved-a-lost-content-cannot-land.md)
- [Some moves to an ignored name landed as deletions](wc-edited-file-moved-to-an-ignored-name-lands-as-a-deletion.md)
- [An error called a released mount "/"](wc-error-calls-a-released-mount-the-root.md)
- [Two files that held only the same header counted as a rename](wc-header-only-file-of-another-name-counts-as-a-rename.md)
- [After a killed pull, a stopped mount needed the cluster to come back](wc-killed-pull-in-a-mount-needs-the-cluster.md)
- [Some messages gave a branch's land without the branch's name](wc-messages-call-a-branch-the-trunk.md)
- [`mount` does not warn about attributes in a folder (open)](wc-mount-does-not-warn-about-attributes-in-a-folder.md)
- [A killed pull that cannot finish blocks other commands (open)](wc-obstacle-after-a-killed-pull-blocks-commit.md)
- [The rename of a folder left the trunk's new file behind](wc-own-folder-rename-strands-the-trunks-new-file.md)
- [A pull in a mount raised no `IN_CLOSE_WRITE` for an executable](wc-pull-in-a-mount-raises-no-close-event-for-an-executable.md)
- [A pull lost a later write to another user's open file](wc-pull-loses-a-later-write-to-another-users-open-file.md)
- [A reattach dropped the deletion of a file whose rename was lost](wc-reattach-drops-a-deletion-of-a-file-whose-rename-was-lost.md)
- [One land that renamed a file and reused its name sent an edit to the new file](wc-rename-and-reuse-in-one-land-sends-an-edit-to-the-new-file.md)
- [`revert` of a very large new file was suspected of losing it (false alarm)](wc-reverted-large-file-is-lost.md)
- [A running mount kept a replaced CA file](wc-running-mount-keeps-a-replaced-ca-file.md)
- [`shelve` left a folder behind that stopped `unshelve`](wc-shelve-leaves-a-folder-that-stops-unshelve.md)
- [A commit that came back reverted its own later versions](wc-undo-to-a-state-between-two-saves-undoes-a-drafts-review-fixes.md)
- [A private folder came back open to everyone](wc-unshelve-opens-a-private-folder.md)
- [An edit went into an exact copy that had taken the name of a renamed file](wc-unshelve-puts-an-edit-into-an-equal-file-of-the-old-name.md)
- [A release owner's lapsed approval was shown to count](draft-release-approval-lapses-but-is-shown-to-count.md)
- [After a purge, a fetch exited 0 without its refs](git-fetch-after-a-purge-exits-0-without-its-refs.md)
- [A new branch stopped every pull of a shallow clone](git-new-release-branch-stops-pulls-of-a-clone-made-after-a-purge.md)
- [A push landed a commit that was under review for another branch](git-push-lands-a-release-commit-under-review-on-main.md)
- [A push for review took in work that was withdrawn beneath its draft](git-review-push-takes-in-an-abandoned-draft.md)
- [A crash beside a dead replica stopped lands (partly open)](log-crash-beside-a-dead-replica-stops-lands.md)
- [Some changes of leader took longer than promised](log-slow-change-of-leader.md)
- [A repeated purge did nothing during an upgrade](ops-repeated-purge-does-nothing-during-an-upgrade.md)
- [A repeated purge hid a file that kept its chunks](ops-repeated-purge-from-before-the-upgrade-hides-a-file.md)
- [A restore undid a purge that its blob store recorded](ops-restore-undoes-a-purge-that-its-store-records.md)
- [One lost chunk stopped every purge after a restore](ops-restore-with-a-lost-chunk-refuses-every-purge.md)
- [An upgrade hid a cleaned file that release 0.2.0 had restored](ops-upgrade-after-an-old-restore-loses-a-cleaned-file.md)
- [`pull` opened a private file to another group](wc-pull-gives-a-private-file-to-another-group.md)
- [`pull` landed an abandoned draft](wc-pull-lands-a-draft-that-was-abandoned.md)
- [`pull` named the wrong rename](wc-pull-names-the-wrong-rename.md)
- [A change that a stack takes back still undid an equal land](wc-pull-of-a-line-that-was-taken-back-undoes-a-land.md)
- [An edit still reached another file of the same name](wc-undo-and-pull-move-an-edit-to-another-file.md)
- [A command crashed after it had done its work](command-crashes-after-its-work.md)
- [A branch with an accent failed every read over HTTP](draft-branch-with-an-accent-fails-every-http-read.md)
- [The diff of two versions showed a revert that was not there](draft-diff-of-versions-shows-a-revert-that-is-not-there.md)
- [The server merged by path alone](draft-queue-lands-an-edit-in-a-new-file-of-the-old-name.md)
- [Gaps in the rules for guards and for delegated tokens](gaps-in-guards-and-delegated-revocations.md)
- [The advised `Change-Id:` line started a second draft](git-advised-change-id-starts-a-second-draft.md)
- [An accepted name or path broke every clone](git-branch-beneath-head-breaks-every-clone.md)
- [A repeated import was silent about what Git had dropped](git-import-keeps-a-commit-that-git-has-dropped.md)
- [A move passed the rules above a folder](git-move-to-an-ignored-name-passes-the-outer-rules.md)
- [An old release branch stopped every clone's pull](git-old-release-branch-stops-every-clones-pull.md)
- [Only the gateway that had served a draft knew its Git ids](git-push-lands-a-colleagues-draft-after-a-gateway-starts-afresh.md)
- [A push brought along commits of another branch](git-push-lands-a-rebased-release-commit-on-main.md)
- [Continuing a draft from a folder's clone dropped its other files](git-review-push-from-a-folder-drops-a-drafts-other-files.md)
- [One odd time zone broke the whole export](git-tag-with-an-odd-time-zone-breaks-the-export.md)
- [`git fetch --unshallow` left a clone shallow](git-unshallow-leaves-the-clone-shallow.md)
- [A replica that stopped cleanly during an election left no ticket](log-clean-restart-after-a-short-stall-stops-lands.md)
- [An old copy of a data folder left a hole in path history](log-old-disk-copied-back-leaves-a-hole-in-path-history.md)
- [A retry on a branch was told to use a new id](log-retry-on-a-branch-is-told-to-use-a-new-id.md)
- [A leader that could not do its work kept the lead](log-unfit-leader-keeps-the-lead.md)
- [A wrong clock dropped valid tokens from the list](log-wrong-clock-drops-valid-tokens-from-the-list.md)
- [A gateway discarded a sound database under plain fetches](mix-gateway-discards-its-database-under-plain-fetches.md)
- [A bucket without the right to delete took no backup after a purge](ops-backup-without-the-right-to-delete-stops-after-a-purge.md)
- [One damaged file stopped the rechecks of `verify --record`](ops-one-damaged-file-stops-the-daily-rechecks.md)
- [A restore overlooked later revocations, and the second blob store](ops-restore-into-the-old-store-revives-a-revoked-approval.md)
- [An upgraded backup job erased the chunks of a landed file](ops-upgraded-backup-job-erases-chunks-of-a-landed-file.md)
- [An upgraded backup job did not recognise its own last event](ops-upgraded-backup-job-is-refused-after-a-guard.md)
- [A check took the deletions of a running backup for damage](ops-verify-calls-a-backup-damaged-while-it-erases.md)
- [`blame` in a draft's checkout showed another text](read-blame-in-a-drafts-checkout-shows-another-text.md)
- [`blame` of a long file named a land that kept the lines](read-blame-of-a-long-file-names-a-land-that-kept-the-lines.md)
- [A hook named other files than a check ran on](read-hook-names-the-wrong-revision-of-a-check.md)
- [Some patches wrote other bytes, or did not apply](read-json-patch-corrupts-a-latin-1-file.md)
- [The log of a new local folder listed another folder's lands](read-log-of-a-new-local-folder-lists-another-folders-lands.md)
- [A revoked token was served after `token revoke` had returned](revoked-token-is-served-after-the-command-returns.md)
- [A second blob store was called complete too early, or held up the first](second-store-is-misjudged.md)
- [Secrets outlived a purge that was called done](secrets-that-outlive-a-purge.md)
- [Searches of long lines took gigabytes](stress-searches-of-long-lines-take-gigabytes.md)
- [An abandoned draft landed with the next change](use-abandoned-draft-lands-with-the-next-change.md)
- [After a purge, plain clones failed and the advice broke existing ones](use-advice-after-a-purge-breaks-an-existing-clone.md)
- [A node of another trunk made an undecided land look refused](use-foreign-node-makes-a-land-look-refused.md)
- [`grep` treated its arguments unlike ripgrep](use-grep-through-a-link-finds-nothing.md)
- [A log between imported tags listed commits of the older release](use-log-between-imported-tags-lists-old-commits.md)
- [`log ..head` on a branch listed the trunk](use-log-to-head-on-a-branch-lists-the-trunk.md)
- [A move to an ignored name landed as a deletion](use-move-to-an-ignored-name-lands-as-a-deletion.md)
- [The last copy of a lost land was not kept](use-reattach-drops-a-lost-land-from-an-edited-file.md)
- [A reattached mount conflicted in a file that nobody else had changed](use-reattached-mount-conflicts-with-an-unchanged-file.md)
- [`show` did not find some Git commits](use-show-does-not-find-an-imported-commit.md)
- [A commit landed after `undo`, because its submit still waited](use-undo-leaves-a-waiting-submit-that-lands.md)
- [Appending to the top `.gitignore` landed a secret](wc-appended-ignore-rule-lands-a-secret.md)
- [A copy of a mount brought deleted files back](wc-copy-of-a-mount-brings-deleted-files-back.md)
- [`land` deleted a file that the checkout had never shown](wc-land-deletes-a-file-outside-the-checkouts-paths.md)
- [A new file stayed behind in a folder that had been renamed](wc-pick-strands-a-new-file-in-a-renamed-folder.md)
- [A pull after a restore invented a commit that undid a land](wc-pull-after-a-restore-invents-a-commit-that-undoes-a-land.md)
- [Commands made a private file readable by others](wc-pull-and-unshelve-open-a-private-file.md)
- [A pull brought back what was amended out of a landed commit](wc-pull-drops-an-amendment-of-a-landed-commit.md)
- [A replay took another file of the same name for the edited one](wc-pull-puts-an-edit-into-a-new-file-of-the-old-name.md)
- [Moving work to older files dropped a part of it](wc-pull-to-drops-a-committed-rename.md)
- [A reattach brought back a draft that had been backed out](wc-reattach-brings-back-a-draft-that-was-backed-out.md)
- [A reattach landed a file whose ignore rule was lost](wc-reattach-lands-a-file-whose-ignore-rule-was-lost.md)
- [A reattach judged an overlay's lower layers by the wrong land](wc-reattach-of-an-unmounted-overlay-deletes-a-moved-folder.md)
- [A reattached mount brought back a deleted file](wc-reattached-mount-brings-back-a-deleted-file.md)
- [A rename that was only chance took an edit to another file](wc-renamed-folders-swap-the-edits-of-equal-files.md)
- [`undo` and `drop` asked for a second run after they had taken effect](wc-repeated-undo-or-drop-goes-back-twice.md)
- [A reviewer's next land brought back a file that the author had taken out](wc-reviewers-pull-keeps-a-file-that-the-author-withdrew.md)
- [`shelve` destroyed a moved file whose land was lost](wc-shelve-after-a-restore-destroys-a-moved-file.md)
- [An unanswered land was sent again after its commits were taken back](wc-shelved-commit-lands-with-the-next-change.md)
- [An edit after a killed `undo --to` left its file unreported](wc-status-json-hides-an-edit-that-was-set-aside.md)
- [`undo` did not take back `track --undo`](wc-undo-does-not-track-a-file-again.md)
- [An older commit passed for an amendment of its draft's newer version](wc-undone-take-makes-pull-invent-a-commit-that-undoes-a-land.md)
- [Some pages did not know search nodes and release branches](web-cluster-page-omits-search-nodes.md)
- [The web view did not explain purged files](web-diff-is-silent-about-a-purged-file.md)
- [The review page offered buttons that were refused](web-offers-buttons-that-are-refused.md)
- [A search was silent about a purged file, or failed on it](web-search-is-silent-about-a-purged-file.md)
- [A write through a file that was open during a pull was lost](write-through-an-open-file-is-lost-after-a-pull.md)
- [`(?i)` folded only ASCII](draft-content-guard-ignores-case-only-for-ascii.md)
- [Zeros hid a key in UTF-16](draft-content-guard-misses-a-key-before-zero-padding.md)
- [A deadline from a wrong clock held up the queue](draft-deadline-from-a-wrong-clock-holds-up-the-queue.md)
- [A mistyped guard was weaker than none](draft-guard-that-names-no-file-lands-untested.md)
- [A pattern or a list in place of a path matched nothing](draft-inputs-with-braces-guard-nothing.md)
- [TOML turned a requirement into something harmless](draft-policy-key-after-groups-guards-nothing.md)
- [The queue ejected an entry for the fault of one ahead](draft-queue-ejects-an-entry-for-the-fault-of-an-untested-one.md)
- [A retried submit hid its conflict](draft-retried-submit-hides-its-conflict.md)
- [A right that was stored as a name outlived its token](draft-revoked-release-owner-still-backs-a-draft.md)
- [Revoking `CREATOR/NAME` ended nothing](draft-revoking-the-name-in-the-audit-stream-revokes-nothing.md)
- [An empty path or an empty list lifted a limit](draft-token-with-an-empty-path-has-no-limit.md)
- [A token with paths changed branches and tags](draft-token-with-paths-closes-branches-and-makes-tags.md)
- [`up` in the foreground went by the nodes of its start](foreground-up-forgets-added-nodes.md)
- [A hanging folder used up a node's threads, or kept it from starting](hanging-folder-uses-up-threads.md)
- [An emptied mount passed for a new checkout, and mounts piled up](job-checkout-in-memory-succeeds-with-an-empty-folder.md)
- [A checkout in memory waited twice for the memory](job-checkout-in-memory-waits-twice-for-the-memory.md)
- [A failed sync left an overlay that blocked `--reuse`](job-failed-sync-leaves-an-overlay-that-blocks-reuse.md)
- [Later jobs suffered for the sandbox of the job that started the node cache](job-first-jobs-network-ends-and-all-later-jobs-fail.md)
- [A checkout in memory reached other jobs](job-leftover-overlay-reads-the-next-jobs-files.md)
- [The node cache kept a replaced CA file](job-node-cache-keeps-a-replaced-ca-file.md)
- [An overlay's files lacked the group of their folder](job-overlay-lacks-the-group-of-its-folder.md)
- [`--resume` dropped a purged file in silence](job-resume-drops-a-purged-file-in-silence.md)
- [`--reuse` removed its folder, or could not enter it](job-reuse-opens-a-private-folder-to-everyone.md)
- [`--reuse` trusted what the last job had left](job-reuse-writes-through-a-link-in-the-state-folder.md)
- [A submodule shifted the bytes of every later file](job-submodule-shifts-every-later-file.md)
- [A late deletion erased the chunks of a landed file](late-deletion-erases-a-returned-chunk.md)
- [A leader whose messages were not read stopped working](log-leader-whose-messages-are-not-read-stops-the-queue.md)
- [A checkout failed for good while one of its files was purged](mix-checkout-fails-while-a-file-is-purged.md)
- [An accepted loss and an added node left no audit event](no-audit-event-for-a-loss-or-a-new-node.md)
- [An old copy of the blob store took the volume's place](old-copy-takes-the-volumes-place.md)
- [No alert fired while a cache refused every land](ops-no-alert-when-every-land-is-refused-at-the-caches.md)
- [The new `init` locked the old program out during an upgrade](ops-renewal-during-an-upgrade-locks-out-the-old-binary.md)
- [The status was silent about a bucket that refused the key](ops-status-is-silent-about-a-bucket-that-refuses-the-key.md)
- [The status through a follower said that nothing can land](ops-status-through-a-follower-says-there-is-no-leader.md)
- [One pattern took 850 MiB to refuse](stress-content-pattern-takes-a-gigabyte-to-refuse.md)
- [Patterns and deep paths stopped every replica](stress-owner-patterns-and-deep-paths-stop-a-replica.md)
- [Keys and waiting submits were trusted without an end](trust-without-an-end.md)
- [Two clusters of one blob store deleted each other's contents](two-clusters-delete-from-one-store.md)
- [An owner signed in under a spelling that owned nothing](use-capitalised-email-is-not-the-owner.md)
- [The example runner passed a project that it never tested](use-draft-runner-passes-a-project-that-it-never-tested.md)
- [`logout` did not end renewals](use-logout-does-not-end-renewals-with-basic-authentication.md)
- [An author approved their own draft under another name](use-owner-signs-in-and-approves-their-own-draft.md)
- [A repeated `token bind` was dropped](use-repeated-token-bind-is-dropped.md)
- [Small oddities of a provider stopped every sign-in](use-rsa-key-with-a-leading-zero-stops-sign-in.md)
- [An unverified address signed in](use-sign-in-accepts-an-unverified-email-address.md)
- [A person took the name of a former trust rule](use-sign-in-takes-the-name-of-a-former-trust-rule.md)
- [A renewal at a bad moment ended a sign-in, or stopped offline work](use-slow-renewal-signs-the-user-out.md)
- [The loss of the newest record under `positions/` went unnoticed](deleted-newest-record-goes-unnoticed.md)
- [A block of a draft for the trunk stopped a land on a branch](draft-block-on-the-trunk-stops-a-land-on-a-branch.md)
- [A check with a new reporter was never run](draft-check-with-a-new-reporter-is-never-run.md)
- [A draft or a candidate expired with its oldest part](draft-expires-with-its-parts.md)
- [One team's entry held up every queue for a day](draft-one-teams-entry-holds-up-every-queue-for-a-day.md)
- [The queue landed a tree whose last result had failed](draft-queue-lands-a-candidate-whose-last-result-failed.md)
- [A cancelled draft landed beneath another, and a stranger could end a submit](draft-submit-outlives-a-cancel.md)
- [A draft that could not land was called ready](draft-that-cannot-land-is-called-ready.md)
- [A failed listing counted as empty, and a proxy's 404 as an absent key](failed-listing-counts-as-empty.md)
- [An empty replica whose log had a volume of its own never rejoined](log-empty-replica-with-a-log-volume-never-rejoins.md)
- [`verify` took "could not tell" for damage, or for health](mix-verify-calls-a-restarting-replica-damage.md)
- [An accepted loss overwrote the best state, because its log was damaged](ops-accepted-data-loss-ignores-a-sound-state-beside-a-damaged-log.md)
- [An accepted loss voided all keys, and then waited for a lost blob store](ops-accepted-data-loss-never-starts-without-the-lost-region.md)
- [An accepted loss gave up a running replica that the folder had forgotten](ops-accepted-data-loss-passes-over-a-running-replica.md)
- [A restore took the hooks, the audit stream and the voided votes from listings](ops-backup-after-a-restore-keeps-the-old-hooks.md)
- [An empty replica never found peers that had all moved](ops-empty-replica-never-rejoins-after-its-peers-have-moved.md)
- [A failed `add-replica` left a member that could not be removed](ops-failed-add-replica-leaves-a-member-that-cannot-be-removed.md)
- [`init` overwrote the last copies of the trunk's key](ops-init-overwrites-the-last-copies-of-the-signing-key.md)
- [An interrupted `cluster restart` could not be run again](ops-interrupted-restart-cannot-be-run-again.md)
- [A lost replica could not return on a new address while there was no leader](ops-lost-replica-cannot-return-on-a-new-machine.md)
- [A moved cluster wrote its contents into the old folder](ops-moved-cluster-keeps-its-contents-in-the-old-folder.md)
- [One lost content stopped all backups for good](ops-one-lost-content-stops-all-backups-for-good.md)
- [Purges waited for nodes that had been removed](ops-purge-waits-for-a-removed-search-node.md)
- [Removing a cache took away a replica's data folder](ops-removing-a-cache-takes-a-replicas-data.md)
- [`replace-replica` was refused where the guides call for it](ops-replace-replica-is-refused-after-accepted-data-loss.md)
- [A restore was silent about purges that came after its backup](ops-restore-is-silent-about-a-purged-file-at-the-head.md)
- [A large file could be neither backed up nor restored over a slow link](ops-restore-of-a-large-file-never-ends-on-a-slow-link.md)
- [A restore changed the records of drafts](ops-restore-revives-a-voided-approval-of-a-landed-draft.md)
- [A backup mixed several moments of its cluster](ops-restored-result-lets-an-untested-tree-land.md)
- [`verify` passed a backup with a damaged file of a candidate](ops-verify-passes-a-damaged-candidate.md)
- [The queue's reruns filled a draft, or did not come](queue-reruns-fill-or-skip-a-draft.md)
- [`bypass` brought back a released folder](wc-bypass-brings-back-a-released-folder.md)
- [Programs of release 0.1.0 escaped the later rules](first-release-escapes-later-rules.md)

## Found in release 0.1.0

Bugs with one cause share a file.

- [A copy of the blob store passed for the volume, with a seal that was never recorded](log-seal-that-was-never-recorded.md)
- [A running majority elected nobody, because the newest entries were on a replica that waited for the blob store](log-only-holder-waits-behind-the-guard.md)
- [The queue ignored the result of a check that only a lower draft required](queue-ignores-a-lower-drafts-check.md)
- [A hook with a path missed runs of its folder's check](hook-with-a-path-misses-runs.md)
- [A starved cache became an owner again whenever it missed a probe](read-starved-cache-became-an-owner-again.md)
- [A blob store passed for another, or for a whole pair](a-store-passed-for-another.md)
- [With a flaky blob store, a restarted replica stayed behind the guard for over 30 s](log-survey-starts-again-at-each-failure-of-the-store.md)
- [A client gave up while a live node was still working on its land](client-gives-up-beside-a-live-attempt.md)
- [Peers served a revoked token for a minute](peers-served-a-revoked-token.md)
- [Every TLS handshake took a second round trip, and used P-384](tls-handshake-took-a-second-round-trip.md)
- [A first sign-in took a name that already meant somebody](sign-in-review.md)
- [`verify --record` forgot damage, and vouched for a backup that it had never read](verify-record-vouched-for-too-much.md)
- [A purge harmed others, or left a copy](purge-review.md)
- [A name, a token or a secret outlived its removal](sign-in-and-purge-second-review.md)
- [A checkout in memory did not know which files it had got](checkout-in-memory-lacked-its-state.md)
- [A bind mount on a container's host followed a folder to the next job](host-bind-mount-follows-a-folder.md)
- [The error about a damaged lock named no file](damaged-lock-is-not-named.md)
- [A partial clone could not get a draft's files from another gateway](git-partial-clone-lacks-a-drafts-files.md)
- [A memory map followed a file into the next job's checkout](memory-map-follows-a-file-to-the-next-job.md)
- [A refused push can land later](refused-push-can-land-later.md)
- [A guard that named no file let an untested tree land](guard-that-names-no-file.md)
- [A pushed fix brought the whole trunk onto a release branch](git-push-brings-another-branch-along.md)
- [After a restore, a working copy landed on another branch](working-copy-joins-another-branch-after-a-restore.md)
- [A restore lost an administrator's approval of a draft for a branch](restore-loses-an-administrators-approval.md)
- [A picked rename left the branch's edits behind, and `cat` read the trunk](picked-rename-leaves-edits-behind.md)
- [Looking up a candidate's Git id emptied the gateway](git-id-of-a-candidate-empties-the-gateway.md)
- [Links and labels of the web view misled their reader](web-links-and-labels-misled.md)
- [A pushed tag named another branch](git-tag-names-another-branch.md)
- [`undo --to` could not bring back some files](wc-undo-could-not-reach-some-files.md)
- [Going back dropped later work, or could not go on](wc-going-back.md)
- [A replay hid a file behind a conflict](wc-replay-hides-a-file-behind-a-conflict.md)
- [A pulled rule hid a renamed file](wc-pulled-rule-hides-a-renamed-file.md)
- [A script could take a late Git head for the head](git-late-head-without-a-notice.md)
- [`checkout --reuse` left the next job the last job's files or modes](job-reuse-left-the-last-jobs-files-or-modes.md)
- [A restored cluster could start on an older copy of its blob store](runs-restored-cluster-starts-on-an-older-store.md)
- [A refused submit could land after a rebase or a save](draft-refused-submit-lands-after-a-rebase.md)
- [A fallback of another trunk made an undecided land look refused](client-foreign-fallback-gives-a-verdict.md)
- [A cache stopped warming up early, and reported that it was warm](read-warming-stopped-early.md)
- [A random test took nested conflict markers for a lost file](test-took-nested-markers-for-a-loss.md)
- [An accepted loss of data reused numbers under one trunk id](a-loss-reused-numbers-under-one-trunk-id.md)
- [A cluster of one replica restarted on an older disk, and forgot the lands from an outage of the blob store](log-single-replica-on-an-older-disk-forgets-lands.md)
- [A blob store that acknowledges before it syncs lost the contents of saved drafts](draft-contents-were-not-retained.md)
- [On slow disks, two replicas split their votes eleven times in a row](log-votes-split-again-and-again-on-slow-disks.md)
- [One slow node stalled everybody](read-one-slow-node-stalls-everybody.md)
- [Writers that reconnected at once displaced each other](read-reconnecting-writers-displace-each-other.md)
- [Certificates lasted too long for macOS](use-certificates-last-too-long-for-macos.md)
- [The server's rebase guessed what an edit means](draft-rebase-guessed-what-an-edit-means.md)
- [A land was lost because the blob store's acknowledgement was never checked](log-an-acknowledged-put-was-never-checked.md)
- [Whole folders were deleted with other people's files in them](git-first-start-deletes-a-folder-named-restored.md)
- [A bucket's settings and answers were misread](log-a-buckets-answers-were-misread.md)
- [Nodes did not suit the defaults of nginx and systemd](use-proxies-and-systemd-have-defaults-too.md)
- [`up` gave up while a restored cluster derived its trees](up-gave-up-while-trees-were-derived.md)
- [Omitted fields of JSON requests had unsafe defaults](draft-omitted-fields-had-unsafe-defaults.md)
- [Names in tokens and policies were never checked against each other](draft-names-were-never-checked.md)
- [A refusal by a policy did not last](draft-refusal-by-a-policy-did-not-last.md)
- [A mount's local work had other writers: a second container undid a land, and an open file missed an edit](wc-mount-has-a-second-writer.md)
- [A mount lost a file's time and inode number when the kernel forgot the file](wc-mount-forgets-times-and-inode-numbers.md)

- [A push for review guessed which commit was an amend](git-amends-were-guessed.md)
- [The documented clone left the token readable by everyone](git-url-leaves-the-token-readable-by-everyone.md)
- [A clone of a folder lacked the rules above it, and landed ignored files](git-folder-clone-lacks-the-rules-above-it.md)
- [Submodules lost their URLs in a folder, without a word](git-submodules-lose-their-urls-in-a-folder.md)
- [A push with a lease is always stale (open)](git-push-with-a-lease-is-always-stale.md)
- [Pacing writers for the Git gateways raced with the log, and refused stacks for ever](git-pacing-for-gateways-raced.md)
- [A node that was cut off served a token after `token revoke` had returned](read-cut-off-node-serves-a-revoked-token-for-a-minute.md)
- [A move across an ignore rule lost a tracked file, or landed an ignored one](wc-moved-folder-loses-its-tracked-ignored-files.md)
- [`revert` destroyed the only copy of new and edited files](wc-revert-deletes-a-new-file-without-a-copy.md)
- [`--resume` changed times, `--reuse` released too early, and a warning was missing](job-resume-reuse-and-the-warning-about-attributes.md)
- [Working copies never read `.gitattributes`](wc-attributes-were-never-read.md)
- [A pulled file had the time and the group of its staging](wc-pulled-files-kept-what-staging-gave-them.md)
- [`land -m` with nothing to land reported the previous land](wc-land-of-nothing-gives-the-previous-number.md)
- [The hints for a stack led to discarding the fix to its lower draft](wc-hints-for-a-stack-discard-the-fix.md)
- [Two hints for conflicts did not work](wc-hints-for-conflicts-stop-short.md)
- [CRLF, a byte-order mark and `~` in typed files were taken literally](use-typed-files-were-taken-literally.md)
- [Lists and commands each guessed a draft's status](draft-status-was-guessed-by-each-reader.md)
- [A page of the web view did something else than it showed](web-page-and-session-drifted-apart.md)

## Found by testing commit a0f6f1e from outside

Each bug has a file of its own, which says how it showed, its cause, its fix, its test and what the fix costs. A *case* is the script that first showed
the bug. A title that ends in "(open)" records an attempt that has not ended the bug. [The README](../../docs/known-issues.md) lists all open bugs.

### Tier 1: lost work, wrong lands, false reports of success and ways in

- [A backup that was continued after a renumbering could not be restored](a-backup-continued-after-a-renumbering-cannot-be-restored.md)
- [A version's number was used twice if a majority answered `accept-data-loss`](a-majority-with-an-older-disk-reuses-a-version-number.md)
- [A record that was on its way made the blob store's folder again, after that folder had gone](a-record-makes-a-vanished-store-folder-again.md)
- [A backup could not be restored once a voided check had been requested again](a-repeated-check-request-breaks-the-restore.md)
- [A version's number was still reused after a repeated loss, a loss during an upgrade, or the restore of an empty backup](a-version-number-was-still-reused.md)
- [The check of the HTTP API failed by chance, because it took a refusal for acceptance](api-check-takes-413-for-acceptance.md)
- [`pull --continue` dropped a set-aside edit that it could not merge with a newer edit](continue-drops-a-set-aside-edit.md)
- [Any token could land its own files under another person's name](draft-any-token-lands-under-anothers-name.md)
- [An approval of a harmless move let any code land](draft-approval-of-a-harmless-move-lands-any-code.md)
- [Half of an approved change could land alone](draft-approval-stays-when-files-are-dropped.md)
- [A check result outlived the parent that made it pass](draft-check-passes-with-a-parent-that-never-lands.md)
- [A comparison of versions hid a file whose lines no review had shown](draft-comparison-hides-a-file-that-was-reviewed-as-a-rename.md)
- [A comparison of versions showed a replaced file as a rename, and its lines landed unseen](draft-comparison-shows-a-replaced-file-as-a-rename.md)
- [A draft's id stood for files that were edited through its parent](draft-id-stands-for-files-edited-through-a-parent.md)
- [An author could choose the old contents that a review shows](draft-planted-receipt-hides-code-from-the-review.md)
- [A rebase could make a draft add lines that its author never wrote](draft-rebase-adds-lines-that-the-author-never-wrote.md)
- [A rebase brought back a deleted file under a new name, and kept the approval](draft-rebase-brings-back-a-deleted-file-under-a-new-name.md)
- [A rebase brought back what a parent that had landed directly removed](draft-rebase-brings-back-what-a-landed-parent-removed.md)
- [A rebase dropped the drafts beneath a parent that had landed directly](draft-rebase-drops-the-drafts-beneath-a-direct-land.md)
- [A rebase followed a unique line into another function](draft-rebase-follows-a-line-into-another-function.md)
- [A rebase kept an approval although the trunk had put another function beneath the edited decorator](draft-rebase-keeps-an-approval-above-another-function.md)
- [A rebase kept an approval although the trunk had changed a decorator above the edited one](draft-rebase-keeps-an-approval-beneath-another-decorator.md)
- [A rebase kept an approval although the trunk had put the edited lines into another section](draft-rebase-keeps-an-approval-in-another-section.md)
- [A rebase kept an approval although the trunk had put the edited lines under another header](draft-rebase-keeps-an-approval-under-a-new-header.md)
- [A rebase kept an approval under a header that looks like any other statement](draft-rebase-keeps-an-approval-under-an-unindented-header.md)
- [A rebase kept an approval because a comment or a long string hid the edit's header](draft-rebase-missed-a-header-behind-a-comment-or-a-string.md)
- [A rebase missed a changed decorator if the draft also edited the header beneath it](draft-rebase-misses-the-decorator-of-an-edited-header.md)
- [A rebase moved an approved edit to another function or rule whose name came beneath it](draft-rebase-moves-an-edit-whose-name-comes-beneath-it.md)
- [A rebase of a named version rebased somebody's later save](draft-rebase-of-a-named-version-rebases-a-later-save.md)
- [A rebase over a swap of two functions with new headers moved an approved line](draft-rebase-over-a-swap-with-new-headers-moves-a-line.md)
- [A rebase kept an approval because a colon within a string hid an opening brace](draft-rebase-took-a-colon-in-a-string-for-a-label.md)
- [A rebase kept an approval because a comment's last colon hid an opening brace](draft-rebase-took-a-comments-colon-for-a-label.md)
- [Rebases carried an approved line into another function](draft-rebases-move-an-approved-line.md)
- [A review hid the lines of a file that was renamed to `POLICY`](draft-review-hides-a-file-that-is-renamed-to-a-policy.md)
- [A stranger's draft could take the short id of a local commit](draft-short-commit-id-names-a-strangers-draft.md)
- [A draft counted as landed when other files landed under its id](draft-stranger-marks-an-approved-fix-as-landed.md)
- [`submit ID` landed whichever files had been saved last](draft-submit-by-id-lands-a-strangers-files.md)
- [A submit reported the land of somebody else's version as its own](draft-submit-says-landed-for-a-version-that-did-not-land.md)
- [A submit reported success although the drafts beneath had not landed](draft-submit-says-landed-without-the-drafts-beneath.md)
- [A submit was told that it waits although nothing waited](draft-submit-says-waiting-when-nothing-waits.md)
- [A submit trusted amendments of a parent that the user had never seen](draft-submit-trusts-amendments-that-the-user-never-saw.md)
- [A submit silently undid the land of a draft from the middle of its stack](draft-submit-undoes-a-land-from-the-middle-of-its-stack.md)
- [A submit with no name landed files that were edited through a parent](draft-submit-without-a-name-lands-files-edited-through-a-parent.md)
- [The Rebase button and three commands led users to a version that they had not read](draft-users-are-led-to-submit-an-unread-version.md)
- [Judging by nested policies had no bound on its cost](draft-waiting-submit-takes-each-leaders-memory.md)
- [An edit after a killed pull brought a later commit's lines into an earlier commit](edit-after-a-killed-pull-mixes-commits.md)
- [The fault suite failed when a file of the blob store went away while it was damaged](fault-suite-damages-a-file-that-is-then-renamed.md)
- [The fault suite hung for good after it had paused a node cache](fault-suite-never-continues-a-paused-node-cache.md)
- [A replica whose disk went back to when it was the only voter led alone, beside the real cluster](former-only-voter-leads-alone.md)
- [A backup's index could be overwritten by an older one, and had no checksum](git-late-write-rolls-a-backup-back.md)
- [A new node deleted other files in its data folder](git-node-deletes-foreign-folders.md)
- [`git pull --rebase` after `accept-data-loss` dropped the commits that the trunk had lost](git-pull-after-a-loss-of-data-drops-commits.md)
- [`git pull --rebase` after a restore dropped the commits that the backup lacked](git-pull-after-a-restore-drops-commits.md)
- [`git pull --rebase` dropped lost commits after a second loss whose survivor had not heard of the first](git-pull-after-two-losses-drops-commits.md)
- [`git pull --rebase` dropped lost commits if the clone's URL did not come from `git-url`](git-pull-with-another-user-name-drops-commits.md)
- [Removing a node deleted a folder named `data.old`](git-removal-deletes-a-copy-named-old.md)
- [A restore into an old admin folder kept the old keys](git-restore-keeps-old-keys.md)
- [Undoing a checkout deleted files that the user had saved in its folder](job-killed-checkout-makes-the-next-delete-files.md)
- [A checkout could be resumed while another container had it mounted](job-resume-breaks-a-mounted-checkout.md)
- [A resumed overlay hid a saved file, and `release` deleted it](job-resume-hides-a-file-and-release-deletes-it.md)
- [Nodes took a bare mount point for the blob store](log-cache-restart-lets-contents-go-to-a-bare-mount-point.md)
- [One replica's stale table of contents made every replica drop acknowledged contents](log-one-stale-table-loses-acknowledged-contents.md)
- [Two older disks and a removed machine formed the cluster of an earlier time, and used numbers again](log-removed-machine-helps-older-disks-lead.md)
- [`land --upload-all` reported success and did not repair a large file](log-upload-all-does-not-repair-a-large-file.md)
- [After a loss, a save that only a cut-off leader held took the number of a lost version](mix-a-leaders-uncommitted-save-takes-a-lost-number.md)
- [A backup through an old regional cache left out the drafts](mix-backup-through-an-old-cache-leaves-out-the-drafts.md)
- [During an upgrade, an old node landed a POLICY file that never took effect](mix-policy-landed-during-an-upgrade-never-binds.md)
- [After a loss of data or a restore, other files got the number of a lost version, and with it that version's approval](mix-reused-version-gets-anothers-approval-and-check.md)
- [A pull in a mount did not follow a file that had taken the name of a folder](mount-misses-a-rename-onto-a-former-folder.md)
- [Two clusters that were created at the same time could pick the same ports](new-clusters-pick-the-same-ports.md)
- [Without TLS, every user of the machine could act as a replica](peer-port-is-open-to-every-user.md)
- [The advice of a stopped pull made a user overwrite edits of a tracked file](pull-advises-to-move-a-tracked-file-away.md)
- [The random day failed by chance on answers that were right](random-day-fails-on-right-answers.md)
- [Idle connections without a token held megabytes each](read-connections-without-a-token-take-gigabytes.md)
- [A replaced machine answered for its successor, so a replica that lacked acknowledged lands was elected](replaced-machine-answers-for-its-successor.md)
- [A replica that returned after accepted data loss could stop the cluster for good](replica-with-lost-lands-is-promoted-too-early.md)
- [Full disks made healthy logs look damaged, and the cluster never came back](runs-full-disks-make-the-logs-look-damaged.md)
- [`submit` without a name said "Landed" for files that had not landed](submit-says-landed-for-a-commit-that-has-changed.md)
- [Two accepted losses began the same era, so a revocation missed a token and two replicas led for good](two-losses-began-the-same-era.md)
- [A name such as `d1` meant a local commit to one command, and a version to another](use-ambiguous-name-picks-the-wrong-change.md)
- [The HTTP API accepted bodies that its OpenAPI document forbids](use-api-accepts-what-its-schema-forbids.md)
- [`append-line` landed the part of a file that it had downloaded](use-append-line-lands-a-cut-off-file.md)
- [`propose` dropped a file's executable bit](use-propose-drops-the-executable-bit.md)
- [`token revoke` reported success for a name that no token has](use-revoke-of-a-misspelt-name-says-revoked.md)
- [Commands looked up a working copy's numbers in another cluster](use-working-copy-acts-on-another-clusters-draft.md)
- [The advice to revert both paths of a rename deleted new files at the old name](wc-advice-for-a-renamed-conflict-deletes-new-files-at-the-old-name.md)
- [`backout` merged an ignored file into its commit](wc-backout-commits-an-ignored-file.md)
- [`backout` undid only a part of a land whose file had been renamed since](wc-backout-ignores-a-later-rename.md)
- [A copied working copy reported a land that did not happen](wc-copied-working-copy-reports-a-land-that-did-not-happen.md)
- [`land` in a copy of an old overlay's upper folder deleted every unchanged file](wc-copy-of-an-old-upper-folder-deletes-every-file.md)
- [A draft's id could make `pull` write a file anywhere on the disk](wc-draft-id-makes-pull-write-outside-the-working-copy.md)
- [An edit resolved a conflict that a killed pull had never reported](wc-edit-resolves-a-conflict-that-a-killed-pull-never-reported.md)
- [Edits from a shell beneath a mount were missed](wc-edits-from-beneath-a-remounted-mount-are-missed.md)
- [A file that a power cut had damaged landed if the user edited it before the first command](wc-file-damaged-by-a-power-cut-lands-after-an-edit.md)
- [Git's global ignore file was not found for many ways of writing its setting](wc-global-ignore-file-is-not-found.md)
- [Ignored files counted as new after a move aside, an abort or a killed pull](wc-ignored-files-count-after-a-move-an-abort-or-a-kill.md)
- [Ignored files landed after a pull had removed their rule](wc-ignored-files-land-after-a-pull-removes-their-rule.md)
- [`land` in the upper folder of an unmounted overlay deleted every unchanged file](wc-land-in-an-unmounted-overlays-upper-folder-deletes-every-file.md)
- [`land` reported success for an amended commit that the server had refused](wc-land-says-landed-for-an-amended-commit-that-was-refused.md)
- [The trunk's ignore rules did not apply outside a checkout's paths](wc-paths-remove-makes-ignored-files-land.md)
- [A power cut during a checkout's first pull let damaged files land](wc-power-cut-during-a-pull-lets-damaged-files-land.md)
- [Moving a mount guessed afterwards what the mount had shown](wc-pull-abort-in-a-mount-deletes-committed-files.md)
- [A stopped pull advised a `revert` that deleted the files in a new folder](wc-pull-advises-a-revert-that-deletes-a-new-folder.md)
- [`pull` brought back a backed-out change if its land had another name for the file](wc-pull-brings-back-a-land-of-a-renamed-file.md)
- [`pull` made a commit of a colleague's backed-out line](wc-pull-brings-back-a-land-that-was-backed-out.md)
- [A backup made a stopped pull commit an edited older file](wc-pull-commits-an-edited-older-file-that-has-a-backup.md)
- [`pull --continue` put an uncommitted file from before the pull into a commit](wc-pull-commits-an-older-file-as-a-resolution.md)
- [A stopped pull committed only the deletion of a file that was moved over an equal one](wc-pull-drops-a-conflicted-file-moved-over-an-equal-one.md)
- [A stopped pull guessed whether a file was a renamed conflicted file or an older one](wc-pull-drops-a-conflicted-file-moved-over-an-older-one.md)
- [A stopped pull committed only the deletion of a moved file that it could not recognize](wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md)
- [A pull dropped a commit's change to a submodule link that the trunk had changed too](wc-pull-drops-a-conflicting-submodule-change.md)
- [`pull` dropped committed work that another version of its draft had not landed](wc-pull-drops-work-that-a-replaced-draft-did-not-land.md)
- [`pull` kept a backed-out change that it could not take out of the stack](wc-pull-keeps-a-backed-out-land-of-a-later-commit.md)
- [`pull` brought back a backed-out new file that had landed under another name](wc-pull-keeps-a-new-file-that-landed-under-another-name.md)
- [`pull` brought back a backed-out new file that had landed in the place of an existing file](wc-pull-keeps-a-new-file-that-replaced-another.md)
- [`pull` brought back backed-out lines that had landed in another file](wc-pull-keeps-lines-that-landed-in-another-file.md)
- [`pull --continue` still confused a renamed conflicted file with an older file](wc-pull-knows-older-files-by-their-paths.md)
- [`pull` lost an amendment that undid part of a saved change](wc-pull-loses-an-undoing-when-another-version-lands.md)
- [A pull wrote into another working copy, whose files then landed](wc-pull-makes-a-nested-working-copy-land.md)
- [`pull --continue` committed only the deletion of a conflicted file that had been renamed](wc-pull-misjudges-a-rename-during-a-stop.md)
- [`pull` kept a change that had landed and been backed out](wc-pull-replays-a-landed-change-that-was-backed-out.md)
- [A pull took an uncommitted edit for the resolution of a conflict](wc-pull-silently-discards-a-colleagues-change-to-a-renamed-binary.md)
- [A refused pull left another base's ignore rules in force](wc-refused-pull-leaves-the-wrong-ignore-rules.md)
- [`release` deleted a new file that a backout had hidden](wc-release-deletes-a-file-that-a-backout-has-hidden.md)
- [`release` deleted a new file that `pull --continue` had hidden](wc-release-deletes-a-file-that-a-continued-pull-has-hidden.md)
- [A file that was removed to resolve a conflict left its path exempt from the ignore rules](wc-removed-conflict-leaves-its-path-tracked.md)
- [`resolve` left the path of a deleted file exempt from the ignore rules](wc-resolve-leaves-a-deleted-file-tracked.md)
- [A resent land that failed its `--unchanged` condition was sent again without it](wc-retried-land-forgets-unchanged.md)
- [`revert` deleted ignored files when it also restored their `.gitignore`](wc-revert-deletes-ignored-files.md)
- [A commit counted as saved although the cluster had lost its draft's version](wc-submit-and-pull-lose-work-after-a-restore.md)
- [`submit` landed a version that a killed save had stored and the user had undone](wc-submit-lands-a-version-that-the-user-has-undone.md)
- [`submit` landed the draft of a commit that the user had emptied](wc-submit-lands-the-draft-of-an-emptied-commit.md)

### Tier 2: other losses, wrong answers, security holes and starvation

- [A backup that ran while a loss was accepted joined two histories](a-backup-runs-across-an-accepted-loss.md)
- [A backup through an older node lacked the list of voided votes](a-backup-through-an-older-node-lacks-voided-votes.md)
- [After an accepted loss, a regional cache or a Git gateway gave a lost land to a fresh read](a-cache-keeps-a-lost-land-that-it-read-ahead.md)
- [A cache that could not reach the survivors went on serving lost lands](a-cut-off-cache-serves-lost-lands.md)
- [A large fetch could wait for ever beside two busy callers](a-large-fetch-waits-for-ever-beside-busy-callers.md)
- [A watch of drafts that resumed with `from`, or after a second loss, still skipped events](a-resumed-watch-of-drafts-missed-a-loss.md)
- [After a restore, a revocation left the restored approvals in force](a-revocation-misses-restored-approvals.md)
- [After a restore, a revocation missed the results of tokens that a limited administrator had created](a-revocation-misses-restored-results-of-issued-tokens.md)
- [A stopped pull merged an ignored file into a commit's conflict, and its abort removed the file](abort-removes-an-ignored-file.md)
- [`pull --abort` put the wrong file in the place of one that was moved aside](abort-swaps-a-file-that-was-moved-aside.md)
- [`accept-data-loss` undid revocations, and obeyed a revoked administrator](accepted-data-loss-undoes-a-revocation.md)
- [An interrupted backup revived a revoked approval](an-interrupted-backup-revives-a-revoked-approval.md)
- [An override gave up a survivor that had answered its survey](an-override-gives-up-a-survivor-that-answered-its-survey.md)
- [An override that started over gave up a replica that had just answered](an-override-that-starts-over-gives-up-a-replica-that-answered.md)
- [`accept-data-loss` undid revocations if the blob store's volume was unmounted](an-unmounted-store-undoes-a-revocation.md)
- [A token from another deployment could run `accept-data-loss`](another-deployments-token-accepts-a-loss.md)
- [Approvals and check results stayed in force after their token was revoked](approvals-outlive-their-token.md)
- [`backout` hid a tracked file that it had moved aside](backout-hides-a-tracked-file.md)
- [A backup exited 0, and its list of lost files still kept a restore from being whole](backup-misjudges-its-lost-files.md)
- [A cached hash hid a mapped write on an overlay over a tmpfs](cached-hash-hides-a-mapped-write-on-an-overlay-over-a-tmpfs.md)
- [A plain `GET /v1/head` could give an older head than the client had seen](check-plain-head-goes-back.md)
- [A stolen cookie could read for as long as its token lasted](cookie-lasts-as-long-as-its-token.md)
- [Three more hints advised to read a diff that left out the stranger's files](draft-advice-to-read-a-version-leaves-out-its-stack.md)
- [A backup went on after its search for voided votes was refused](draft-backup-ignores-a-refused-search-for-voided-votes.md)
- [During an upgrade, a block that arrived just after a direct land was judged did not stop it](draft-block-is-overtaken-during-an-upgrade.md)
- [A blocked version landed directly](draft-blocked-version-lands-directly.md)
- [A version expired with a parent that had landed](draft-expires-early-with-a-parent-that-has-landed.md)
- [A submit conflicted with the land of its own parent](draft-false-conflict-with-its-own-parent.md)
- [The hint of a refused submit advised to read a diff that left out the stranger's files](draft-hint-leaves-out-a-replaced-parent.md)
- [A program could not name the version that it wanted rebased](draft-http-rebase-takes-no-version.md)
- [A late copy of a land was accepted after the policy had refused that land](draft-late-copy-lands-after-a-refusal-by-policy.md)
- [A late copy of a save that had changed nothing replaced the next version](draft-late-copy-of-an-unchanged-save-replaces-the-next-version.md)
- [A backup by an older program revived a voided approval](draft-older-program-backs-up-a-voided-approval.md)
- [One lost content of a draft stopped the backup of all drafts](draft-one-lost-content-stops-the-backup-of-all-drafts.md)
- [One token could use up the room for all policies](draft-one-token-uses-up-all-policies.md)
- [An owner could edit a colleague's draft through its parent, and then approve it](draft-owner-edits-through-a-parent.md)
- [Reading a draft with very deep paths took gigabytes](draft-read-of-a-deep-draft-takes-gigabytes.md)
- [A rebase kept a check's result although the trunk had put the edited lines into another section](draft-rebase-keeps-a-check-result-in-another-section.md)
- [A refused vote or result took effect once the reason for its refusal had gone](draft-refused-vote-takes-effect-after-a-reopening.md)
- [A renewed draft expired in a second restore, and older programs restored what they could not run](draft-renewal-breaks-backups-of-older-programs.md)
- [A restore revived the approvals that a revocation had voided](draft-restore-revives-a-revoked-approval.md)
- [A review left out new code without a warning](draft-review-page-hides-a-new-text-as-binary.md)
- [A save was acknowledged although the blob store had damaged its contents](draft-save-is-acknowledged-without-its-contents.md)
- [One token's large saves made another token's small save fail](draft-save-waits-behind-another-tokens-saves.md)
- [A draft of a few kilobytes waited behind the backlog of landed contents](draft-save-waits-behind-the-backlog.md)
- [Saving a large move took quadratic time](draft-saves-of-a-large-move-stop-everyones-lands.md)
- [Several strangers together kept a draft's creator from saving it](draft-several-strangers-freeze-a-draft.md)
- [A stranger could cancel a waiting submit by replacing it](draft-stranger-cancels-a-waiting-submit.md)
- [One stranger could still fill a draft's history, with the checks of their own policy](draft-stranger-fills-a-draft-with-required-checks.md)
- [One person could fill a draft's history so that others could not act on it](draft-stranger-freezes-a-draft-for-good.md)
- [Two tokens used up the room for all policies](draft-two-tokens-use-up-all-policies.md)
- [A token with no path limit used up the room for all policies](draft-unlimited-token-uses-up-all-policies.md)
- [The waiting submits of one token starved all others](draft-waiting-submits-of-one-token-starve-all-others.md)
- [An edit after a killed pull resolved a conflict that the user had never been told of](edit-after-a-killed-pull-resolves-its-conflict.md)
- [An uncommitted edit followed a rename that its commit had not followed](edit-follows-a-rename-without-its-commit.md)
- [A landed file that was moved into a folder as its bypass ended became a symlink](file-moved-in-as-a-bypass-ends-becomes-a-symlink.md)
- [A file that the user had put back after a killed pull was deleted again](file-put-back-after-a-killed-pull-is-deleted-again.md)
- [One job's forged tokens locked the other jobs of a shared node cache out](forged-tokens-lock-out-a-shared-connection.md)
- [`scripts/garage` chose an engine that can lose acknowledged objects](garage-script-defaults-to-an-engine-that-loses-writes.md)
- [A backup into the cluster's own bucket copied nothing](git-backup-into-the-live-bucket-copies-nothing.md)
- [A copy of a long stack was refused as too large while another copy landed](git-copy-of-a-long-stack-is-refused-while-it-lands.md)
- [An empty commit landed again after every rebase](git-empty-commit-lands-twice.md)
- [`git fetch` exited 0 without the lands after an imported merge](git-fetch-exits-0-without-the-lands.md)
- [`git fetch` into an empty repository exited 0 without `main`](git-fetch-into-an-empty-repository-exits-0.md)
- [A fetch of both `HEAD` and `main` passed for a clone, and a clone of one branch passed for a fetch](git-fetch-of-head-and-main-passes-for-a-clone.md)
- [Edits that raced with the land that filled their folder were not paced](git-folder-filled-during-edits-is-not-paced.md)
- [A lagging replica did not pace the edits in a folder that had just been filled](git-folder-filled-through-another-replica-is-not-paced.md)
- [A forced push looked as if it had removed a commit](git-forced-push-looks-like-a-removal.md)
- [A Git gateway read a land's whole file list before it charged for the memory](git-gateway-charges-file-lists-late.md)
- [A Git gateway left out a file that Git cannot hold, and told nobody](git-gateway-leaves-out-files-silently.md)
- [An update of a dependency could have changed existing Git ids](git-ids-depend-on-a-dependency.md)
- [An import changed Git ids without saying so](git-import-changes-ids-silently.md)
- [An import garbled commits in other encodings without saying so](git-import-garbles-declared-encoding.md)
- [An import deleted files after a tree that repeated a name](git-import-loses-files-of-malformed-trees.md)
- [An import took one ref or object for another, and said nothing](git-import-takes-one-object-for-another.md)
- [An interrupted import never named the files that it had skipped](git-interrupted-import-hides-skipped-files.md)
- [An interrupted backup held lands without the events of their drafts](git-killed-backup-restores-stuck-drafts.md)
- [One token could give a gateway hours of hashing within a minute](git-lands-of-huge-files-pile-up-at-a-gateway.md)
- [An older program left an author of a draft out of its backup](git-older-backup-program-forgets-an-author.md)
- [One land could break every clone that checks what it receives](git-one-land-breaks-checked-clones.md)
- [One land of huge files made `/trunk.git` unavailable while the gateway hashed them](git-one-land-of-huge-files-stalls-the-trunk-repository.md)
- [One token's edits in a very large folder made `/trunk.git` unavailable for minutes](git-one-token-stalls-the-trunk-repository.md)
- [A read token could fill a gateway's disk](git-reader-fills-the-gateways-disk.md)
- [A push for review saved to a draft that it had never read](git-review-push-drops-a-colleagues-version.md)
- [A push for review replaced another change that edited other lines of the same file](git-review-push-replaces-a-change-to-other-lines.md)
- [A push for review took a second change for an amend of the first](git-review-push-takes-another-change-for-an-amend.md)
- [A small push took gigabytes of a gateway's memory](git-small-push-takes-gigabytes.md)
- [Fetches that nobody read took gigabytes of a gateway's memory](git-unread-fetches-take-gigabytes.md)
- [A second deployment of the folder that `init` wrote accepted the first one's tokens (open)](git-unused-node-folder-starts-a-second-history.md)
- [The administrator's folder could start a second cluster that accepted a revoked token](git-used-cluster-folder-starts-a-second-history.md)
- [A container could double its share of a shared node cache](job-container-takes-its-users-whole-share.md)
- [A job could delay a fetch that other jobs had joined, for as long as it liked](job-delays-a-fetch-that-others-have-joined.md)
- [A job's FUSE file kept a shared node cache from exiting](job-fuse-file-keeps-a-node-cache-from-exiting.md)
- [A job's FUSE folder made a shared node cache wait, and covered a hidden file](job-fuse-folder-makes-a-node-cache-wait.md)
- [A job that could mount lifted `noexec` from its overlay](job-lifts-noexec-from-its-overlay.md)
- [One job filled a shared node cache's memory](job-one-job-fills-the-caches-memory.md)
- [One job could use up the descriptors of a shared node cache](job-one-job-uses-up-the-descriptors.md)
- [One user in many containers starved everybody's fetches](job-one-user-starves-all-fetches.md)
- [An overlay ignored the job's umask](job-overlay-ignores-the-umask.md)
- [New overlays showed bytes that the cache's disk had damaged](job-overlay-serves-bytes-that-the-disk-damaged.md)
- [A process whose head file had been deleted removed the pending numbers of the new file](job-process-with-a-deleted-head-file-removes-pending-numbers.md)
- [A job read a file that a mount hid, through its overlay](job-reads-a-file-that-a-mount-hides.md)
- [A job that ran as root without capabilities had a file created in another user's folder](job-root-creates-a-file-in-another-users-folder.md)
- [One user with subordinate ids used up a whole quota of a shared node cache](job-subordinate-ids-use-up-a-whole-quota.md)
- [A job could have a mount removed that covered its overlay](job-unmounts-what-root-mounted-over-its-overlay.md)
- [Cleaning up a killed checkout took a user's file for one that was half written](job-users-file-passes-for-half-written.md)
- [A warm shared node cache refused a small checkout](job-warm-cache-refuses-a-small-checkout.md)
- [A rename or a submit named a content that the blob store had lost](land-reuses-a-lost-content.md)
- [With one replica dead, a disk that was full for a moment stopped lands until an operator acted](log-full-disk-for-a-moment-needs-an-operator.md)
- [After an accepted loss, a JSON land on a lost base overwrote a newer land](log-json-land-on-a-lost-base-overwrites.md)
- [A land did not send a content that the blob store had lost](log-land-names-a-content-that-the-store-lost.md)
- [Small lands had no quota, and a restart refilled the quota of uploads](log-lands-have-no-quota.md)
- [The largest lands delayed all small lands, and passed their token's bound on memory (open)](log-largest-lands-delay-small-lands.md)
- [An older disk led alone after the records in the blob store had vanished](log-older-disk-leads-when-the-records-have-vanished.md)
- [One token could fill the backlog for every other token](log-one-token-fills-the-backlog-for-everyone.md)
- [One token could fill the log's queue for every other token](log-one-token-fills-the-log-for-everyone.md)
- [A repeated request for an override gave up a survivor that had answered](log-repeated-override-gives-up-a-survivor-that-answered.md)
- [A replaced machine ousted its successor, which went on reporting itself healthy](log-replaced-machine-returns-and-ousts-its-successor.md)
- [Retries during an outage used up the upload quota](log-retries-in-an-outage-use-up-the-upload-quota.md)
- [A used upload quota gave a final refusal, while another copy of the land landed](log-retry-is-refused-for-good-while-the-land-lands.md)
- [After the last admin token was revoked, no token could be created](log-revoking-the-last-admin-token-locks-everyone-out.md)
- [Two runs of `accept-data-loss` at once made two leaders](log-two-overrides-at-once-split-the-trunk.md)
- [A far regional cache never noticed that a version was lost or had expired](mix-cache-serves-a-lost-draft-for-good.md)
- [A watch of drafts skipped events after an accepted loss of data](mix-feed-of-drafts-skips-events-after-accepted-data-loss.md)
- [An import through an old regional cache changed the ids of the Git commits](mix-old-cache-changes-imported-git-ids.md)
- [A new cluster could run under the rules of feature level 2 for its first second](new-cluster-starts-under-older-rules.md)
- [A shared node cache in a PID namespace of its own counted all of a user's containers as one](node-cache-in-a-container-takes-all-containers-for-one.md)
- [Nothing told an administrator that a POLICY file had no effect](nothing-names-a-policy-without-effect.md)
- [A power cut brought back files that a plan had deleted in a mount](power-cut-brings-back-what-a-plan-deleted-in-a-mount.md)
- [A power cut just after a checkout could empty its state](power-cut-empties-the-state-of-a-new-checkout.md)
- [On a full disk, a pull could drop a file that had just been saved](pull-drops-a-save-on-a-full-disk.md)
- [A pull could lose a save on a file system with neither hard links nor `RENAME_NOREPLACE`](pull-loses-a-save-without-hard-links.md)
- [Without `RENAME_EXCHANGE`, a pull lost a write to a file that it was replacing](pull-loses-a-write-where-files-cannot-be-swapped.md)
- [Invisible direction marks could reorder what a reviewer saw](read-a-direction-mark-reorders-a-diff-unseen.md)
- [A deeply nested README kept its readers' threads busy](read-a-readme-keeps-its-readers-threads-busy.md)
- [A regional cache derived a tree of any size in one step](read-cache-derives-a-tree-without-a-memory-bound.md)
- [A cache whose own token was revoked kept serving revoked readers](read-cache-with-a-revoked-token-serves-revoked-readers.md)
- [A cache that was cut off from the replicas kept serving a revoked token](read-cut-off-cache-serves-a-revoked-token.md)
- [A node that was cut off from everything served a revoked token for a minute, and then served nobody (open)](read-cut-off-node-must-break-one-of-two-promises.md)
- [Very deep files made a recursive listing time out for ever](read-deep-files-make-a-listing-hang.md)
- [One token's watches of drafts delayed other tokens' lands](read-draft-watches-stall-other-tokens-lands.md)
- [A client without a valid token could keep a node checking signatures](read-forged-tokens-are-never-slowed.md)
- [A token's idle connections took memory beyond its bound](read-idle-connections-pass-a-tokens-memory-bound.md)
- [The log of a new folder listed another folder's lands](read-log-of-a-new-folder-lists-another-folders-lands.md)
- [One reader could keep a draft or a trunk number from all others](read-one-reader-blocks-a-draft-for-all-others.md)
- [One token could stop all saves and reviews on a node](read-one-token-stops-all-drafts-and-reviews.md)
- [One token's connections could hold any amount of unfinished input](read-one-tokens-connections-pass-its-memory-bound.md)
- [`git apply` reported success for a patch that lacked a large or binary file](read-patch-of-a-large-file-applies-as-an-empty-file.md)
- [Tokens with many paths filled a node's memory](read-remembered-tokens-take-gigabytes.md)
- [A replica whose state differed from the others' gave wrong answers until the next comparison](read-replica-answers-from-a-state-that-differs.md)
- [Two tokens could take every connection of a node](read-two-tokens-take-every-connection.md)
- [A replica whose disk filled during a request said that an acknowledged base does not exist](runs-full-disk-makes-a-valid-base-unknown.md)
- [A landed symlink in a bypassed folder turned into another file](symlink-in-a-bypassed-folder-becomes-another-file.md)
- [Two runs of `accept-data-loss` at once could give two survivors the same era](two-overrides-at-once-claimed-one-era.md)
- [After an accepted loss, `unchanged` held for a file that only a lost land had changed](unchanged-holds-for-a-file-of-a-lost-land.md)
- [In a mount, undoing a pulled change just after a killed pull was silently reversed](undoing-a-change-after-a-killed-move-of-a-mount-is-lost.md)
- [The local cluster's admin token replaced the token in the settings file](use-token-in-the-configuration-file-is-ignored.md)
- [`verify` missed a lost content while the replicas held an upload of the same bytes](use-verify-takes-a-held-upload-for-a-lost-content.md)
- [A vote or a check result was refused for good, and still took effect](vote-is-refused-and-takes-effect.md)
- [The advice for a conflict in an uncommitted rename left the trunk's file deleted if a folder had its name (open)](wc-advice-for-a-renamed-conflict-stops-short-at-a-new-folder.md)
- [The command after a killed pull undid the user's edit of a pulled file](wc-edit-after-a-killed-pull-is-undone.md)
- [A killed pull in a mount invented a conflict](wc-killed-pull-in-a-mount-invents-a-conflict.md)
- [A landed symlink could block every command in a mount](wc-landed-symlink-blocks-every-command-in-a-mount.md)
- [On a kernel without `close_range`, a mount missed a write to a file that was mapped](wc-mount-misses-a-mapped-write-without-close-range.md)
- [On a kernel without `openat2`, a mount still missed a write to a file that was mapped](wc-mount-misses-a-mapped-write-without-openat2.md)
- [A mount missed an edit that came through a bind mount](wc-mount-misses-an-edit-by-an-unseen-way.md)
- [A mount showed old bytes after an edit from beneath that kept the size and the mtime](wc-mount-misses-an-edit-that-keeps-the-size-and-the-mtime.md)
- [A mount showed a file's old bytes after an edit from beneath it](wc-mount-shows-old-bytes-after-an-edit-from-beneath.md)
- [A file that was open in a mount missed an edit from beneath (open)](wc-open-file-in-a-mount-misses-an-edit-from-beneath.md)
- [A pull in a mount lost a write through a memory map](wc-pull-in-a-mount-loses-a-mapped-write.md)
- [A stopped pull left a moved file out of its commit if the trunk had deleted that file](wc-pull-leaves-out-a-moved-file-that-the-trunk-deleted.md)
- [A pull lost a write to a file that it was replacing](wc-pull-loses-a-write-to-a-file-that-it-replaces.md)
- [`release` deleted a file that was saved while it ran](wc-release-deletes-a-file-saved-while-it-runs.md)
- [`release` deleted committed work that another version of its draft had replaced](wc-release-deletes-a-file-that-a-land-replaced.md)
- [`release` deleted a file with two names that was saved with an old mtime](wc-release-deletes-a-linked-file-saved-with-an-old-time.md)
- [`release` deleted files that its check had never seen, because their times were old](wc-release-deletes-a-save-after-the-clock-is-set-back.md)
- [`release` deleted the only copy of work that an abort or a drop had set aside](wc-release-deletes-displaced-work.md)
- [`release` emptied a folder that was moved into the working copy after its check](wc-release-enters-a-folder-that-was-moved-in.md)
- [Three kinds of edit from beneath a mount were still lost](wc-release-misses-an-edit-from-beneath-a-mount.md)
- [On a full disk, `release` removed files without a list of those that it had checked](wc-release-on-a-full-disk-goes-by-times-alone.md)
- [The advice for a conflict in an uncommitted rename deleted the trunk's file](wc-revert-of-a-renamed-conflict-deletes-the-trunks-file.md)
- [`status` and `diff` gave wrong answers beside a plan that could not be finished](wc-status-and-diff-were-wrong-beside-an-unfinished-plan.md)
- [In a mount, `status` missed a write to a file that was still mapped](wc-status-in-a-mount-misses-an-open-memory-map.md)
- [`status` left out an edit that undid a step of a blocked plan](wc-status-left-out-an-edit-that-undid-a-step.md)
- [A cached hash hid a write through a memory map for good](wc-status-misses-mapped-write-for-good.md)
- [The node cache took one mount for another after their folders were swapped](wc-swapped-folders-mix-up-two-mounts.md)
- [Write-behind jammed a slow blob store, which then stored almost nothing](write-behind-jams-a-slow-store.md)

### Tier 3: other crashes, hangs and broken promises

- [A push that reused a briefly damaged content was refused for good](a-briefly-damaged-content-ends-a-push.md)
- [Running replicas could not write to the empty folder that replaced a lost blob store](a-new-store-folder-takes-no-writes.md)
- [After a recovery with mixed versions, a node could refuse every request until it restarted](a-node-waits-for-a-mark-that-the-log-never-gets.md)
- [Revoking one token cut the watches and downloads of other tokens](a-revocation-cuts-another-tokens-responses.md)
- [A waiting submit of a lost content never ended](a-waiting-submit-of-a-lost-content-never-ends.md)
- [`pull --abort` left a second copy of an uncommitted file](abort-leaves-a-copy-that-was-moved-aside.md)
- [An administrator's lands ran so far ahead of derivation that nobody could read the head](an-administrators-lands-outrun-derivation.md)
- [An import failed while a replica could not derive its trees](an-import-fails-while-derivation-is-stopped.md)
- [A record that was listed but could not be read stopped a cluster, and `accept-data-loss` too](an-unreadable-record-blocks-the-override.md)
- [Older trees and path history were never rebuilt while lands kept derivation busy](backfill-starves-while-lands-arrive.md)
- [`backout` followed the rename of another file that had the same name](backout-follows-the-rename-of-another-file.md)
- [A Git gateway refused the diff of 20 one-line files as too large](check-gateway-refuses-ordinary-diff.md)
- [Compaction read dead values, trusted their lengths, and failed on their damage again and again](compaction-reads-damaged-dead-values.md)
- [A backup through an upgraded gateway and an older cache was refused](draft-backup-through-a-gateway-and-an-older-cache-is-refused.md)
- [A draft that conflicted with a new version of its parent could not be merged in a working copy](draft-conflict-with-its-parent-cannot-be-merged.md)
- [A draft was said to need nothing although it could not replace a folder](draft-landed-parent-hides-a-conflict-in-a-replaced-folder.md)
- [A large draft could be saved but never submitted](draft-large-draft-can-be-saved-but-never-submitted.md)
- [An older cache stopped serving the feed of drafts during an upgrade](draft-older-cache-is-refused-the-feed-of-drafts.md)
- [The refused submit of a very large draft left its contents in the blob store for good (open)](draft-refused-submit-leaves-bytes-for-good.md)
- [The review page of an expired draft failed](draft-review-page-of-an-expired-draft-is-lost.md)
- [A save that waited for a slow blob store started its writes again with each week](draft-slow-save-starts-over-each-week.md)
- [A draft that expired during its submit got the wrong error](draft-that-expires-during-its-submit-is-called-invalid.md)
- [Saving an unchanged draft in a new week cancelled its submit](draft-unchanged-save-in-a-new-week-cancels-the-submit.md)
- [The fault suite could not see three kinds of failure, and two fuzzers could not run](fault-suite-could-not-see-three-failures.md)
- [A flooded connection that had fallen behind was answered after more than 5 s](flooded-connection-stays-behind.md)
- [A full cache of tree nodes dropped the nodes that the next checkpoint needed](full-tree-cache-drops-new-nodes.md)
- [`scripts/garage up` hung on a node whose port had been taken for a moment](garage-node-hangs-if-its-port-was-taken.md)
- [A change before the first start deleted the restored history](git-change-before-first-start-wedges-cluster.md)
- [A Git gateway's commit lacked a file that Git cannot hold](git-commit-lacks-a-file-that-git-cannot-hold.md)
- [`export git` changed the id of a tree with the mode `100664`, and the import had not said so](git-export-changes-trees-with-mode-100664.md)
- [After a fetch with a filter, `git log` failed at an imported merge (open)](git-filtered-fetch-lacks-the-end-of-the-history.md)
- [A Git gateway with a full disk refused connections](git-gateway-closes-its-port-on-a-full-disk.md)
- [A node that stopped or started afresh closed new connections without an answer](git-gateway-drops-a-new-connection-when-it-starts-afresh.md)
- [A Git gateway exited when its disk was full](git-gateway-exits-on-a-full-disk.md)
- [`import git --skip-invalid-files` stopped at a file over the size limit](git-import-cannot-skip-a-large-file.md)
- [`--skip-invalid-files` could not skip an invalid symlink](git-import-cannot-skip-bad-symlink.md)
- [An import was very slow on many edited moves, and could not finish an older program's split commit](git-import-chooses-sources-again-in-huge-commits.md)
- [An import landed the bytes of a tree as a file](git-import-lands-a-tree-as-a-file.md)
- [An import gave a moved file another source than `git log --follow` does](git-import-pairs-equal-files-otherwise-than-git.md)
- [An import could not get past a tree that gave one name to a file and a folder](git-import-stops-at-a-file-with-a-folders-name.md)
- [An interrupted bootstrap could not be repeated](git-killed-bootstrap-cannot-be-repeated.md)
- [A first backup that was killed could not be run again](git-killed-first-backup-cannot-be-repeated.md)
- [Attempts to land while there was no leader used up a token's pace](git-lands-without-a-leader-use-up-the-pace.md)
- [`log` did not follow a file that a pushed commit moved and edited](git-push-forgets-a-move-with-an-edit.md)
- [A refused stack in a very large folder got its token's next lands refused](git-refused-land-in-a-large-folder-delays-the-next.md)
- [A push for review could swap two drafts, or choose an id that the replicas refuse](git-review-push-picks-the-wrong-draft-id.md)
- [A push for review refused an amend that moved its edit](git-review-push-refuses-an-amend-that-moves-its-edit.md)
- [A cluster without caches knew of no Git gateway](git-show-denies-an-id-without-caches.md)
- [A stack that could never land was told to retry](git-too-long-stack-is-told-to-retry.md)
- [After a loss, `git-url` printed a URL that an older gateway did not know](git-url-fails-on-an-older-gateway-after-a-loss.md)
- [A test of failover could reach another test's server, and then failed by chance](http-test-reaches-another-tests-server.md)
- [A node cache that had filled its disk never recovered](job-cache-fills-its-disk-and-never-evicts.md)
- [A command exited 1 instead of 75 if the node cache of its mount was killed](job-checkout-into-a-dead-mount-exits-1.md)
- [A very deep path used up the descriptors of a plain checkout](job-deep-path-fails-plain-checkouts.md)
- [A checkout that was interrupted as it began left its folder behind](job-early-interrupt-leaves-a-state-folder.md)
- [A plain checkout could miss the last reply of the node cache](job-fetched-bytes-misses-the-contents.md)
- [`release --force` failed on a read-only checkout](job-forced-release-fails-on-read-only-files.md)
- [A nearly full disk gave a read-only overlay that could not be released](job-full-disk-gives-an-overlay-that-cannot-be-released.md)
- [A job's FUSE file kept the container of a shared node cache from ending (open)](job-fuse-file-keeps-a-node-caches-container-from-ending.md)
- [A node cache that was killed with its container kept all its memory (open)](job-killed-container-keeps-its-node-caches-memory.md)
- [A node cache that was killed kept all its memory](job-killed-node-cache-keeps-its-memory.md)
- [A checkout that was interrupted as it finished stayed, although its command ended by the signal](job-late-signal-ends-a-finished-checkout.md)
- [A command could fail while restricted jobs kept starting the node cache](job-less-restricted-command-fails.md)
- [A command aborted if the system refused it a thread](job-plain-checkout-aborts-without-threads.md)
- [A restart took a node cache that had been killed for one that was running](job-restart-takes-a-killed-node-cache-for-running.md)
- [A command without a network started a node cache that failed all later commands](job-sandboxed-command-starts-a-useless-node-cache.md)
- [`show` of a Git id failed as retryable for ever through a shared node cache](job-show-of-a-git-id-is-retryable-for-ever.md)
- [A stopped command made every other command of its user hang](job-stopped-command-blocks-the-machine.md)
- [A node cache that was stopped could leave its memory in use](job-stopped-node-cache-keeps-its-memory.md)
- [One token's large land cut the watches and downloads of other tokens](large-land-cuts-another-tokens-responses.md)
- [After accepted data loss, a machine that had seen a lost number was told to try again for ever](log-checkout-fails-for-good-after-accepted-data-loss.md)
- [After an accepted loss, a machine that had seen a lost number could not check out](log-checkout-needs-help-after-accepted-data-loss.md)
- [Damage that compaction found first was taken for a full disk, and never repaired](log-damage-found-by-compaction-is-never-repaired.md)
- [A message of exactly 1 MiB was refused](log-largest-message-is-refused.md)
- [Two intact replicas of three elected nobody after the longest log was lost, while the blob store was down](log-lost-longest-log-needs-the-blob-store.md)
- [An older program changed a data folder before it refused that folder](log-refused-data-folder-is-changed.md)
- [A rename could not land while the blob store was down (open)](log-rename-waits-for-the-blob-store.md)
- [With one replica dead, the restart of a second stops lands although a majority is up (open)](log-restart-beside-a-dead-replica-stops-lands.md)
- [A majority of the replicas restarted while the blob store was down, and took no lands until it was back (open)](log-restart-without-the-blob-store-stops-lands.md)
- [A log with a gap between two files crashed the replica at every start](log-short-log-file-crashes-the-replica-at-every-start.md)
- [Two overrides at once left the survivors without a leader](log-two-overrides-at-once-stop-the-survivors.md)
- [Upgraded replicas refused all requests until they had read the blob store, if an older version had accepted a loss](log-upgrade-after-a-loss-needs-the-blob-store.md)
- [A land that a half-upgraded cluster could not judge froze its working copy](mix-half-upgraded-cluster-freezes-a-working-copy.md)
- [One slow answer made `cluster restart` refuse a healthy cluster](one-slow-probe-refuses-a-rolling-restart.md)
- [A token with too many open requests cut the responses of other tokens](open-requests-cut-another-tokens-responses.md)
- [`pull` left a commit that could not land](pull-follows-a-rename-beneath-a-committed-file.md)
- [The quota counted each copy of a land, and missed a land whose verdict was unknown](quota-counts-copies-and-misses-unknown-verdicts.md)
- [A cache that restarted while all replicas were down served nothing (open)](read-cache-cannot-start-without-a-replica.md)
- [A replica that was rebuilding its trees refused reads of numbers that it knew (open)](read-replica-that-rebuilds-its-trees-refuses-older-numbers.md)
- [A token's open watches kept its own large land out](read-watches-get-their-tokens-large-land-refused.md)
- [Each retry of a save wrote its contents to a slow blob store again](retried-save-is-staged-again.md)
- [The example runners skipped work after a restore](runners-skip-work-after-a-restore.md)
- [One restart during a change of membership stopped lands while the blob store was down (open)](runs-one-restart-during-a-change-of-members-needs-the-blob-store.md)
- [Under ten times its best load, the cluster kept less than 80% of its best rate (open)](runs-overload-keeps-under-80-percent.md)
- [The simulation blamed the product for an upload that expired after a jump of the leader's clock](simulation-ignores-a-jump-of-the-leaders-clock.md)
- [The simulation took the answer to a retry for a land without a majority](simulation-takes-a-retry-for-a-new-land.md)
- [`status` took the markers of an earlier conflict for a merge](status-takes-older-markers-for-a-merge.md)
- [A stopping node refused only the first request on a new HTTP/2 connection](stopping-node-serves-a-new-http2-connection.md)
- [The tree nodes that a request fetched were charged late or never](tree-nodes-are-charged-late.md)
- [A cache that had lost one peer read from the origin when a second peer stalled for a moment](two-briefly-silent-caches-send-reads-to-the-origin.md)
- [The replicas still held uploads after some runs, which was no fault](uploads-stay-on-the-replicas.md)
- [`ci-runner` stayed alive after a failure, and tested nothing](use-ci-runner-hangs-after-a-failure.md)
- [`draft-runner` fell silent when its first cache stopped](use-draft-runner-falls-silent-with-the-first-cache.md)
- [`draft-runner` skipped a draft whose result it could not report](use-draft-runner-skips-a-draft-for-good.md)
- [An interrupted change of a local cluster was never finished](use-interrupted-removal-leaves-a-node-running.md)
- [A host with a port locked the operator out](use-mistyped-host-locks-the-operator-out.md)
- [An override through a cache gave its advice twice](use-override-through-a-cache-gives-its-advice-twice.md)
- [Replacing caches changed which region is the first](use-replacing-caches-turns-the-regions-round.md)
- [`token list` lacked a valid token after an accepted loss of data](use-token-list-lacks-a-token-from-before-a-loss.md)
- [`token list` lacked the tokens from before feature level 2 (open)](use-token-list-lacks-older-tokens.md)
- [`draft take` crashed after a conflict in the move to the draft's base](wc-draft-take-panics-after-a-conflict.md)
- [An edit after an interrupted `revert` left every command failing](wc-edit-after-interrupted-revert-breaks-every-command.md)
- [A land in a mount removed the folder that the user had emptied](wc-land-in-a-mount-removes-an-emptied-folder.md)
- [A mount went on serving a draft's version after it had expired](wc-mount-serves-an-expired-draft.md)
- [Starting a mount waited for a search of every open file on the machine](wc-mount-waits-for-a-search-of-all-open-files.md)
- [An obstacle after a killed pull blocked even the commands that only read](wc-obstacle-after-a-killed-pull-blocks-every-command.md)
- [Without the cluster, `status` and `commit` waited for a deleted file](wc-offline-commands-wait-for-a-deleted-file.md)
- [Without the cluster, `status` waited for a file that it did not need](wc-offline-status-waits-for-a-deleted-file.md)
- [A power cut left a volatile checkout without its state](wc-power-cut-empties-a-volatile-checkout.md)
- [A pull beside a program that was writing left every command failing](wc-pull-beside-a-writer-breaks-every-command.md)
- [A pull in a mount raised no event for a deleted file that a program was looking for](wc-pull-in-a-mount-misses-an-inotify-event.md)
- [A plan that could not be carried out was saved, and blocked every command](wc-pull-that-does-not-fit-blocks-every-command.md)
- [After a restore from an older backup, `pull --reattach` replayed no commits](wc-reattach-to-an-older-backup-replays-no-commits.md)
- [`release` refused to remove unchanged files that had several names](wc-release-fails-on-hard-links.md)
- [Commands in a mount failed after a folder above it was renamed](wc-renamed-folder-above-a-mount-stops-its-commands.md)
- [A working copy took its own renumbered version for another working copy's](wc-renumbered-save-is-taken-for-anothers.md)
- [A killed pull that could not write a merge blocked `status`](wc-unfinished-merge-blocks-status.md)
- [Without the cluster, a killed pull in a mount blocked `commit`](wc-unfinished-move-of-a-mount-blocks-commit.md)
- [Without the cluster, a killed pull in a mount blocked even `status`](wc-unfinished-move-of-a-mount-blocks-every-command.md)
- [A write to a large file that was being reverted left every command failing](write-during-a-revert-of-a-large-file-blocks-every-command.md)

## Found by racing commands in a working copy

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a `checkout --resume` was killed, no later one could bring the checkout back. Its files were still in the upper folder | Resuming removes overlayfs's work folder and makes it again, and failed if the folder was missing | Resuming first makes the folder | `races::` with the seed 15487096380157166636, and `outlive_the_cache` |

## Found by attacking drafts

We found these by reading the code as a hostile token would ([journal](../105-checking-drafts-independently.md)). The tests are in `review::hostile`, and each failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Any token could get a root `POLICY` landed with no approval and no recorded override, if an administrator submitted its draft | The submitter's exemption covered other people's files | The exemption needs the administrator's approval or sole authorship | `an_administrator_does_not_land_a_strangers_policy_by_submitting_it` |
| `pull` dropped a commit whose files had never landed | Any land of the draft's id counted as a land of the commit | The commit keeps the files that another person's version left out | `submit_in_a_working_copy_lands_no_version_that_somebody_else_has_put_in` |
| An author with an accomplice could keep an owner from blocking, and then land | An owner of any one file may fill the draft's history, and a full draft takes no vote | A full draft lands only by an override | `a_draft_that_is_too_full_for_a_block_does_not_land` |
| A token for one folder could take over any draft and end it | Only the new version's paths were checked | The token must also be allowed the paths of the version that it replaces | `a_token_with_paths_cannot_take_over_a_draft_of_other_paths` |
| A person could approve their own agent's change | An agent with a limited admin token could create a token that did not name the person | Such an agent may only create read tokens | `an_agent_cannot_create_a_token_that_hides_its_person` |

## Found by using review as a team would

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `trunkline submit` in a working copy landed files that someone else had saved over the draft | The command submitted the draft's newest version | [It refuses versions from other working copies](../106-landing-only-what-was-seen.md) | `a_submit_without_a_name_lands_only_versions_that_this_working_copy_has_held` |
| `draft diff --from` was empty for a version that undid another land | It compared only the two results | It shows the whole change, as the web view does | `the_difference_between_versions_shows_that_a_save_undoes_another_land` |
| A review page hid a change at the end of a long line, behind one NUL byte, or behind U+2028 | Lines were cut, the file counted as binary, and the character was not escaped | Changed lines are whole or carry a warning, a text stays a text, and the character is escaped | `a_page_shows_or_warns_of_all_that_a_change_tries_to_hide` |
| A block by someone who owns none of the files looked as if it held | Nothing said that a vote had no effect | The command line and the page say so | `a_need_names_its_draft_in_a_stack_and_a_vote_that_does_not_count_says_so` |
| A stack listed the same need twice, and an approval seemed to do nothing | A need's message did not name its draft | The message names the version | The same |
| A landed draft offered comment forms that always failed, a failed rebase named no path, and a narrow list of drafts lost its subjects | These pages had not been looked at | Each was mended | `a_stack_is_reviewed_in_a_narrow_window` |

## Found while reviewing the Git gateway

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An empty commit that was pushed to a folder landed a second time after `git rebase` | The folder's repository never showed the first land | [Such a commit is refused](../103-lands-that-a-folders-repository-cannot-show.md) | `a_commit_that_changes_nothing_lands_only_through_the_whole_trunk` |
| Every push to a folder whose path had once been a file got a conflict, and no pull helped | The push's base was older than the file's deletion, which has no commit | [An empty folder's base is the head](../103-lands-that-a-folders-repository-cannot-show.md) | `a_push_fills_a_folder_whose_path_was_a_file` |
| One token made a gateway take 2.3 GB of memory, by asking for 200 nested folders at once | Each request read a batch of lands before it charged for that batch | A token has four readers of lands at a time | `many_folders_that_one_token_asks_for_at_once_take_bounded_memory` |
| `git push --atomic` failed | The gateway did not advertise the capability | It does now | `an_atomic_push_is_accepted` |

## Found while building drafts

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An author could drop a hunk from an approved draft | A clean rebase onto an amended parent kept the approval | [The approval lapses for that file](../091-what-an-approval-binds.md) | `a_parent_cannot_be_used_to_drop_a_hunk_from_an_approved_draft` |
| A different request with a used retry id was answered 200 and did nothing. Schemathesis found it | The stored answer was looked up by the retry id alone | Its key now includes the request | `comments_form_threads_that_can_be_resolved` |
| One token's flood of lands would have stopped all reviews on a node | Every request about a draft was refused while lands were queueing | Up to 16 such requests from other callers are still admitted | `drafts_give_way_to_queueing_lands_but_one_flood_does_not_stop_all_reviews` |
| On a slow Garage, 51 of 110 saves and reads of drafts timed out, and the same contents were staged again and again | A save that timed out cancelled its puts, so each retry started over | The puts finish, and a retry finds them done | `a_save_that_timed_out_on_a_slow_store_…` |
| On separate machines, with Garage far behind, 409 of 641 saves timed out | The row above, and a save's puts queued behind those of landed contents | Staging has a queue of its own. The run was not repeated | `staging_does_not_queue_behind_…` |

## Found while profiling a job

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Jobs read their files more slowly than at 914f062 | A thread that ran for a moment stopped the preloader for 10 ms, and the job overtook it | [Shorter pauses](../080-the-preloaders-pauses.md) | None, since tests do not assert speed. A benchmark (`b393457:reports/fleet/eeb7eae/README.md`) shows it |

## Found while bounding a caller's memory

[The decision](../087-one-memory-bound-for-a-caller.md) has the figures.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One token grew a node by over 1 GiB | Its shares of the pools added up to 2 GiB. Feeds of old lands and the encoding of JSON were not charged | One bound over all pools, fewer feeds, and a charge before encoding | `long-messages`, `all-pools`, `a_callers_pools_share_one_bound…` |
| Stalled readers of objects grew a cache by almost 1 GiB | A reader kept both each object and its encoded copy, and could hold 32 MiB that was no longer counted | Objects are handed over 1 MiB at a time, and freed as they are framed | `unread-objects` |
| On a busy machine, a flood of watches made other lands fail | Every worker thread was spinning on a mutex, or waiting for a connection's lock | That mutex now puts waiters to sleep, and a busy caller's streams run in their connection's task | `fairness::a_flood_of_watches…` |
| Silent connections displaced a client in its handshake | The oldest connection was closed, whatever it had sent | Connections that have sent nothing are closed first | `idle-connections`, `silent_connections_make_room…` |
| A client whose upload quota was used up retried for 60 s | The refusal had the retryable code `overloaded` | It has the final code `too_large` | `what_a_token_stores_ahead_of_a_verdict…` |
| A request could hold any number of tree nodes | They were not charged | The request is charged for the nodes that the cache has evicted | `tree_nodes_that_only_a_request_holds…` |

## Found while measuring overload

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One token's flood of lands stopped a cache's prefetching for everyone | Background work yielded for the whole node | [Prefetching yields only for that token](../073-a-short-queue-of-lands.md) | `a_token_that_floods_a_cache_with_lands_does_not_stop_prefetching_for_others` |

## Found by a second round of attacks

The report (`b393457:reports/attacks-second-round.md`) has the figures, and [the decision](../071-a-second-round-of-attacks.md) explains the fixes. Each test is a case of `trunkline-faults attacks`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Manifests with long paths exhausted a node's memory | A page was limited by its number of files, and was not charged while it was built | A page is charged as it grows, and ends early | `long-manifests` |
| So did reads at many old numbers | Views were not charged | The request that builds a view pays for it | `old-views` |
| So did watches and logs of long messages | Batches and pages were limited by count | They are limited by bytes, and a caller's memory has one bound | `long-messages` |
| So did blames of lands with long messages | A blame's lands were not charged | They are charged | `long-blames` |
| So did one land with huge messages | The copies of a land were not charged | They are charged, and the body is allocated once | `huge-messages` |
| So did millions of tiny objects | Lists of objects were not charged | Each object costs 512 bytes | `tiny-objects` |
| So did huge chunk lists | A chunk list could have 16 MiB | `file_bytes_max` bounds it | `huge-objects` |
| So did conflicts on long paths | The refusal's JSON was not charged | Its memory is reserved beforehand | `long-conflicts` |
| So did unread requests for objects | Each request could buffer 32 MiB and start 16 reads of the disk | One bound covers all of a cache's callers | `unread-objects` |
| An admin token with paths multiplied its share, and other clients' reads failed | Each token that it created had a share of its own | Those tokens share their creator's allowance | `many-tokens` |

## Found by attacking the shared node cache

[The decision](../065-shared-node-cache.md#an-independent-review) describes each attack.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A job with no token kept a connection and its quota after it had died | The job had sent a descriptor that kept the connection open | The daemon ends the connections of exited processes each second | `a_connection_ends_with_its_job_whatever_…` |
| **The daemon survived SIGKILL** | A job had sent a FUSE file together with its device | The same | `…_although_the_jobs_fuse_server_never_answers` |
| A job made another job's checkout fail | Each attempt joined a fetch that the attacker had started with false sizes | The last two attempts join no other fetch | `a_caller_whose_fetches_always_fail_…` |
| Starting a fetch and hanging up evicted the whole cache | The fetch went on outside any quota | A fetch that nobody waits for ends | `a_fetch_that_nobody_waits_for_ends_…` |
| A revoked token read cached contents after other reads of it were refused | The read had waited for quota after its token was checked | The daemon checks the token again before it replies | `a_read_that_waited_for_quota_…` |

## Found while making large lands and large jobs faster

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Checkouts of a large or older land waited for the blob store | A regional cache guessed where a content was from the last 10 s of lands | The cache [always asks a follower first](../069-prefetching-lands-of-every-size.md) | `a_cache_that_has_lost_new_contents_…` |
| A full regional cache would have evicted a prefetched land before CI read it. This was found by reading | The cache library keeps 3% of its memory for new items | A third of the memory is now kept for new items | None |
| A job that understated a file's size could make the node cache store more than the job's quota | Sizes were compared only after writing | The object's header or chunk list is checked first | `a_file_that_is_larger_than_its_caller_claims_takes_no_space` |
| The decoded paths of a request for a manifest were not charged | That request did not state its decoded size | The paths are counted before they are decoded | None |
| On a congested link, one silent cache could send a third of a region's reads to the origin | Probes ignored the link's queue, so a second, live cache counted as down | [More patience](../085-a-silent-cache-on-a-congested-link.md) after a slow handshake, and with a second silent peer | `jobs_on_a_congested_link_outlast_a_silent_cache_and_spare_the_origin` |
| After a region's caches had restarted, a standby took over slowly from a killed cache | An owner never offered its standby what it read from its own disk | [It offers those objects too](../086-a-crowded-far-region.md) | `after_a_restart_the_standby_loads_what_its_owner_reads_from_the_disk` |
| Reports said that jobs fetched up to 1.8 times the bytes that their machines had never read | The checker counted files from earlier runs as 0 bytes | [The audit measures those files](../084-fewer-bytes-for-a-crowded-region.md) | `files_from_earlier_runs_count_among_the_bytes_that_a_machine_lacked` |

## Found by testing commit 914f062 from outside

The log and the land rule held under that test. The working copy, the import and the limits on a client did not.

### Lost work and wrong answers

| Bug | Cause | Fix |
|---|---|---|
| `release` beside `land -m` landed hundreds of deletions. Beside `commit` it destroyed the commit. | `release` did not take the working copy's lock. | [One lock](../054-one-lock-for-a-working-copy.md) covers every command, and also creating, mounting and releasing. |
| A command brought back a mount that had just been released. | The request to remount could also create a mount. | Remounting never creates one. |
| A nested working copy landed deletions while the one around it was being removed. | The outer `release` does not hold the inner lock. | Each scan checks for a released folder above it. |
| `release` without `--force` deleted a working copy in an ignored folder, and a new file that a pulled `.gitignore` had begun to match. | The scan skips ignored paths. | `release` searches ignored folders, and `pull` records newly ignored files. |
| One conflict scrambled the commits of a stack. | Each commit was merged with the trunk by itself. | A stack is [rebased commit by commit](../057-rebasing-a-stack.md). |
| A local rename revived a file that the trunk had deleted. | That case was not treated as a conflict. | It is a conflict, and so are two different renames of one file. |
| `import git` lost every rename that also edited the file. | Only equal contents were matched. | The import [uses Git's own detection](../056-renames-and-copies-in-an-import.md). |
| Any token could take the change id of a Git commit, and the import then skipped that commit. | The prefix `git:` was not reserved. | It is reserved, and a resumed import compares what was landed. |
| A false rename could shift blame and hide history. | The source of a copy was never checked. | The server [checks every field](../055-checking-what-a-writer-sends.md) of a land. |
| `"dry_run": true` landed for real. | Unknown fields were ignored. | Unknown fields and query parameters are refused. |
| Names that Git cannot check out were accepted, and one broke `export git` for good. | There was no check. | They are refused. An export skips those in older history, with a warning. |
| `land -m` landed globally ignored files and a core dump. | Git's global ignore file was not read. | It is read, new files are listed, and very large new files stop the commit. |
| `commit --amend ID` rewrote the newest commit. `checkout main` wrote the whole repository. | The arguments, which Git reads as revisions, were read as paths. | Both are refused with a hint. |
| `git stash` in the same folder moved the working copy's base back. | `.trunkline` had no `.gitignore`. | It has one. |
| A working copy with an older state version could not be opened. | The version had to match exactly. | The state has [tagged fields](../063-working-copy-format.md), and the old version can be read. |

### One client could stop the cluster

| Bug | Cause | Fix |
|---|---|---|
| 8 MB of lands with very deep paths killed every replica, again at each restart. One land of a million files took 4.8 GB. | Index keys held whole paths, and nothing limited a land's rows. | Keys have a fixed size, and [a land's cost is bounded](../058-bounding-what-a-land-costs.md). |
| Unread responses, slow blames, many history queries, requests for missing objects, slow large bodies and unused uploads each exhausted a node. | The limits counted bytes on the wire. | [Every request is charged](../059-admission-control.md) to its caller by its real cost. |
| A `.gitignore` of 14 MB aborted the node cache. | The daemon compiled it into a regular expression. | Only the command reads ignore rules, with `gix-ignore`. |
| A request of 1.8 MB landed 1,000 files of 50 GiB. | Chunk lists were taken on trust. | Chunk lists are checked, and file sizes are limited. |

### Access

| Bug | Cause | Fix |
|---|---|---|
| An admin token that was limited by path and time could create an unlimited token. | The new token was not compared with its creator's. | It gets at most its creator's paths and lifetime, and is revoked with it. |
| Any local user could read data folders, the blob store and backups. | They had the default modes. | Their top folders have mode 0700. |
| The first job's umask and limits governed all later checkouts. | The daemon wrote the files. | [The command writes them](../065-shared-node-cache.md). |
| Another user could prepare a cache folder so that root overwrote its own files. | The folder's owner was not checked. | The folder, and all above it, must belong to the user or to root. |
| Overlays allowed setuid programs and devices. A file's escape sequences reached the terminal. | Mount flags and escaping were missing. | Both were added. |

### Faults that needed an operator, or got the wrong error

| Bug | Cause | Fix |
|---|---|---|
| A replica exited at every start if one file of its state was missing. A stray file stopped a regional cache. | Those errors were not treated as damage. | The replica rebuilds from its peers, and stray files are set aside. |
| An object that the blob store had lost made `checkout` exit 1. | The error `not_found` was passed on. | It is a retryable error. |
| A node cache that was killed inside one of its own mounts hung for good. | The daemon worked in jobs' folders. | The command does that work, and nested mounts are refused. |
| On an idle trunk a damaged replica stayed ready. | The log learnt of damage only when it applied an entry. | The replica proposes an empty entry. |
| `commit` failed if a file vanished during its scan. A retry after Ctrl-C on `checkout` failed. | Both raced with other work. | `commit` looks again, and `checkout` waits for the lock. |
| `pull` in a mount sent no inotify events. | Invalidating the kernel's cache raises none. | [The changes are replayed](../062-inotify-events-in-a-mount.md) as system calls that change nothing. |

### Bugs in those fixes, found before any release

| Bug | Found by | Fix |
|---|---|---|
| A rebase dropped the other side's edits to a file that was renamed. `revert` of a conflicted rename deleted the file. `pull --abort` left a duplicate. | Randomized tests | [Rebasing a stack](../057-rebasing-a-stack.md) |
| A large land's refusal listed conflicts that fitted no single head, in 3 of 40,000 lands. | The benchmark's checker | The list of conflicts now always comes from the log's verdict. |
| A panic in a simulated replica aborted the whole simulation. | A planted bug | A panic hook reports it as a violation. |

## Found by reviewing the fixes of those bugs

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| **`pull --abort` deleted a file that `commit --amend` had added during the pull** | The file equalled its commit, so it did not count as edited | The abort copies every version that exists only in the replayed commits | `what_is_typed_during_a_stopped_pull_…` |
| **`pull --abort` lost an edit from an earlier stop** | Markers that the pull had written counted as no work, although they enclosed the edit | The abort copies those too | The same test |
| **`release` without `--force` deleted a `.git` folder, and globally ignored files** | No scan sees a reserved name or an ignored file | It refuses both | `release_keeps_a_git_repository_…` |
| **`pull` never ended** if a file had to be moved aside inside a folder that had been a file | Because the trunk had deleted that file, every name inside the folder counted as taken | A name counts as taken only if the pull changes a path at or beneath it | `a_file_is_moved_aside_inside_a_folder_that_replaced_a_file`; found by a fresh seed of `any_work_…`, and fixed in 04df258 |
| Landing a large file again no longer repaired a chunk that the blob store had lost | The client skips contents that the replicas believe they have | `land --upload-all` | `landing_a_large_file_again_with_all_its_contents_…` |
| After Ctrl-C on a plain `checkout`, the retry failed | Only waits for the daemon noticed the signal, so the checkout finished and the command then died | The command looks once more after writing | `a_checkout_can_be_run_again_at_once_after_a_late_interrupt` |
| An admin token with paths could land as anyone | It chooses the names of the tokens that it creates | Their lands name it in `landed_by` | `an_admin_token_with_paths_cannot_land_unnoticed_…` |
| A core dump was committed if it was the only change, or lay in a named folder | The size check skipped both cases | In a terminal the commit is refused. A script gets a warning if the file is its only change | `a_lone_very_large_new_file_…`, `naming_a_folder_does_not_name_…` |

## Earlier bugs whose story is in a decision

| Bug | Found by | Story |
|---|---|---|
| An interrupted put destroyed an object that Garage had already stored, so acknowledged contents were lost. | The first run on separate machines | [10](../010-interrupted-puts-in-garage.md) |
| Unused uploads reached the blob store for good, beside a used object or when the replicas overflowed. | Reading | [94](../094-staging-and-garbage.md) |
| The submit of a large draft gave up after 3 s, although the server was still making progress. | Measuring it | [94](../094-staging-and-garbage.md) |
| Garage on SQLite lost acknowledged objects when all its nodes lost power at once. | Reading Garage's source | [50](../050-write-behind-to-garage.md) |
| The log was cut ahead of the state's last fsync. A dead sender held the snapshot slot for 40 s. A wiped replica never found a leader outside its seed list. Removing the leader succeeded but reported a refusal. A replica served trees of a history that had been given up. | The simulation | [9](../009-deterministic-simulation.md) |
| A replica whose data folder was deleted kept acknowledging writes. A damaged log of several files stopped a replica at every start. | Reading, and the fault suite | [8](../008-rollback-guard.md) |
| A replica with a damaged state never rebuilt itself. Lost writes in the storage engine could go unnoticed. | A test that damages files, and reading | [24](../024-replica-state-on-disk.md) |
| A late duplicate of a refused land could have landed. A late duplicate of a revocation could have voided a newer token. A very long conflict reply broke the connection between replicas. | Reading | [23](../023-long-lands-in-the-log.md) |
| A regional cache aborted on a full disk. A version mismatch made a landed change look invalid. A mount refused its own folder after a restart. A killed node cache hung inside its own mount. An overlay served bytes from damaged cache files. | The fault suite | [30](../030-fault-suite.md) |
| One token's watches starved every other client. A lost first packet made a client slow to give up a dead node. Token serials were given out again after `accept-data-loss`. | Review, and new fault tests | [39](../039-gaps-found-in-review.md) |
| A regional cache kept serving lands that the operator had given up. | Reading | [18](../018-regional-cache-ownership.md) |
| One paused Garage node stalled all puts. A silent blob store hung readers for over 30 s. | Tests that pause Garage | [17](../017-blob-store-access.md) |
| A regional cache passed overload on to the leader, because it counted a quick refusal as a quick write. | A run on separate machines | [36](../036-land-rate-under-overload.md) |
| Every answer was sent chunked. curl reported a reset instead of the status 413. | Tests on raw sockets | [3](../003-fair-shares-between-tokens.md) |
| The client retried for too long without a quorum, could loop on a failing feed, and waited too long for a stalled owner. | Reading | [4](../004-detecting-a-silent-node.md) |
| Damaged lengths in five stored formats reserved gigabytes or ended the process. A working copy's state had no checksum. | The fuzzers | [35](../035-fuzzing-the-decoders.md) |
| A log entry of 230 bytes reserved 1.2 GB. | The fuzzers | [5](../005-encodings-between-tiers.md) |
| A copied bootstrap file started a second history under one trunk id. | Reading, then a test | [13](../013-bootstrapping-a-cluster.md) |
| `pull` lost a committed edit. Conflict markers landed after `mv`. `--amend` changed the commit below. A deleted file came back in a mount after `land`. | Review, a randomized test and the fault suite | [33](../033-keeping-local-work.md) |
| After a power cut, `land -m` emptied files on the trunk. A lock died with its mount. An interrupted `release` let `land -m` delete files on the trunk. | Review, and power-cut tests | [34](../034-working-copies-and-power-cuts.md) |
| `pull` merged an unrelated file into one that it had moved aside. A mount kept an empty folder. | Randomized tests | [21](../021-one-workflow-for-all-working-copies.md) |
| A mount dropped a conflict for a file that was renamed and then deleted. | A randomized test | [20](../020-fuse-mount.md) |
| A working copy could land on a base that was lost. An acknowledged land could be lost before its working copy had moved past it. | Reading, then tests | [45](../045-working-copies-after-data-loss.md) |
| Commands failed when they reached the socket of a dying daemon. An interrupted `release` could not be repeated. A request body that was cut off was called invalid. | Tests that kill the daemon | [27](../027-starting-the-node-cache.md) |
| The first overlay never mounted, and no test noticed. | The kernel's log | [29](../029-checkout-methods.md) |
| An overlay served whatever was written into the cache's files. A large checkout ran out of file descriptors. | Review, and a trial by hand | [28](../028-node-cache-segments.md) |
| A folder listing could return the whole folder in one page. | The API's paging test | [22](../022-web-view.md) |
| `resolve --keep-markers` skipped markers that had come with a rename. | A restored test | [43](../043-review-of-changed-tests.md) |

## Found by a line-by-line review

Someone who wrote none of the code read every line of the parts below, and compared it with the style that we aim for.
Each bug below began as a guess from reading. A test then failed, and then the bug was fixed.

### Model, protocol, access, store, Git, backup, web, client, benchmark, command line, scripts

| Bug | Why no test had seen it | Fix |
|---|---|---|
| **A backup on Garage could lose its index**, which would make the backup useless. Objects had been moved to multipart uploads, [because an interrupted put destroys the old version](../010-interrupted-puts-in-garage.md). But the index still used its own plain put, although it is the only thing that is rewritten on purpose | Only an index of 3 KiB or more is at risk, and the tests' backups had only a few segments. A new test that interrupts 320 rewrites failed on its first run | All writes share one function |
| **`cluster replace-replica` set aside the last copy of the data** if the administrator's token had expired. Any node that refused the token counted as ready, even an empty node | Every test had a valid token | Readiness comes from `/healthz`, which takes no token |
| A cache that took the name of a former replica **kept that replica's signing key**. A cache that lost the setting `reads_store` kept the blob store's key | Files were only ever added to a node's folder | Writing a cache's folder removes both keys |
| If `cluster.toml` was deleted, the next `up` issued bootstrap tickets to replicas that had data, and left the tickets there. If a replica then lost its disk, a later `up` would try to bootstrap it, instead of letting it copy from the others | Only a bootstrap used up a ticket | `up` withdraws all tickets once the cluster serves |
| A run that was killed while it issued a certificate left a file that stopped every later `init` | No test kills `init` | The leftover file is removed |
| With every replica down, **no alert paged**. The alert rule compared a metric that no longer existed | The rule's test had no such case | The rule uses `absent(...)` |
| The web view's history of a folder ended wherever files were moved into the folder. It then continued with the folder that they came from | `trunkline log` had the right rule, and the page had been written without it | The page uses the same rule |
| `import git repo/folder` imported all of `repo`, irreversibly | Git treats any folder as the repository around it | The import is refused |
| The paths of a conflict reached the terminal with their control characters | Each command escaped its own output, but shared code printed conflicts for all commands | The paths are escaped where they are printed |

Two of those bugs had the same cause. A rule was implemented in two places, and corrected in only one.

Four things had been written twice, and now exist once: telling a large file's chunks from its chunk list (client and
importer), reading a metric (web view and `cluster status`), an author's short name, and a list of URLs. Only a test
used `Client::expecting`. No dependency is unused.

The benchmark treated a damaged `workload.json` as a missing one, and so would have run with no limit on the node
caches. That is an error now.

**Left as it is.** The benchmark has its own copies of the modes, the path rules and a metrics parser. That is on
purpose, because it must share no mistake with the product. `tools/bench/scripts/machine_cost.py` and
`tools/bench/scripts/job_cost.py` both measure a warm job. The importer and the client each have their own pool of
compressing threads, since the importer reads through `git` processes and the client reads files.

**Wrong guesses.** The reviewer suspected that a large file's chunk would go missing if it equals a small file of the
same land, and so is sent inline instead of being uploaded. But the replica looks for every chunk in both places. The
reviewer also expected Git to list only a folder's own changes when it is run in that folder. It lists all changes.

### Consensus, trunk, cache, server, replica

A second reviewer read these parts. That reviewer also went through the promises clause by clause, to find the test that
attacks each. No bug was found in the log, the rollback guard or the land rule. The bugs lay where a request outlives
its handler, or where a node makes a request with its own token.

| Bug | How it was found | Fix |
|---|---|---|
| **64 stalled watchers that started far back in history shut every other such watcher out of a regional cache**, for as long as they stayed connected. Each held one of the cache's 64 feeds from the replicas | Reading, then a test with an HTTP/2 window of one byte | While all feeds are taken, a watcher keeps its feed for only 250 ms. The watcher's feed is opened again when it next reads |
| **The node cache panicked when it logged to a full disk.** In a release build, a panic ends the process and its mounts. The logger reports a failed write with `eprintln!`, which writes to the same file | No test had filled a node cache's disk. The first that did got "the node cache is stopping" | The logger does not report its own failures |
| A cache whose own token was revoked told callers that **their** token was revoked, as a final error. The code shows that a repeat of a land that had already landed got the same error | Reading | Such a refusal is retryable, and names the cache's token |
| The ids in a request for objects, up to 4 MiB, stopped counting against the token's limit once the answer began. The limits thus let one client that read no answers pin 32 GiB | Reading | A request's body counts until its answer ends |
| A watch's events, and all the working memory of a blame, counted against no caller | Reading | Both count as answers. A replica's feed now loads 64 lands at a time, not a megabyte of them |
| Blame was remembered by trunk number. So a replica that was paused throughout `accept-data-loss` would have served the blame of the lost land | Reading. The test swaps the history under a running server | Blame is remembered by changeset id |
| The file that holds a machine's highest head could be read by the machine's other users | The first test that ran as another user | Mode 0600 |

The cache and the replica each had their own estimate of the memory of a land and of a view. The replica's estimates
left out copy sources and path lengths. Lands and views now each have one `memory_bytes`. Admission left out paths too.
These three fixes have no test. No dependency is unused.

**These promises had no test, and held when they got one:**

- Clock jumps of a month on real replicas, caches and a node cache, under load.
- Damaged objects on Garage.
- No secret in a log at level `trace`.
- The real peer port against a cache's certificate.
- A revocation through the loss of every disk.
- Tokens checked with no replica to ask.
- The size limit of each route.
- A stalled TLS handshake.

[promises.md](../../docs/design/promises.md#which-fault-is-tried-on-which-role) now shows which faults are still not tried
on which role.

**Left as it is.** The rule that shares capacity between tokens exists twice, in the server's `budget` and in the
replica's `admission`. The replica's copy is configurable, counts decoded bytes, and runs in the simulation, which has
no server. The gap in checking tokens around `accept-data-loss` is described in
[security.md](../../docs/design/security.md#what-is-not-defended). Both gaps were
[closed later](../039-gaps-found-in-review.md).

**Wrong guesses.** The reviewer suspected that stalled feeds would use up the flow-control window of a cache's one
connection to a replica, and so stop its lands. But 64 streams of 8 MiB take only half of that window. The reviewer also
suspected that a node whose clock is a month behind would refuse new certificates. But certificates are backdated by a
year.

### Checkouts, the node cache, its daemon, working copies, mounts

A third reviewer read these parts, and then used all three kinds of working copy as root and as `nobody`. The random tests had already covered what happens between a working copy and the trunk. The remaining bugs involved other users,
other mounts, other working copies, and ignore rules that are on an unreachable server. The tests are in
`working_copy/neighbours.rs` and `history.rs`.

| Bug | Why no test had seen it | Fix |
|---|---|---|
| **While the cluster was unreachable, `revert --all` deleted ignored files and `commit` committed them**, for example a `.env`. A sparse checkout fetches the `.gitignore` files above its paths when it first needs them. It treated a failed fetch as "no rules" | That is the safe assumption for `status` and `release`, for which the code was written | A new file is then committed or reverted only if it is named, and `status` warns |
| In a mount, the same missing rules made `status`, `diff` and `commit` fail outright | Found by hand. The test without a cluster had no `.gitignore` | The same rule |
| **Commands obeyed another user's `.trunkline` in a parent folder, such as `/tmp`.** If its `tmp` was a symlink, root's `commit` emptied a folder of that user's choice | Symlinks were distrusted among the working files, but not in the state | The state must belong to the caller or to root, much as in Git |
| **`release` of a plain checkout emptied whatever was mounted inside it**, such as a shared build cache | `remove_dir_all` follows no symlink, but it does enter mounts | The release is refused. An overlay's release does not read the mount table, so its cost is unchanged |
| **A working copy inside another counted as new files of the outer one.** They could be landed, or deleted by `revert --all` | Only the name `.trunkline` was skipped | The inner working copy is left alone, and `status` names it |
| **In a deleted folder, `revert --all` could act on another working copy**, the one that a stale `PWD` named | Tests run in shells, which keep `PWD` correct | Our first fix asked the kernel where the folder had been. In a replaced mount it still trusted `PWD`, if the end of `PWD` matched the kernel's answer. One test then reverted another mount's edit in that way. Another test reverted an edit in a new checkout that had the old checkout's name. Trusting `..` failed too: in a released checkout inside another, it reverted the outer one. Now the command is refused, with a retryable error if it is in a stopped mount. That refusal revealed that `pull` deleted and recreated a folder whose files were all replaced, even under a shell that was in the folder. `pull` no longer does that |
| Without root, `chmod -R a-w` failed in a mount. A file's local copy could not be put in its read-only folder | Root ignores modes | The folder is made writable for that moment |
| A checkout was open to all users although its creator's umask was 077. The daemon made the checkout, with its own umask | Every test had the same umask | The command restricts the mode of a new checkout's root |
| Writing to a landed file through a memory map copied the file once for each write request. 128 MiB were written for a file of 16 MiB | The result was right. The kernel serialises `write`, but not write-back | The requests run one at a time, and the first makes the copy |
| When several commands mounted or resumed one folder at once, most failed | One lock covered resuming mounts, but not creating them | Each folder has a lock |
| `diff` took 4.5 s for 20,000 rewritten lines (debug build, busy machine), since `diffy` has no shortcuts and is quadratic | Tests had short files | `diff` uses `imara-diff`, as blame already does. A merge still needs `diffy`, so beyond 100,000 changed lines the user chooses a side |
| `git apply` or `patch` refused the diff of a name with a newline, tab or space, or of a symlink that became a file. A name could also be mistaken for lines of the diff | The test had plain names | Names are quoted as Git quotes them. A change of file type is printed as a deletion and an addition |

The walk up a path's parents had been written eight times, and now exists once. `sparse.rs` did two jobs. No dependency
is unused.

**Left as it is.** We wrote the EROFS writer by hand, because its inodes must point into other devices. We did not
search for a crate again. The command's printer of diff hunks is also written by hand, since `imara-diff` prints only
UTF-8. Two small faults are in the known issues (`b393457:reports/known-issues.md`).

**Wrong guesses.** The reviewer expected an empty `TRUNKLINE_TOKEN` to cut a command off from the cluster. With a
configuration file it does not, so the first try by hand deleted nothing. The reviewer also suspected that resuming an
overlay twice at once would stack two mounts. The commands that lost the race only failed.

### The speed work that came last

The review covered all product code that changed after commit 6f3e804, and then the code from the 90 minutes before that
commit. The reviewer read the diffs, and whole files where the diffs were not enough.

| What was wrong | Why no test saw it | Now |
|---|---|---|
| **After a power cut, an edit in a `volatile` overlay could undo somebody's land.** If the disk kept a pull's state but lost the names of its files, the lower layer showed the old versions. Recovery, like `status`, looked only where the upper folder had something. So the old versions counted as unchanged | The test's ext4 has a journal, which keeps renames in order. It lost bytes, but no name. The new test removes the names itself | Recovery reads every file. It rewrites the files that differ at paths where the upper folder has nothing |
| **If a folder store was moved away while the cluster ran, the folder was created again.** In a trial by hand, a land's content went into the new folder, and the replicas dropped it. With the old folder back, `verify` reported the content as missing | A test required that behaviour, for a folder that had been deleted | Write-behind and uploads fail until the folder is back |

**Left as it is**, and listed in the known issues (`b393457:reports/known-issues.md`):

- `pull` now stages all its files before it renames the first, and so needs more disk space. We know this from reading
  the code.

A node that started before the volume of its folder store was mounted still created the folder again. Since commit
8de1cb0, a replica refuses to start in that case.

The leader announces a flood by logging write-behind's progress mark for batch 0. A new trunk whose first batch is large
can log that same mark for real. Followers then postpone deriving for a second, which does no harm.

**Wrong guesses.** The reviewer had three suspicions that proved false:

- That a mount of trunk 0 could not replay the feed from its base. The client starts at trunk 1.
- That files written by the node cache's own threads would miss the caller's umask. Only the root folder's mode is
  restricted.
- That a land's check of its base could mark as damaged a state that a snapshot had just replaced. That case is a plain
  error.

No crate imports upward, and no dependency is unused.

**Trials during the review.** Each ran once, and nothing went wrong:

- Five pulls of up to 1,500 random changes, in plain, overlay and volatile checkouts. Each result was compared with the
  files of the working copy that landed the changes.
- A volatile overlay whose whole upper folder was removed, except for the state. Recovery repaired 2,439 files.
- Three groups of 24 simultaneous cold jobs on tmpfs, through a cache of 8 MB.

**One failure has no known cause.** `commits_and_pulls_survive_with_their_files` failed once on a busy machine, and its
output was cut off. The test's script exited, so no files were compared. The script also exits if anybody syncs the
machine between the write of its canary file and the power cut. That this happened is only a guess. 52 further runs
passed, and the test is unchanged.

**A trial as a new user**, at commit 23fb970. We used a fresh clone, an account without root and with an empty home, and
only Rust and the system's C tools. `scripts/start`, the README's example and every step of the tutorial worked as
written, including a mount. The build took 17 minutes of CPU. That was 84 s on 16 idle cores, and ten minutes on busy
ones. The README now says that the build is slow. We did not run `scripts/test` from that account.

### The testers themselves

A reviewer read `tools/faults`, `tools/simulation` and `fuzz/` in full, looking above all for checks that cannot fail.
No limit, timing, workload or seed changed.

| What could not fail | Now |
|---|---|
| A stack that landed despite a conflict went unnoticed if its `land` was killed before it answered. Only answers were checked against the base | Every commit on the trunk is checked, and a planted case shows it |
| An I/O error from a plain or overlay checkout was excused, like a mount's. Yet the clients that hold checkouts exist to show that a checkout needs no node cache | Only a mount may give an I/O error |
| A panic went unnoticed if it came during the audit, or in a log that is not UTF-8. The reason why the last recovery failed was dropped too | Both are violations, and the reason is in the record |
| The checks "no election" and "few reads of the store" in `overload` would have passed if their metrics had been renamed, because a missing metric sums to 0 | Each metric must have counted something |
| A simulated cluster passed even if it refused every read, or gave a final error for the head | The seeds require reads, and such an error is a violation |
| A simulated kill undid what destructors wrote, but not what they synced | It undoes both |
| The fuzzer `log_files` accepted any error while reading, and also too few entries. It and `state_files` passed even if their undamaged sample was unreadable | The error must be the kind that starts a repair, and the whole sample must be readable |
| Long runs of the simulation had assertions, but no overflow checks | They have both |

The fault suite's third run and the simulation's 300 seeds passed with all those checks. `overload` was not run again,
but its report shows that both metrics count.

**The fuzzers had stopped building again**, six minutes after they were fixed. Another change had removed one of their
hooks, and a missing hook fails no test. CI now checks that the fuzzers compile. That check took 42 s after `clippy`, on
a busy machine.

**Closed later.** The suite's clients that hold checkouts ran no command after the cluster had healed, and nothing searched node caches' logs for
panics. [Both are now checked](fault-suite-could-not-see-three-failures.md).

## Found by the first review

Someone who had written none of the code read the replica, the caches, the client and the node cache, looking for ways
to lose data or give a wrong answer. That reviewer then attacked a running cluster from outside. No lost land and no
wrong byte turned up. Four lesser bugs did.

### A replica with a damaged table could never start again

**How it was found.** A throwaway script stopped a node and damaged files under its `data_dir` at random. It flipped
bytes, wrote noise, or truncated, emptied or deleted files. It then started the node, and read 40 files back through it.
In 6 of 395 rounds, the replica exited with `Invalid argument` instead of rebuilding itself. The existing test corrupted
every file at once, so some other damage was always noticed first.

**Why.** The storage engine reads a table or a version file from its end. If the file is empty, or the offset in its
trailer is corrupt, the seek fails with `EINVAL`. We had treated that error as a disk fault that may pass. It now counts
as damage. The test is `recovery::a_replica_whose_tables_were_emptied_repairs_itself`.

The older test then failed once by itself. A corrupt length in the engine's journal tripped a `debug_assert` that comes
before the checksum is checked, and the replica panicked at start. Release builds lack that assertion, and go on to the
checksum. Debug builds now leave it out too. The test is unchanged.

### A mount outlived its token

**How it was found.** We found it by reading the code. A checkout asks the cluster for its manifest, and a revoked token
is refused at that point. But a mount asks the cluster only on a cache miss. In a trial by hand, a mount still served
files that it had never opened, 5.5 s after `token revoke`. Other working copies had brought those files into the node
cache.

**Options.** Checking the token before each read would cost a round trip for each file. Checking it on the first read
after a pause would make that read wait for a timeout whenever the cluster is unreachable. So each mount checks every
2 s in the background, and acts only on a refusal. We did not measure the cost. It is one small request, which a cache
answers from memory.

This check enforces policy, and does not provide secrecy. The owner of a cache folder can read its segments anyway.

### One land could end every later export

**How it was found.** We found it by reading the code. `export git` stops at a submodule link that does not hold a
commit id, and nothing checked such a link before it entered the log. The JSON API cannot send such a link, but the
client library can, and history is never rewritten. The replica now checks a submodule link's bytes, as it does a
symlink's.

### Emptying the cache folder left two daemons in it

**How it was found.** Between checkouts, a script deleted every file in a cache folder, but not the folders. All
checkouts were right. But each round left behind a daemon that nobody could reach or stop, and that used the same
segments as the new daemon. A daemon watched only whether its folder still existed. It now watches its socket, which
covers both cases.

### Known, and left

- A writer with its own client can land a large file whose chunks are cut at other places than ours. Every reader gets
  the right bytes, but `status` would compute a different id and call the file modified. Refusing such a file would mean
  reading every chunk at each land. We found this by reading the code, and did not reproduce it.
- A replica whose data folder is deleted while it runs goes on with its open files. From then on it has in effect an
  empty disk, and nothing reports that.

## Found while measuring large lands

### A land failed if an earlier upload expired just before it

**How it was found.** We found it by reading the code. A client does not send a content that the replicas hold from an earlier upload, and that upload could expire before the land arrived.
`land` then failed as `invalid`. It now uploads once more. The test is `a_land_whose_upload_has_expired_uploads_once_more`, which uses a trunk in memory.

## Found while reviewing the path of a checkout

### Other jobs could change a job's checkout method

**How it was found.** We found it by reading the code. If other checkouts held the quota of overlays or of disk space, a shared node cache gave the job plain files, and logged nothing.
The job now waits for the quota. The test is `a_quota_that_other_checkouts_hold_does_not_change_the_method`.

### One job's stalled fetches held up every other job's fetches

**How it was found.** The review of the shared node cache had listed it. All fetches waited in one queue for the same 256 MiB.
The test is `a_caller_whose_fetches_stall_does_not_hold_up_the_fetches_of_another` ([journal](../081-fair-fetches-and-a-fixed-method.md)).

### An object that exists nowhere cost 13 reads of the blob store

**How it was found.** The attack `missing-objects` failed in `scripts/faults`, with 213,319 reads where 131,072 are allowed. A regional cache asked all three replicas for a full search.
Each replica searched the blob store twice, and staging had doubled the reads of each search. Once one replica has searched in vain, the cache now asks the others only for what they hold themselves.
A search still reads one key for each open week of staging.
