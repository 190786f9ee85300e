# The advice to revert both paths of a rename deleted new files at the old name

Tier 1. Cases: `wc-advice-for-a-renamed-conflict-deletes-new-files-at-the-old-name`.

**How it showed.** A user renamed `old` to `new`, edited it, and wrote `old/part`, without committing. The trunk changed `old`, and a pull reported a conflict at `new`. Its hint said to name both paths. `revert old new` deleted `old/part` and kept no copy. With a new file named `old`, the conflict is at `old`, and naming both paths also discards the renamed file. No release has this bug.

**Cause.** `revert PATH` discards everything new at or beneath `PATH`, as it is meant to. [The first correction of the hint](wc-revert-of-a-renamed-conflict-deletes-the-trunks-file.md) named a path that has no conflict, and did not allow for other work there. [Another piece of advice](wc-pull-advises-a-revert-that-deletes-a-new-folder.md) had the same fault.

**Fix.** The hint says to revert the old name only if nothing is there.

**Test.** `the_advice_for_a_conflict_in_an_uncommitted_rename_keeps_new_files_at_the_old_name` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs` follows the hint. It failed without the fix, at its check of the wording. It replaces the case, which looked for the earlier wording.

**Attempt to break it.** We followed the hint word for word with the real program, in ten variants in a plain checkout. None lost work beyond the edits at the conflicted path, which the hint of ad0f2c6e discards too.

- With nothing at the old name, or after a renamed folder, the trunk's file came back. An edit to the folder's other file stayed.
- A new file, an ignored file, a symbolic link or a dangling link at the old name became the conflict itself. `revert` replaced it with the trunk's file, and the renamed file stayed.
- A file or a link in place of the old name's folder was moved to a `~local` name and reported as a conflict. The trunk's file came back.
- A new folder at the old name was kept, even if it held only an ignored file. But [the trunk's file stayed deleted](wc-advice-for-a-renamed-conflict-stops-short-at-a-new-folder.md).

Both tests named `the_advice_for_a_conflict_in…` passed 20 runs of 20. We did not try a mount, an overlay, or kills.

**Cost.** The hint is longer.
