# Some messages gave a branch's land without the branch's name

Tier 4. Found by a test of release branches.

**How it showed.** In a working copy of a branch, some errors gave a land as `@2`, and some hints spoke of the trunk.

**Cause.** A number does not know its branch's name, and those hints are older than branches.

**Fix.** The errors of `pull`, `backout` and `land` take the name from the working copy. The hints no longer name the trunk. The hint of `undo` after a land still has the placeholder `BRANCH`.

**Cost.** None.

**Test.** The transcripts in `crates/cli/tests/e2e/working_copy` pin the hints. No test pins the numbers.
