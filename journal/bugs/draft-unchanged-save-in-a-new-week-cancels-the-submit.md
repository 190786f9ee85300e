# Saving an unchanged draft in a new week cancelled its submit

Tier 3. Cases: `draft-unchanged-save-in-a-new-week-cancels-the-submit`.

**How it showed.** In a new week, a save that changed only the upper draft of a stack also made a new version of the lower one, which lost its passed check and its waiting submit. A save that was repeated just as the week ended made a second version.

**Cause.** A version's week never changed, so a new version was the only way for a draft to live longer.

**Fix.** From feature level 4, a save or a rebase that changes nothing stages the contents again, and then proposes a command that only raises the version's week. The command makes the event `renewed`, for which a backup copies the contents into the later week. Calls encode that event as a save with one more field, so older clients and caches can still read the draft.

**Test.** `a_version_that_is_saved_again_each_week_keeps_its_review_and_its_contents_even_in_a_backup` in `crates/cli/tests/e2e/review/waiting.rs`. It failed with the binary from before the fix.

**Attempt to break it.** An independent review ran backups and restores with the programs of commits a0f6f1e and 978f3a5, and [lost a draft in the second restore](draft-renewal-breaks-backups-of-older-programs.md). It found that [a renewal left no receipt for its request](draft-late-copy-of-an-unchanged-save-replaces-the-next-version.md). It added renewals to the simulation's reviews, which collect garbage and compare the replicas under faults. It read the expiry of parents, children and mounts, which all use the raised week.

**Cost.** The log has a new command, and the feed a new kind of event. Older programs cannot use [a backup that holds a renewal](draft-renewal-breaks-backups-of-older-programs.md).
