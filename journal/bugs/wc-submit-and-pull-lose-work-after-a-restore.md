# A commit counted as saved although the cluster had lost its draft's version

Tier 1. Cases: `wc-submit-and-pull-lose-work-after-a-restore`, `wc-draft-take-deletes-commits-after-a-restore`, `mix-submit-and-pull-lose-work-after-accepted-data-loss`.

**How it showed.** A restore or `accept-data-loss` lost a version. `status` still called the commit saved. `submit` landed an older version and `pull` then deleted the newer work, or `draft take` deleted the commit.

**Cause.** The working copy remembered only the version's number. It took any newest version with a number up to its own for its own, and it kept the record when the draft did not exist.

**Fix.** The state keeps the number and the digest of each version that the working copy has saved or taken. Whenever a command reads a draft, it forgets the versions that the draft does not have with that digest. `submit`, `draft save`, `draft take`, `pull` and `pull --reattach` all do so before they act. An older version of our own that has survived may be replaced without `--force`.

**Test.** `a_version_that_a_restore_has_lost_does_not_count_as_saved` and `a_take_keeps_a_commit_whose_draft_a_restore_has_lost` in `crates/cli/tests/e2e/working_copy/landed.rs`, and `a_lost_version_of_a_draft_is_not_taken_for_the_one_that_lands` in `crates/cli/tests/e2e/working_copy/lost_lands.rs`. They failed without the fix.

**Attempt to break it.** An independent review read the fix, ran `submit` and `pull` on drafts that a0f6f1e had saved, and added tests of such records to `state/drafts.rs`. `status` does not ask the cluster, so after `accept-data-loss` it says "saved" until one of the commands above has run. Nothing acts on that answer.

**Cost.** The state has two new optional fields, so a binary at a0f6f1e refuses a working copy while its stack holds a draft that the new binary has saved or read. A commit that a0f6f1e saved and then replayed onto changed files counts as changed until it is saved once more. `draft take` reads the draft of each local commit.
