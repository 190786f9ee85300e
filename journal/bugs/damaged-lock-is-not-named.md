# The error about a damaged lock named no file

Tier 3. If the node cache's lock file had been replaced by a folder or a link, a checkout failed with only the system's error, such as "Is a directory".

**Cause and fix.** The error of `open` was passed on as it was. It now names the lock, and says what to do.

**Test.** `a_lock_that_is_no_file_is_named` in `crates/cli/tests/e2e/node_cache.rs`.
