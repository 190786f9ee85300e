# Undoing a checkout deleted files that the user had saved in its folder

Tier 1. Cases: `job-killed-checkout-makes-the-next-delete-files`, `job-interrupted-checkout-deletes-a-file-saved-meanwhile`.

**How it showed.** The user saved a file in the folder of a checkout that was waiting or had been killed. Ctrl-C, the next `checkout` and `release`
without `--force` all deleted it.

**Cause.** All three emptied the folder, because it had been empty when the checkout began.

**Fix.** A plain checkout writes its listing into `.trunkline/unfinished` before its first file. The undoing removes only listed files that have their
listed content, or that end early at a multiple of 4,096 bytes, as a killed write does. It enters no folder that is not listed. `checkout` and
`release` name what is left and fail. A mount that cannot start likewise removes only its state folder.

**Test.** `cleaning_up_after_a_killed_checkout_removes_only_what_it_wrote` in `crates/cli/tests/e2e/working_copy/releasing.rs`, and
`a_checkout_outlives_its_daemon_and_is_undone_if_it_is_interrupted` in `crates/cli/tests/e2e/node_cache.rs`. They failed without the fix.

**Attempt to break it.** An independent review found that a user's file was still deleted if its size was a multiple of 4,096 bytes. [That is
fixed](job-users-file-passes-for-half-written.md), and a shorter file is now removed only if it is empty.

**Cost.** A plain checkout writes about 100 more bytes for each file, and undoing one reads its files. A checkout that a0f6f1e left half written has
no listing, and needs `release --force`.
