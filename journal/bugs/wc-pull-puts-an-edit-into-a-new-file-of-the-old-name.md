# A replay took another file of the same name for the edited one

Tier 1. Cases: `wc-pull-puts-an-edit-into-a-new-file-of-the-old-name`, `wc-pick-puts-a-fix-into-another-file-of-the-same-name`, `wc-pull-skips-a-rename-when-a-neighbour-has-moved`, `wc-pull-drops-a-renamed-file-whose-new-name-is-taken`.

**Found by** a test of the faults that users of other systems have reported, and an independent test of working copies.

**How it showed.** `pull` or `pick` exited 0. An edit was in a newer or an older file of the same name, or a renamed file had given way to the trunk's file of its new name.

**Cause.** The commands followed only the names that were missing on the other side. A shortcut also reused the land that had moved a neighbour, and so skipped an earlier rename.

**Fix.** `pull`, `unshelve`, `pick`, `backout` and the restacking of drafts follow every file that differs, each through its own history. An edit that cannot follow its file conflicts with the file in its place. `undo` of a pull makes that conflict too. See [the decision](../281-the-identity-of-a-file.md).

**Cost.** One more request for each file that both sides have changed, and for each edited file of a moved folder. The time was not measured.

**Test.** `no_edit_reaches_another_file_without_a_conflict`, which is seeded, and the four tests after it in `crates/client/working-copy/tests/working_copy/identity.rs`.
