# 164. A working copy of snapshots and operations

**What holds today.** Every working copy has this design. [The last sections](#what-has-been-tested) say what has been tested and what is left, and [entry 190](190-the-cost-of-a-snapshot.md) has its speed.

## The problem

Release 0.1.0 fixed 93 bugs in the working copy, and searches of `pull` found more to the end. During a pull, the user's work could be in eight places: the stack, the waiting commits, the edits that were set aside, the record for an abort, the list of older files, the staging slots, the disk and `displaced/`. Every command had to reconcile them.
A trial as a new user also showed what was missing: there was no `undo`, a fix to the lowest draft of a stack took five commands, and switching tasks needed a second working copy.

The remedy is jj's: snapshot first, keep a log of immutable operations, and make a conflict a value. Two things differ from jj. A move of the disk must be safe against an editor that writes meanwhile. And a base has up to 3 million files, so no tree is ever stored whole.

## The invariant

**A command replaces or removes a working file only by an atomic swap, and deletes what it has swapped out only if that is exactly the version which a saved operation or the trunk holds.**

Three rules give this, and each is in one place:

1. `begin` stores the working files before a command computes anything. `append` saves that snapshot together with the result, in one rename. A pull in a large checkout [may check only its own paths](190-the-cost-of-a-snapshot.md).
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
| `unshelve [NAME]` | The shelf's landed commits are subtracted, and the rest is replayed on the present base. Refused while there is other work |
| `undo` | The view that the last command found, with the edits since then replayed on it. Again: the command before that |
| `undo --to N` | Exactly the view that operation N found. `op log` lists the numbers |
| `pull --abort` | The view that the pull found, with the later edits of files that the pull had nothing to do with. A file that the user wrote meanwhile is also copied to `displaced/`, because `release` removes the log |
| `land` (trunk) | Refused while an edit conflicts or waits. Afterwards, a pull to the new number |

`pull --continue` and `--abort` stay, because each is now a few lines, and programs use them.

`undo` refuses a land, and one that is unanswered. `undo --to` may go back past a land, because files from before it must be retrievable. That takes nothing off the trunk, and the next pull subtracts the landed commits again.

A land's request is saved whole in the head, so the stack is no longer frozen while the answer is missing. `commit` and `undo` go on offline, and what is added to a commit that has landed becomes a new commit.

One command may append several operations, as `drop` does after it has taken in some resolutions. Each later one is marked as a continuation, and `undo` takes them back together.

`release` removes the log. It refuses for a shelf, and for the copies that `drop` and `pull --abort` make of versions that no working file holds. What `revert`, `undo` or an amendment has replaced counts as discarded.
Refusing for every version that only the log holds was rejected, because nearly every working copy has one, and users would learn to pass `--force`.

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

A mount must fetch its new base before any step is made. If the cluster is silent then, the state file from before the operation comes back, so local commands work on the old base.
Reading beside the unfinished move was the earlier way. It gave wrong answers, and could never allow a commit.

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

## What has been tested

Start reading at `work/mod.rs` and `work/replay.rs`, which are pure. Then read `state/operation_log.rs`, `working_copy/transaction.rs`, `disk_move.rs` and `working_copy/late_edits.rs`. The conversion is `state/version_7.rs`.

| Check | Result |
|---|---|
| The crate's tests, and the end-to-end tests of working copies with their models and races | Pass. `reports/replaced-cases.md` lists those that were changed. Nobody else has checked those yet |
| `undoing::whatever_a_command_found_...` | Passes. It uses a small plain checkout without ignore rules or symlinks, and the code's author wrote it. Its long form of 25,000 commands last finished before the changes to `undo` and to resolving |
| A pull that 0.1.0 has stopped, or was killed in at each rename, in a checkout and in a mount | Is finished with all its work, in `upgrades::stored_data` |
| The outside cases of working copies, and the short form of the independent check | Hold |
| Not run | The fault suite and the fuzzers. No fuzzer reads an operation's file |

## What is left

1. **Size.** The crate has about 12,100 lines, where it had 11,380 before this design, and the aim is under 10,291. No reduction was attempted. Converting old states costs 490 lines. The candidates are a single list in `state/base.rs`, one module for `tracking.rs` and `lost_rules.rs`, and commands that read layers, so that `State::stack` can go. They would save a few hundred lines, and not 1,800.
2. **Offline.** After a killed pull, a mount still needs the cluster if its node cache has ended too, or if the user has edited a file that the mount had just changed. `undo` of a pull needs the cluster in a mount, and wherever the node cache has evicted the old files.
3. **The base's list** may be missing in a new checkout, and the first command then fetches it. A damaged list is still an error. If such a checkout loses its base before any command has run, its files count as added.
4. Have somebody else write the model test of 100,000 commands, and search twice for lost work. The newest code is `needs_snapshot`, `accept_resolutions`, `plan_aside`, `abort_pull`, `move_mount` and `substitute_lost_base`.

## Wrong guesses

- The crate was expected to shrink by 2,000 lines. About 1,700 lines in four files went, but the log, the conversion and the new commands took as many.
- A move was to need no trunk once its slots were filled. The random test showed that the move *after* a late edit did, so unused slots are now stored.
- The view before a late edit was first restored by a replay, which hid that edit behind a conflict. It now holds the files exactly as they were found.
- `resolve` of a whole folder first confirmed the deletion of a conflicted file that had only been renamed. That now needs the file's own name.
- A mount knows its base only near the work, so it once chose a `~local` name that the base had. The replay now asks for each such name, and runs again.
- `undo` first took back one operation. A `revert` that restores a `.gitignore` makes up to three, so a single `undo` left files missing.
- `pull --continue` first refused without a change while any conflict was open. The resolved files then stayed outside their commits, and the refusal named the wrong commit.

## 99,000 steps of the model

Seeds 30000 to 30399 ran 99,046 steps, and ten sessions failed. One had landed [only the deletion of a renamed file](bugs/wc-pulled-rule-hides-a-renamed-file.md).
Four had made a file wait, or replayed the work without need, and five were false alarms. After the fixes, only 24 sessions have run.
