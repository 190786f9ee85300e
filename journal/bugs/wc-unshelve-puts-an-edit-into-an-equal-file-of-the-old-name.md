# An edit went into an exact copy that had taken the name of a renamed file

**Who found it.** An independent test of working copies.

**How it showed.** `unshelve` and `undo` changed the wrong file without a conflict. The cases `wc-backout-changes-an-equal-file-of-the-old-name` and `wc-pick-puts-a-fix-into-an-equal-file-of-the-same-name` showed the same.

**Cause.** Each command asked for the history only if the contents differed.

**Fix.** These commands, `pull` and `draft take` ask `Lineage::departures` about equal files too. An offline `undo` makes a conflict if the pull has brought or removed an equal file.

**Cost.** One history request for each edited file in a folder that a land has touched.

**Test.** The tests with "an_equal" in their names in `crates/client/working-copy/tests/working_copy/identity.rs`.
