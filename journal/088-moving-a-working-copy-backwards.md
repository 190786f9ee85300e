# 88. A Git user's habits: moving a working copy backwards, and history that starts from it

## What holds today

- `pull --to N` is an ordinary pull to any number. Commits and edits are replayed there, and follow renames in both directions.
- Going back is refused if a merge would drop local work that the way forward could not restore.
- `land --pull` pulls and lands again up to 20 times, and stops at the first file that does not merge.
- In a working copy, `log` and `blame` start from the files on disk. Filters, several paths and local lines are worked out by the client.
- One writer of unified diffs, in `model`, serves the command line and `/v1/diff`.

## Going back can lose work

A three-way merge drops an edit that both sides have made. Going forward that is right, because the edit has landed. Going back it is not. Suppose that land 8 changed a line, and a local commit undoes that change to
test a suspicion. At number 5 the commit changes nothing, and back at the head the undo is gone. `git rebase` behaves in this way, but bisecting makes the case common.

| Option | Why not, or why |
|---|---|
| Refuse if local work touches any file that differs, as `git checkout` does | A debugging line in the very file under suspicion would block most steps |
| Keep the original commits, and replay them anew at each step | Edits that are made between two steps would need a second mechanism, and the state's format would grow |
| Merge each file back again, and refuse if that is clean but gives another file | Chosen. It costs one more merge for each contested file, and refuses exactly the silent losses |

We built only the last option. Nothing new is stored, so an older client can open a working copy that has gone back.

**Landing from an older base needed no change.** The stack is then a set of changes against N. The land rule refuses it if a later land touched the same paths, and otherwise puts it on the head. It cannot undo the lands in between.

## History

The server knows nothing of local commits, so the client traces a path through its uncommitted and committed renames, and asks the server for the rest under the name in the base. `blame` carries the base's answer through each local version with a line diff.
This changes the default of both commands inside a working copy. The old default showed lines that were not in the user's file.

`--author` and `--grep` filter on the client. A filter on the server would save bytes, but would let one request scan the whole history. The test compares thirteen selections and three patches with `git log`, and applies our patches with `git apply`.
The diff of an edited rename has no `similarity index` line, because Git does not need one and our measure is not Git's.

## ripgrep

ripgrep 13 reads `.gitignore` files only beneath a `.git`. We did not put an empty `.git` into working copies, because editors would take the folder for a broken repository, and `release` protects folders of that name.
The guide gives ripgrep's own setting instead, and a test runs the guide's commands with the real program.
