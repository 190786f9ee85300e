# An import deleted files after a tree that repeated a name

Tier 2. It has no case.

**How it showed.** One commit's tree listed a file and a folder twice, as some old programs did, and the next commit repaired the tree. The import warned only of new ids, and exited 0. The trunk then lacked the file and the whole folder, although Git had both. A tree with unsorted names stopped the import for good.

**Cause.** `git diff-tree` walks two trees side by side and relies on their order. It reported the loss of the second copy as a deletion.

**Fix.** The import checks the order of every changed tree, on both sides. If one is out of order, it compares the whole lists of files of the commit and its parent. Equal copies of a path count as one file. Different copies are an invalid file, which stops the import or is skipped on request. An import that has already lost a file is not repaired. If a name holds a slash, Git itself may still fail, which stops the import.

**Test.** `trees_with_repeated_or_unsorted_names_lose_no_file` in `crates/cli/tests/e2e/git.rs`. Without the fix, it found an empty trunk.

**Attempt to break it.** An independent review ran 37 random histories with repeated and unsorted names, each imported in two runs, and compared the paths with Git's. No import that succeeded had lost a file. A tree that uses one name for both a file and a folder stopped the import even with `--skip-invalid-files`, which [has been fixed since](git-import-stops-at-a-file-with-a-folders-name.md). A real history of 904 commits kept its Git ids, also when the program of 978f3a5 began the import.

**Cost.** A resumed import reads the old version of each changed tree too. So does any import after its first unusual tree. The time for that has not been measured.
