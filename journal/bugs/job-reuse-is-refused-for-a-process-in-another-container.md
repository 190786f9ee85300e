# A reuse was refused for a process in another container

Tier 3. An independent test of working copies found it.

**How it showed.** That process had its own folder under the same path.

**Cause.** Only the text of its argument was compared.

**Fix.** Arguments do not count if the path leads elsewhere beneath the root of that process.

**Cost.** None.

**Test.** `reuse_ignores_a_process_to_which_the_path_means_another_folder` in `crates/cli/tests/e2e/working_copy/reusing.rs`.
