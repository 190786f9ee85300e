# 164. A working copy of snapshots and operations

**What holds today.** This design is being built on the branch `snapshots`, and is not in the product yet. [The last section](#the-state-of-the-branch) says how far it is.

## The problem

Release 0.1.0 fixed 93 bugs in the working copy, and searches of `pull` found more to the end. During a pull, the user's work could be in eight places: the stack, the waiting commits, the edits that were set aside, the record for an abort, the list of older files, the staging slots, the disk and `displaced/`. Every command had to reconcile them.
A trial as a new user also showed what was missing: there was no `undo`, a fix to the lowest draft of a stack took five commands, and switching tasks needed a second working copy.

The remedy is jj's: snapshot first, keep a log of immutable operations, and make a conflict a value. Two things differ from jj. A move of the disk must be safe against an editor that writes meanwhile. And a base has up to 3 million files, so no tree is ever stored whole.

## The invariant

**A command replaces or removes a working file only by an atomic swap, and deletes what it has swapped out only if that is exactly the version which a saved operation or the trunk holds.**

Three rules give this, and each is in one place:

1. `begin` stores the working files before a command computes anything. `append` saves that snapshot together with the result, in one rename.
2. The steps of a move are the difference between those two values. So the old side of every step is in the log or on the trunk.
3. The move skips a file that is not its step's old side. If a write comes between the check and the swap, the file is found in its slot, and kept.

No command has code of its own for saving work, so a bug in a command can give a wrong result, but `undo` still brings the files back. The bound is the log's expiry.

## What is stored

| File in `.trunkline` | Holds |
|---|---|
| `operations/N` | One immutable operation: the view that the command found, with its snapshot; the view that it left; the edits between the two bases; the untracked files that it moved aside |
| `state` | The *head*: the origin, the list of operations that count, the unfinished move, and the facts that no `undo` may take back |
| `objects/` | Contents that have not landed, as before |
| `staged-N/` | The slots of operation N's move |
| `base-N` | A checkout's list of base files |

All use the earlier frame: CBOR with numbered fields and a checksum. A reader refuses a field that it would drop. The head begins with the origin, so any node cache can still serve a mount, and 0.1.0 asks for an upgrade.

- A **view** is an origin (trunk id, revision and selection), the work, the shelves, and the new files that are tracked despite a rule.
- **Work** is a sequence of *layers* over the base: the commits, and then the uncommitted edits. A layer has one *edit* for each path that it changes.
- An **edit** names its old file as well as its new one. So a commit can be merged, dropped or shown without a look at the base, and a mount whose base is lost still knows its ancestors.
- The facts in the head are a land that was sent, the drafts' saved versions, the files that stay hidden, and which conflicts the user has been told of.

A snapshot is only the top layer, so its size is that of the uncommitted edits. It holds no ignored file. It leaves out a new file of over 100 MiB, which no step can then touch. `commit`, `revert` and `shelve` refuse such a file unless it is named.

The log keeps at most 30 days, 2 GiB and 1,000 operations, and always the newest seven. When it exceeds a limit it shrinks to half of each, and the contents that nothing needs are removed. Shelves and commits are in the newest view, so they never expire.

## Conflicts as values

A conflict is a note on an edit: the other side, the three versions of the failed merge, and whether it shows as markers, as a version to confirm, or as a `~local` name. The edit's new file is the working file, so a snapshot keeps a half-finished resolution.

The hard case is two commits that change the same conflicted file. These options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| jj's sums of versions, with the tip's conflict on disk | Resolving the tip leaves the lower commit conflicted, and every commit lands by itself. The user would need a way to check out each commit |
| Stop the whole stack at the first conflict | That is the old design |
| **Later edits of that file *wait*** | Chosen. They stay in their layers as written. Each file shows its lowest conflict, all other files show the tip, and conflicts never nest |

So files are resolved in any order, and each resolution goes into the commit that had the conflict. The price is that the files on disk are a mix of commits until then, and may not build.

The *replay* merges each edit with what now lies beneath it. An edit that is in place merges to itself, so there is one function for pulling, restacking, resolving and unshelving. A conflict that the user has not touched is merged afresh on a new base. One that the user has begun to resolve is carried along, and stays a conflict.

## The commands

Each is a function from the snapshot's view to the next view. All but the marked ones read only local contents, unless a merge needs a base's version that is not cached.

| Command | The next view |
|---|---|
| `commit [PATH...]` | The selected edits become a new layer |
| `commit --amend [--into C]` | Each selected edit is merged down into C, under the name that the file had there. Then replay. A change to a later commit's lines is a conflict in C. `draft save` already saves every commit |
| `drop` | The newest commit's layer becomes uncommitted |
| `revert` | The selected uncommitted edits go, and the selected conflicts take the other side. Then replay |
| `resolve`, `pull --continue` | The notes of the conflicts go. Then replay |
| `pull`, `paths` (trunk) | The base changes, and landed commits are subtracted. Then replay, following recorded renames |
| `backout`, `draft take` (trunk) | Layers are added that were written against other files. Then replay |
| `shelve [NAME]` | The stack and the edits move to a shelf. Ignored files are no part of a view, so build outputs stay |
| `unshelve [NAME]` | The shelf's work is replayed on the present base. Refused while there is other work |
| `undo` | The view that the last command found, with the edits since then replayed on it. Again: the command before that |
| `undo --to N` | Exactly the view that operation N found. `op log` lists the numbers |
| `pull --abort` | The view that the pull found, with the later edits of files that the pull had nothing to do with. A file that was added to a commit meanwhile is also copied to `displaced/`, because `release` removes the log |
| `land` (trunk) | Refused while an edit conflicts or waits. Afterwards, a pull to the new number |

`pull --continue` and `--abort` stay, because each is now a few lines, and programs use them.

`undo` refuses a land, and one that is unanswered. `undo --to` may go back past a land, because files from before it must be retrievable. That takes nothing off the trunk, and the next pull subtracts the landed commits again.

A land's request is saved whole in the head, so the stack is no longer frozen while the answer is missing. `commit` and `undo` go on offline, and what is added to a commit that has landed becomes a new commit.

### Landed and saved commits

A commit has landed if its change id has. Only its difference from the version that this working copy last sent stays, under a new id. That difference starts from the saved file, so a backout of the land stays in force.

- Without a saved version, a file stays out if the land contains our change, and stays in if ours contains the land's. Otherwise it is a conflict.
- A change that the land lacks stays. It is a conflict if the land differs from our version in another file, because the change may have moved there. This replaces the search for equal lines in `repeats.rs`.
- If the land replaced a saved change, our version is still copied to `displaced/`. The log expires, and the user may not have noticed.

### What is tracked

A file is tracked if the tip has it, a conflict has it, or `track` has named it. jj tracks whatever a snapshot has seen. That was rejected: a new `.env` would be seen by any command, and would land although the user added a rule afterwards.

When an operation changes a rule, the files that its snapshot saw as ignored stay hidden until `track`. This is noted in `append`, and when a killed move is resumed. It was noted by hand in 16 places before.

## The move, and recovery

`disk_move` takes a list of steps. It writes the new files to their slots before the operation is saved, so finishing needs neither the trunk nor more room. It merges nothing, and reports what it could not do:

| It met | What follows |
|---|---|
| A file that is neither side of its step | The file is stored, and replayed as a further edit |
| A write that came during the swap | The swapped-out file itself goes to `displaced/`, since the program may still be writing. The path becomes a conflict |
| An untracked file or folder in the way | It is renamed to `NAME~local`, as a conflict. Going back moves it back |

These make a further operation, with a move of its own, up to five times. `undo` passes over such operations. Crash recovery is the same code: the slots show which steps were made, and an edit after the kill is a late edit. Its merge becomes a conflict if it would need the trunk.

### Checkouts, overlays and mounts

The views, the log, the replay and the steps are the same for all three. An overlay only tells the scan where to look. A mount is asked for the base's files near the work, changes its other files itself, and pins the paths that it leaves to the steps. Its operations do not record the edits between two bases, so undoing a pull asks the trunk there.

## Migration

The state of 0.1.0 is converted in memory, and stored by the first command that changes something. A new checkout still begins with that state, so a CI job writes no log, and every test runs the conversion.

| In 0.1.0 | Becomes |
|---|---|
| The stack | Layers, whose old files are filled in from the base |
| A conflict | A note on the edit in its commit, or in an uncommitted layer |
| Waiting commits and edits that were set aside | Waiting edits, with their old files from the stopped rebase |
| The record for an abort | The view that operation 1 found, so `undo` and `pull --abort` both work |
| An unfinished plan | The head's unfinished move. The slots have the same names, and their folder is renamed |
| An unanswered land | The head's sent request |

## What goes

`rebase.rs`, `working_copy/plan.rs`, `working_copy/repeats.rs` and `reverted.rs` go, with the folder `.trunkline/reverted` and most uses of `displaced/`. Most of `pull.rs`, `conflicts.rs`, `landed.rs` and `lost_base.rs` goes too. The scan, the hash cache, the disk swaps, the slots, the contents, the ignore rules and the attributes stay.

## The state of the branch

All commands run on the new design, in checkouts, overlays and mounts, and the old code is deleted. **The branch is not ready to merge:** 42 end-to-end tests fail, and the crate is too large.

Start reading at `work/mod.rs` and `work/replay.rs`, which are pure. Then read `state/operation_log.rs`, `working_copy/transaction.rs`, `disk_move.rs` and `working_copy/late_edits.rs`. The conversion is `state/version_7.rs`.

### What has been run

| Check | Result |
|---|---|
| The crate's tests | All 79 in `tests/working_copy`, and the unit tests, pass. `reports/replaced-cases.md` lists those that were changed. Nobody else has checked them |
| `undoing::whatever_a_command_found_...`, with `TRUNKLINE_STEPS=1000` | Passes: 25,000 random commands with kills and late edits. It uses a plain checkout without ignore rules or symlinks, and kills only where a command reports progress. The code's author wrote it |
| The two random tests of `rebasing.rs`, with 1,000 seeds | Pass |
| The 48 outside cases whose names have `wc-` | All hold, three small changes to the replay before the branch's head |
| End-to-end tests under `working_copy::` | 280 of 322 passed when they last ran, including the three model tests and the races. They ran on several builds, so run them all again first |
| A pull that 0.1.0 has stopped, in a checkout and in a mount | Is undone and finished, in `upgrades::stored_data` |
| Not run | The other end-to-end tests, the fault suite, the independent check, the fuzzers, the four `wc-` cases in `tools/cases`, `draft-conflict-with-its-parent-cannot-be-merged`, a move that 0.1.0 was killed in, and any measurement of speed |

### The 42 tests that fail

The causes come from one reading of each failure. Names are shortened.

**These show a gap, or may.** Fix the code.

| Test | Cause |
|---|---|
| `plans::the_local_work_can_be_read_without_the_cluster...` | While a mount's move is unfinished, nothing works offline. See step 2 below |
| `plans::an_edit_after_a_killed_pull_does_not_bring...` | `pull --abort` leaves an edit that was made after the kill in the log, and not in the file |
| `ignoring::an_ignored_file_that_a_pull_moves_aside...`, `rebasing::an_abort_undoes_the_merges...` | A folder with both tracked and ignored files is split between `NAME~local` and `NAME~local2` |
| `random::any_work_can_be_pulled_over_and_landed` | With the seed 15880629533316076896, a renamed file that was moved aside was not found with its text. A likely fix is in, but has not been run |
| `rebasing::a_rename_conflicts_with_a_deletion...`, `restacking::a_restack_follows_the_renames...` | A deletion against a rename showed no markers. That is fixed for a pull, but not in `Work::rename`. The label names no land |
| `renames::the_trunks_edits_follow_our_renames` | The label of a file that we have renamed names no land. The other differences are by design |
| `restored::local_commits_land_on_the_restored_trunk` | A moved file whose source the new trunk lacks is a needless conflict |
| `landed::a_backed_out_land_that_cannot_be_taken_out...` | A saved change that the land left out of a file goes to `displaced/`, where a conflict was expected |
| `merging::local_work_in_the_way_is_moved_aside` | Moving a `~local` file is refused as an unclear rename |
| `releasing::release_keeps_the_work_that_an_abort_or_a_drop...` | `release` removes the log without asking, although only the log has a dropped or aborted version. Decide whether it may |
| `plans::an_edit_just_after_a_mount_has_moved...`, `undoing_a_change_just_after...`, `an_edit_after_a_killed_revert...` | A conflict appears at one more point of the kill |
| `nothing_lost::a_new_file_that_a_restored_rule_hides...`, `our_version_of_a_file_that_was_deleted_and_ignored...`, `an_emptied_commit_takes_an_amend...`, `merging::deletions_and_binary_files...` | Not examined |

**These expect the old design.** Replace each with one that is as strict, and have that checked.

| What they expect | Tests |
|---|---|
| Whole commits wait for a conflict | `rebasing::` `each_conflict_stops...`, `every_commit_keeps...`, `an_abort_brings_back...`; `renames::our_edits_follow...`; `ignoring::a_stopped_pull_neither_reveals...` |
| Copies in `displaced/` or `reverted/` | `nothing_lost::` `a_committed_version...`, `reverting_a_conflict...`, `the_version_of_an_earlier...`; `pulling::the_id_of_a_draft...`; `drafts::an_aborted_pull...`; the tutorial, which is fixed but has not been run |
| A guess about a landed commit, where there is now a conflict, or one in more files | The six other failing tests of `landed::`; `lost_lands::a_lost_version_of_a_draft...` |
| The old hints and labels | The two `nothing_lost::the_advice_for...`; `restacking::the_hints_for_a_conflict...` |
| `commit` settles a land; the second `rename` call moves a mount | `interrupted::an_unanswered_land...`; `plans::a_second_kill...` |

### Next steps

1. Rebase, run all end-to-end tests, and work through the two tables.
2. **Work offline whatever was interrupted.** If a mount has not moved yet, drop the operation's move and go back to its first view. Keep the files that a pull swaps out with its operation, so that `undo` does not depend on the node cache.
3. **Size.** The crate has about 11,590 lines, where the main line has about 11,380 and the aim is under 10,291. Converting old states costs 490 lines. Make the base's list a plain cache that the host can refill, which removes most of `state/base.rs` and lets `checkout` write none. Then merge `tracking.rs` with `lost_rules.rs`, and make the scan and the commands read layers, so that `State::stack` can go.
4. **Speed.** `pull` and the move past a land now scan all files, `commit` copies the base's list, and each command syncs twice more. A pull needs to snapshot only the paths that it touches, because the move protects all others. Measure at 60,000 files and in a large mount.
5. `release` should know of the log, `revert` should name `undo`, and `revert` should be one operation even if it restores a `.gitignore`. The help of `pull` and the text of `status` still say that a pull has stopped.
6. A shelved commit whose draft has landed and been backed out comes back with `unshelve`. Subtract lands there too.
7. Have somebody else write the model test of 100,000 commands, and search twice for lost work. The newest code is `merge_leftovers`, `abort_pull` and `follow_moved_conflicts`.

### Wrong guesses

- The crate was expected to shrink by 2,000 lines. About 1,700 lines in four files went, but the log, the conversion and the new commands took as many.
- A move was to need no trunk once its slots were filled. The random test showed that the move *after* a late edit did, so unused slots are now stored.
- The view before a late edit was first restored by a replay, which hid that edit behind a conflict. It now holds the files exactly as they were found.
- `resolve` of a whole folder first confirmed the deletion of a conflicted file that had only been renamed. That now needs the file's own name.
- A mount knows its base only near the work, so it once chose a `~local` name that the base had. The replay now asks for each such name, and runs again.
