# A pull took an uncommitted edit for the resolution of a conflict

Tier 1. Cases: `wc-pull-silently-discards-a-colleagues-change-to-a-renamed-binary`.

**How it showed.** One commit renamed a binary file, the next changed it, and the file had a further uncommitted edit. A colleague had changed it too. `land --pull` exited 0, dropped the colleague's change, and landed the uncommitted edit.

**Cause.** The pull looked for uncommitted edits only at the paths that it or the trunk changed, so this edit stayed in the conflicted file. A conflict without markers counts as resolved once its file differs, and the pull then continued by itself.

**Fix.** The pull also sets aside the edits at every conflicted path. A pull that has stopped now always fails with its conflicts, and never continues by itself.

**Test.** `an_uncommitted_edit_does_not_resolve_the_conflict_of_a_renamed_binary_file` in `crates/cli/tests/e2e/working_copy/pulling.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
