# What a fresh reading found

Someone who had written none of it read the replica, the caches, the client and the node cache for ways to
lose data or give a wrong answer, and then attacked a running cluster from outside. No lost land and no wrong
byte turned up. Four lesser bugs did.

## A replica with a damaged table could never start again

**How it was found.** A throwaway script stopped a node, damaged files under its `data_dir` at random (flipped
bytes, noise, truncated, emptied, deleted), started it, and read 40 files back through it. In 6 of 395 rounds
the replica exited with `Invalid argument` instead of rebuilding itself. The existing test garbled every
file at once, so some other damage was always noticed first.

**Why.** The storage engine reads a table or a version file from its end. If the file is empty, or the offset in
its trailer is garbled, the seek fails with `EINVAL`, which we took for a disk that may recover. It now counts as
damage. Test: `recovery::a_replica_whose_tables_were_emptied_repairs_itself`.

The older test then failed once by itself: a garbled length in the engine's journal met a `debug_assert` that comes
before the checksum, and the replica panicked at start. Release builds lack that assertion and go on to the checksum.
Debug builds now leave it out too; the test is unchanged.

## A mount outlived its token

**How it was found.** By reading: a checkout asks the cluster for its manifest, which is where a revoked token is
refused, but a mount asks only on a miss. By hand, 5.5 s after `token revoke`, a mount still gave files that it
had never opened, because other working copies had brought them into the node cache.

**Options.** Asking before each read would cost a round trip a file. Asking on the first read after a pause would
make that read wait for a timeout whenever the cluster is away. So each mount asks every 2 s in the background,
and only a refusal counts. The cost is not measured: it is one small request, answered from a cache's memory.

This is policy, not secrecy: the owner of a cache folder can read its segments anyway.

## One land could end every later export

**How it was found.** By reading: `export git` stops at a submodule link that is no commit id, and nothing on the way
to the log checked that. The JSON API cannot send one, but the client library can, and history is never rewritten.
The replica now looks at a link's bytes, as it does at a symlink's.

## Emptying the cache folder left two daemons in it

**How it was found.** A script deleted every file of a cache folder, but not the folders, between checkouts. All
checkouts were right, but each round left a daemon that nobody could reach or stop, beside the new one in the same
segments. A daemon watched only its folder. It now watches its socket, which covers both.

## Known, and left

- A writer with its own client can land a large file under a chunk list whose cuts are not ours. Every reader gets
  the right bytes, but `status` would derive another id and call the file modified. Refusing it would mean reading
  every chunk at each land. Found by reading; not reproduced.
- `status` does not look inside a submodule link's folder, so `release` removes files put there without `--force`.
- A replica whose data folder is deleted while it runs goes on with its open files. It is an empty disk from then
  on, and nothing says so.
