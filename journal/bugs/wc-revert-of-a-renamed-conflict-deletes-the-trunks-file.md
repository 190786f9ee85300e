# The advice for a conflict in an uncommitted rename deleted the trunk's file

Tier 2. Cases: `wc-revert-of-a-renamed-conflict-deletes-the-trunks-file`.

**How it showed.** A user renamed `old` to `new` and edited it, without committing. The trunk changed `old`, and a pull reported a conflict at `new`. Its hint said "take the trunk's with `trunkline revert PATH`". After `revert new`, the file was gone under both names, and `land -m` deleted it from the trunk. `status` did list `old` as deleted before that, and the trunk's history keeps the file. The case also failed on a0f6f1e and ad0f2c6e.

**Cause.** `revert` restores what the newest commit or the base has at a path, which is nothing at the new name. The deletion of the old name is a separate uncommitted edit, and it stays. A committed rename does not have this fault, because [its commit keeps the trunk's version under the new name](../037-following-renames-in-a-merge.md).

**Fix.** `revert` did what it is documented to do, and the hint was wrong. The hint now says to revert the old name too, if nothing is there. `revert new` alone still leaves the deletion of the old name, which `status` lists. We did not let `revert` restore a path that was not named, because the conflict does not record the old name, and it would have to guess.

**Test.** `the_advice_for_a_conflict_in_an_uncommitted_rename_takes_the_trunks_file` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs` follows the new hint. It failed without the fix. It replaces the case, which followed the old hint word for word and so would still fail.

**Attempt to break it.** The first correction said to name both paths, without a condition. A review ran 15 variants against it with the real program, each in a plain checkout and in a mount. Reverting both paths took the trunk's version for a text file, a binary file, a renamed folder, a rename on either side or on both, a committed rename, and an uncommitted rename on top of a committed one. It also worked one path at a time, and when the trunk had deleted the file. But with a new file or folder at the old name, [that advice deleted the work and kept no copy](wc-advice-for-a-renamed-conflict-deletes-new-files-at-the-old-name.md). We did not try an overlay, or kills.

The review also found that a correct hint counts as a fix, because the bug is that the user was misinformed. A second review followed the present wording in [ten variants](wc-advice-for-a-renamed-conflict-deletes-new-files-at-the-old-name.md). Eight brought back the trunk's file, and none lost work that the hint of ad0f2c6e kept. In the two with a new folder at the old name, [this bug remains](wc-advice-for-a-renamed-conflict-stops-short-at-a-new-folder.md). Both tests named `the_advice_for_a_conflict_in…` passed 20 runs of 20.

**Cost.** The hint is longer.
