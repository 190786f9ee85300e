# Cleaning up a killed checkout took a user's file for one that was half written

Tier 2. Cases: none.

**How it showed.** An independent review put a file of 8,192 bytes at a listed path of a killed checkout. The next `checkout` and `release` deleted
it. A database file typically has such a size.

**Cause.** A shorter file whose size was a multiple of 4,096 bytes counted as the remains of a killed write.

**Fix.** A file of over 4,096 bytes is written under a temporary name, and renamed when it is whole. The cleaning removes those temporary files, and a
file at a listed path only if it has the listed content or is empty.

**Test.** `cleaning_up_after_a_killed_checkout_removes_only_what_it_wrote` in `crates/cli/tests/e2e/working_copy/releasing.rs`. It failed without the
fix. `a_file_that_a_killed_checkout_has_half_written_is_removed` shows that the checkout's own remains still go.

**Attempt to break it.** An independent review killed checkouts as they renamed a temporary file, and `release` then removed the folder. It also
checked the changed test, which is stricter: the file that was cut to 8,192 bytes must now stay.

**Cost.** A plain checkout makes one more call for each file of over 4,096 bytes.
