# 95. Reading drafts, and drafts in a working copy

## What holds today

- Every read of files takes a revision: `41`, `d7`, `41+d7`, `head` or `head+d7`. `head` is resolved once, where the request enters, so every cache key is a number and a version.
- A version and its parents form one *overlay*: for each path, the files that it replaces and the file that it leaves. A node fetches an overlay once, and lays it over its own views of the trunk.
- `N+d7` is a conflict if a path of the overlay holds a file at N that the stack neither started from nor produced, or if a file and a folder would collide.
- A working copy of a draft is for reading and testing. `status` and `diff` work. `commit`, `land`, `pull` and `draft save` refuse, and point to `draft take`.
- A commit's change id is its draft's id. So saving again after an amend or a pull makes a new version of the same draft.
- `pull` drops the commits that have landed as drafts. What such a commit gained after its last save becomes a new commit.

## A conflict is decided by files, and not by history

A land conflicts if any later land *touched* its paths. Using that rule for reads would need the path history, which only the replicas have. Each new head would then cost
every region a request to the origin for every draft under test. Comparing files needs only the overlay and the tree at N, which a regional cache already has. It also gives an answer for a number before the version's base, and for a stack
whose lower part has landed.

The two rules differ in one case. If the trunk changed a file and changed it back, `head+d7` can be read, and a submit still conflicts. The job has then tested exactly the tree that would result, and `draft rebase` clears the conflict.

## An overlay is immutable, except that it expires

A cached overlay would outlive its contents, and a read would then fail with a missing object instead of `expired`. So a node asks again about an overlay that is older than 2 s.

## No prefetching

A regional cache prefetches every land. We did not build that for drafts, since most versions are read in one region or in none, and the target of 1 s is met without it on one machine.

We saved a draft of three files of 3 KB over HTTP, checked out a folder of 100 files at `head+` its version with a warm node cache, and compared the three files. The time runs from the start of the save to the end of the comparison.
Each row has 200 samples, from a release build with three replicas and two caches, on a machine that was busy with other work.

| Blob store | Other saves per second | Median | p99 | p99 of the save alone |
|---|---|---|---|---|
| A folder | 0 | 69 ms | 118 ms | 36 ms |
| A folder | 202 | 86 ms | 208 ms | 39 ms |
| Garage | 0 | 174 ms | 236 ms | 76 ms |
| Garage | 201 | 132 ms | 266 ms | 114 ms |

These runs had no delay between regions. A far region adds its round trips to the origin for the save, the head, the overlay and the contents. We did not measure that, nor large drafts.

## Old daemons

A node cache's daemon can outlive an upgrade of the command. An old daemon would skip an unknown field for the version, and check out the trunk without the draft. The job would pass on the wrong files.
So a call that names a version has a call number of its own, which an old daemon refuses.

## A working copy of a draft

We considered two other designs. If the draft were the base, then `land` would send only your edits, without the draft beneath them. If the draft were local commits,
then a job that runs `land` to publish a generated file would land an unreviewed change, and a checkout would have to write commits, which jobs never need. Refusing surprises nobody, and `draft take` gives the second design to whoever asks for it.

## Pulling after a submit

The server may have rebased a draft before it landed, and the author may have amended the commit since the last save. So neither the landed files nor the local ones say what is still unlanded.
The working copy remembers each commit as it was saved. `pull` treats that saved commit as part of the old base, and merges only the difference between it and the current commit.
A pull that replays a saved commit without conflict updates that record. Otherwise the trunk's edits to the same file would count as unsaved work.

## Two machines, one draft

A save names the version that it replaces, and is refused if someone else has saved since. A save that is killed after the server took it must not look like such a stranger's. A test kills `draft save` and `draft take` at every step and runs them again.

## `submit --wait` does not block

It tells the server to land the draft once its needs are met, as `wait` does in the HTTP API, and returns. An author can close the laptop. `--follow` blocks until the outcome is known.
