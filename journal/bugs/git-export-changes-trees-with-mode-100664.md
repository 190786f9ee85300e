# `export git` changed the id of a tree with the mode `100664`, and the import had not said so

Tier 3. Cases: `git-export-changes-trees-with-mode-100664`.

**How it showed.** An imported tree had Git's obsolete mode `100664`. The export gave the same file under another tree id. The import had spoken only of commit ids.

**Cause.** The import looked at a tree's spelling only to name the first commit that gets a new id. It said nothing about trees with `--prefix`, or after an earlier commit had lost its id for another reason.

**Fix.** The import has a warning of its own for the first such tree, which names the export. The id itself cannot be kept, because `git fast-import` refuses that mode. No file changes, because Git reads `100664` as `100644`.

**Test.** `an_import_into_a_folder_warns_of_a_tree_that_an_export_spells_otherwise` in `crates/cli/tests/e2e/git.rs`. It failed against the program of 978f3a5.

**Attempt to break it.** An independent review read the fix and ran its test. It judged that a warning is the right fix. P61 promises the same files and modes, and no tree ids. The review ran `git ls-tree`, which shows the mode `100644` for the original tree too. So only the user's expectation of equal ids was wrong.

**Cost.** The import goes on reading the changed trees after a commit has lost its id for another reason.
