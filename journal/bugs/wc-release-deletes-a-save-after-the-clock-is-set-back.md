# `release` deleted files that its check had never seen, because their times were old

Tier 2. Cases: `wc-release-deletes-a-save-after-the-clock-is-set-back`.

**How it showed.** The clock was set back after the check, and `release` deleted a file that was saved afterwards. It also emptied a folder that another unfinished release had marked, if that folder was moved in.

**Cause.** The removal took every file with a ctime before the start of the check for one that the check had seen.

**Fix.** Before its check, `release` durably lists the path and the mtime of every file, including the ignored ones. The removal takes a file only if it is on that list and has an old ctime. The list is compared for equality, so the order of times no longer decides alone.

**Test.** `a_release_keeps_what_is_saved_after_the_clock_has_been_set_back` and `a_release_keeps_a_folder_that_another_release_has_entered_and_that_is_moved_in` in `crates/cli/tests/e2e/working_copy/releasing.rs`. They failed with the binary of 978f3a5.

**Attempt to break it.** Ran `release` in all three kinds of working copy after 23 kinds of harmless change, such as moved and restored files, old times, links, a bypass and odd names. It kept nothing needlessly. On a full disk it wrote no list and went by the times alone, [which is fixed too](wc-release-on-a-full-disk-goes-by-times-alone.md).

**Cost.** A release without `--force` makes one more `stat` for each file and two syncs, and writes about 9 bytes for each file. A removal that an older version or `--force` began has no list, and goes by the times alone.
