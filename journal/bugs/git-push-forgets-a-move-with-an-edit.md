# `log` did not follow a file that a pushed commit moved and edited

Tier 3. Cases: `git-push-forgets-a-move-with-an-edit`.

**How it showed.** A pushed commit renamed a file and added a line to it. `log` of the new name ended at that commit.

**Cause.** Git records no renames, and the gateway paired only files with equal contents.

**Fix.** The gateway now also pairs files that share half their lines. It uses the working copy's rule, which has moved to the `model` crate. Like a working copy, it compares at most 200 files on each side of a commit. It also stops at 8 MiB for one commit. If it cannot read the files or lacks the memory, the push lands without the remaining marks. Git ids do not depend on renames.

**Test.** `log_follows_a_file_through_pushed_commits_that_move_and_edit_it` in `crates/cli/tests/e2e/git_gateway/pushing.rs`. It failed against the program of 978f3a5. `a_push_lands_although_the_gateway_cannot_compare_its_moved_files` failed against the first form of the fix, which refused such a push.

**Attempt to break it.** An independent review read the pairing, and found no fault. It pushed an edited move to this program and to that of a0f6f1e, and got the same Git id.

**Cost.** A commit that both adds and deletes files makes the gateway fetch the deleted files, at the pusher's expense. An open draft with such a move gets one new version when it is pushed again after the upgrade.
