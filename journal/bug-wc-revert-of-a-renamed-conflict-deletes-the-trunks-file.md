# `revert` of a conflict in an uncommitted rename deleted the trunk's file (open)

Tier 2. Cases: `wc-revert-of-a-renamed-conflict-deletes-the-trunks-file`.

**How it showed.** A user renamed `old` to `new` and edited it, without committing. The trunk changed `old`, and a pull reported a conflict at `new`. Its hint said "take the trunk's with `trunkline revert PATH`". After `revert new`, the file was gone under both names, and `land -m` deleted it from the trunk. `status` did list `old` as deleted before that, and the trunk's history keeps the file. The case also fails on a0f6f1e and ad0f2c6e.

**Cause.** `revert` restores what the newest commit or the base has at a path, which is nothing at the new name. The deletion of the old name is a separate uncommitted edit, and it stays. A committed rename does not have this fault, because [its commit keeps the trunk's version under the new name](037-following-renames-in-a-merge.md).

**What is left to try.** No fix has been attempted. `revert old new` does take the trunk's version, so the hint could name both paths. Or the conflict could remember the old name, so that `revert` restores that too.
