# `submit` without a name said "Landed" for files that had not landed

Tier 1. It has no case.

**How it showed.** This was found while fixing `draft-submit-says-landed-for-a-version-that-did-not-land`. A commit was amended after its draft had landed, or a stranger had landed other files under its id. `submit` in the working copy exited 0 and printed the land's number.

**Cause.** Once the draft had landed, the command skipped every check of the working copy, and named the draft's newest version.

**Fix.** The command refuses a commit that has changed since its save. Otherwise it names the version that this working copy saved, and the server compares that with what landed.

**Test.** `submit_without_a_name_reports_a_land_only_of_the_working_copys_own_commit` in `crates/cli/tests/e2e/review/names.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix. It found that [the server did not compare the drafts beneath](draft-submit-says-landed-without-the-drafts-beneath.md).

**Cost.** None.
