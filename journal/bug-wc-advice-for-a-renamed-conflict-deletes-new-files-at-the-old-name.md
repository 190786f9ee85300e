# The advice to revert both paths of a rename deleted new files at the old name (open)

Tier 1. Cases: `wc-advice-for-a-renamed-conflict-deletes-new-files-at-the-old-name`.

**How it showed.** A user renamed `old` to `new`, edited it, and wrote `old/part`, without committing. The trunk changed `old`, and a pull reported a conflict at `new`. Its hint said to name both paths. `revert old new` deleted `old/part` and kept no copy. With a new file named `old`, the conflict is at `old`, and naming both paths also discards the renamed file. No release has this bug.

**Cause.** `revert PATH` discards everything new at or beneath `PATH`, as it is meant to. [The new hint](bug-wc-revert-of-a-renamed-conflict-deletes-the-trunks-file.md) names a path that has no conflict, and does not allow for other work there. [Another piece of advice](bug-wc-pull-advises-a-revert-that-deletes-a-new-folder.md) had the same fault.

**What is left to try.** No fix has been attempted. The hint could say to move away anything new at the old path first, or it could go back to its earlier wording.
