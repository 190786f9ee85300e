# A file that was removed to resolve a conflict left its path exempt from the ignore rules

Tier 1. It has no case.

**How it showed.** A backout met a conflict in `.env`, which the trunk had deleted and ignored. The user resolved it with `revert` or by deleting the file, and later made a `.env` with a secret. `land -m` listed that file as new and landed it.

**Cause.** A conflicted file is tracked despite the rules. The working copy forgot such files once they were gone, but only in a commit, or after a change of the files that left no conflict on record.

**Fix.** `revert` forgets the selected files that are gone. So does each command that closes conflicts, for the files of those conflicts.

**Test.** `a_file_that_was_removed_to_resolve_its_conflict_is_ignored_again` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. It failed before the fix was written.

**Attempt to break it.** A review ran the same steps with `resolve`, after a backout and after a pull. The secret landed in both, which [is fixed](wc-resolve-leaves-a-deleted-file-tracked.md).

**Cost.** None.
