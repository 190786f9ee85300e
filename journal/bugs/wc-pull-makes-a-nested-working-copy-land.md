# A pull wrote into another working copy, whose files then landed

Tier 1. Cases: `wc-pull-makes-a-nested-working-copy-land`.

**How it showed.** The trunk gained `experiment/README`, and `pull` wrote it into the inner working copy `experiment`. The outer `land -m` then landed all the inner files.

**Cause.** A scan enters every folder that holds a tracked file, and a plan wrote such a file without looking at its folders.

**Fix.** Every plan is refused before it is saved if one of its files lies inside another working copy. That covers `pull`, `backout`, `draft take`, `revert` and `paths add`. `drop` is refused too if it would bring back a tracked file there.

**Test.** `no_command_puts_a_tracked_file_into_another_working_copy` in `crates/cli/tests/e2e/working_copy/pulling.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** These commands fail until the inner working copy is moved or released.
