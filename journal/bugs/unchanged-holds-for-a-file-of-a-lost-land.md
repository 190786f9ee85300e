# After an accepted loss, `unchanged` held for a file that only a lost land had changed

Tier 2. It has no case.

**How it showed.** A script read a file at a land that was then lost. Its JSON land named that number as its base, and asserted that the file was unchanged. It was accepted, although the trunk had the file's older text.

**Cause.** The check of [a base without its id](log-json-land-on-a-lost-base-overwrites.md) looked only at the paths that the surviving history had touched.

**Fix.** Nobody knows which paths the lost lands touched. So a land on such a base is refused if it asserts any path.

**Test.** `a_file_that_only_a_lost_land_has_changed_does_not_pass_as_unchanged` in `crates/cli/tests/e2e/review/lost_data.rs`, which failed against a binary without the fix.

**Attempt to break it.** An independent review read the check and ran its test, and found no way around it.

**Cost.** After a loss, a token from before the loss needs `base_id` for every land with `unchanged`.
