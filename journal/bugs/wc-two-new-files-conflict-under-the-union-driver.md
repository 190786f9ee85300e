# Two new files conflicted under the union driver

Tier 3. An independent test of working copies found it.

**How it showed.** `pull` did not join two new files under `merge=union`.

**Cause.** [The guard for ignored secrets](wc-empty-placeholder-makes-an-ignored-secret-land.md) applied to every file.

**Fix.** Only an ignored name overrides the driver.

**Cost.** None.

**Test.** `two_new_files_are_joined_under_the_union_driver` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
