# The last copy of a lost land was not kept

Tier 1. Cases: `use-reattach-drops-a-lost-land-from-an-edited-file`, `use-release-deletes-the-last-copy-of-a-lost-land`.

**Found by** an independent test of a week's ordinary work.

**How it showed.** After a restore, `pull --reattach` took a lost land's lines out of a file with later edits, and kept no copy. `release` deleted the copies that it did keep.

**Cause.** The pull copied only the files without local work. The list of displaced folders that stop a release lacked `lost-base`.

**Fix.** The pull also copies each file with local work that its replay changes, in a mount too. `lost-base` stops a release, and `status` names it.

**Cost.** After such a pull, the user must remove that folder before a release without `--force`.

**Test.** `a_lost_land_in_a_file_with_later_edits_is_kept_and_stops_a_release` in `crates/cli/tests/e2e/working_copy/lost_lands.rs`.
