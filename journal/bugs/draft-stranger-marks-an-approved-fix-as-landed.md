# A draft counted as landed when other files landed under its id

Tier 1. Cases: `draft-stranger-marks-an-approved-fix-as-landed`, `draft-review-shows-other-files-than-landed`.

**How it showed.** A stranger saved an approved fix again, and landed an empty change under its id. The trunk kept the hole, while the review said that the fix had landed. An author who amended a commit and ran `land` caused the same.

**Cause.** The log let any author land other files under a draft's id, and one save makes anybody an author.

**Fix.** From feature level 3, the log accepts only the newest version's files under a draft's id. Below that level the replica makes the same refusal. `land` first saves a commit that differs from its draft.

**Test.** `nobody_ends_a_draft_by_landing_other_files_under_its_id` in `crates/cli/tests/e2e/review/hostile.rs`, and `land_saves_an_amended_commit_first_so_that_the_review_shows_what_landed` in `crates/cli/tests/e2e/review/drafts.rs`. They failed without the fix. `an_author_lands_other_files_under_a_drafts_id_only_before_the_strict_rules` in `crates/server/state/tests/rule/drafts.rs` covers the log.

**Attempt to break it.** An independent review landed a draft's own files directly, and found that [its parents then counted as landed](draft-submit-says-landed-without-the-drafts-beneath.md). The test of the log failed without the fix.

**Cost.** It changes what the log decides. An older client must run `draft save` before it lands an amended commit. `land` reads the draft of each commit that was saved as one.
