# 549. A pull in a mount sets its times twice

## What holds today

When a mount moves to another base, it gives the changed files and folders the present time. It then makes the kernel forget the old ones, and gives them the present time again.

## The mistake

The mount set the times once, at the move. The kernel goes on serving an old file from its cache until the mount has invalidated that name, and it does so one name at a time.
A compiler that read the old source in that interval wrote an output that was newer than the new source. `make` then never built it again.

The independent check found this on a busy machine, where a pulled file was 42 ms older than the last read of its old text. Its rule allows 20 ms for the kernel's coarse clock, and earlier runs had stayed within that.
The code of release 0.3.0 has the same order of steps. A test with 1,000 cached files and no allowance failed in both of its runs before the fix.

## The options

| Option | Verdict |
|---|---|
| Invalidate the names before the move | A program would look them up again, and the kernel would cache the old files anew |
| Set the times only after the invalidation | A program could see new bytes with the old time |
| Set the times before and after | Chosen. Every doubt is settled towards a newer time, as on [page 531](531-times-in-a-mount.md) |

## What it costs

Each changed file gets a second record in the journal of times. A program that reads a new file during the pull sees its time change once more, which can cost a rebuild.
