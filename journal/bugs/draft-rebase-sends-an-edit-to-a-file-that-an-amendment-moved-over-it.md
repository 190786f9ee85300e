# A rebase sent an edit to a file that an amendment had moved over its own

Tier 1. An independent test of the fixes of renames found it.

**How it showed.** A lower draft deleted a file, and was amended to move it over another. The upper draft's edit of that other file merged into the moved one.

**Cause.** The step between the two lower versions left out the file that both delete, so nothing compared it.

**Fix.** Such a file counts as deleted by that step.

**Test.** `the_server_notices_that_an_amendment_moves_a_deleted_file_over_another` in `crates/cli/tests/e2e/working_copy/restacking.rs`.
