# An obstacle after a killed pull blocked even the commands that only read

Tier 3. Cases: `wc-obstacle-after-a-killed-pull-blocks-every-command`.

**How it showed.** A pull was killed, and a folder that it had to change then became read-only. Every command failed, so the user could not even look at their own work.

**Cause.** Every command finished the saved plan first, and failed if it could not.

**Fix.** `status`, `diff`, `show` and `blame` go on with the plan unfinished, and warn of the obstacle. A file that only waits for its step does not count as an edit. Commands that change the working copy still refuse and name the obstacle, because under the new base an unwritten file would undo somebody's land.

**Test.** `the_local_work_can_be_read_while_an_obstacle_keeps_a_killed_pull_from_finishing` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed with the binary of 978f3a5.

**Attempt to break it.** Read the four commands, and found none that saves the state which they adjust in memory. Ran a pull in a mount that was killed before the mount had moved, with the cluster silent. `status` failed, which [has since been fixed](wc-unfinished-move-of-a-mount-blocks-every-command.md).

**Cost.** The commands [refuse](wc-status-and-diff-were-wrong-beside-an-unfinished-plan.md) if a file that waits for its step has local work.
