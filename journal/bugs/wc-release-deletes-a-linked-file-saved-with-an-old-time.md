# `release` deleted a file with two names that was saved with an old mtime

Tier 2. Cases: none.

**How it showed.** A file had two names in a working copy. An independent review overwrote it with `cp -p` after the check of `release`, which then
deleted both names and exited 0.

**Cause.** [An earlier fix](wc-release-fails-on-hard-links.md) removes a name of a file with an old mtime, because the file has another name. It
then recorded the file as checked, so the last name went too.

**Fix.** A file is recorded as checked only if its ctime is older than the check. Any other file keeps its last name.

**Test.** `a_release_keeps_the_last_name_of_a_file_that_is_saved_with_an_old_mtime` in `crates/cli/tests/e2e/working_copy/releasing.rs`. It failed with the fix taken out.
not run without the fix. A script that made the same save between a killed release and the next one lost the file.

**Attempt to break it.** An independent review read the change, and found no fault. It ran no attack.

**Cost.** `release` can need `--force` if a file with several names in the working copy loses its last name elsewhere after the check.
