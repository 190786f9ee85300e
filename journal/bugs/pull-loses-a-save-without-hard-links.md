# A pull could lose a save on a file system with neither hard links nor `RENAME_NOREPLACE`

Tier 2. It has no case.

**How it showed.** It was found by reading. On such a file system, a pull looked whether a name was free and then used a plain rename, which dropped a file that was saved in between.

**Cause.** Such a file system has no call that makes a whole file appear without replacing another. Writing the file in place would leave half of it after a kill, and that half would pass for an edit.

**Fix.** Before a plan is saved, the command tries both calls once on each file system that it will change. If neither exists, it refuses and changes nothing.

**Test.** `a_pull_is_refused_only_where_no_call_adds_a_file_without_replacing_another` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed with the sources from before the fix.

**Attempt to break it.** An independent review read the change and ran its test, and found nothing. It did not try a real file system of that kind.

**Cost.** On such a file system, `pull`, `revert` and the other commands that change files refuse, so the working copy must be moved. Local file systems and NFS have at least one of the calls. Each plan in a plain checkout makes about ten more system calls.
