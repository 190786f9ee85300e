# A pulled rule hid a renamed file, and only its deletion landed

**How it showed.** Seed 30022 of the search for lost work renamed a file without committing. A pull merged a colleague's edit into the new name, and brought a `.gitignore` that matches it.
`land` printed a warning, and removed the file from the trunk.

**Why.** The new name counted as a new file, which a rule may hide. In addition, `unshelve` did not look at rules that had been pulled since `shelve`, so it gave no warning for any hidden file.

**The fix.** A command that changes rules first tracks the new names of uncommitted renames, and `unshelve` always counts as such a command. It now also follows an uncommitted rename, as `pull` does.
The test is `a_pulled_rule_hides_new_files_with_a_warning_and_never_a_renamed_one`.
