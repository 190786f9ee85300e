# 39. Closing six gaps that a review found

## What holds today

A failed write to a regional cache's disk no longer ends the process. Token serials stay unique across
`accept-data-loss`. Regional caches are tested under packet loss and slow disks. The limits on decoded lands
and on threads that this page describes have since become part of one design for admission.

## Background

[A reading of the code](bugs/README.md) listed six gaps in the product. None lost data or gave a wrong answer.

## A write that fails under foyer

Foyer, the library behind a regional cache's disk, writes the parts of a batch in parallel. When one write fails, foyer
returns at once, while the other writes still hold the buffer. It then unwraps that buffer as it begins its next batch,
and panics. It also never frees the blocks that it was writing.

| Option | Why not |
|---|---|
| An I/O engine or device of our own that hides errors | Their traits name types that foyer does not export |
| Reserve the files with `fallocate` | Every small cache would take 4 GiB, and it does not help on a disk that fails |
| Unwind instead of aborting, and survive only foyer's panics | It changes how every role is built and how it dies, and leaves the cache unable to write |
| One object in each batch | Each object would cost a switch of threads and two writes. Not measured |
| A patched copy of foyer | We would have thousands of lines to maintain |

We chose **never to give foyer that next batch.** Foyer's tasks run on one thread of their own, behind our queue. On one
thread, everything that is inserted between two waits forms one batch. After each batch, every object must be in foyer's
index. If one is missing, we drop foyer with its runtime and open it again. Nothing is then written for 250 ms, and that
pause doubles up to a minute. Reads miss while foyer opens. The check for free space is now made once for each batch,
instead of once for each object. The effect on speed was not measured.

The test needs a folder that has free space but whose writes fail. So the cache's files are links into a tmpfs of 1 MiB.

## What a land decodes to

A deletion with a short path takes 7 bytes on the wire, and about 144 bytes in memory. Lowering the limit of 8 million
changes would not have helped, because memory is the product of the requests' size and their number. Charging each
request its wire size times the worst ratio would refuse a real import, whose changes have some 100 bytes each. So the
decoder has a second pass that only counts and allocates nothing, and the server reserves that much memory first. Long
lists of changes have a pool of their own, so they do not shut out everyday lands. That pool holds one list of 8 million
files, or two of 3 million. While writing this, we saw that empty objects and JSON lands also grow when they are
decoded. They are counted in the same way.

## Tokens around `accept-data-loss`

The replica that received the command checked the token against its own revocations, and an empty replica has none. It
would have been simpler to require that the command go to the most up-to-date survivor, but the operator would have to
find that replica. Now every reachable replica is asked about the token, and one objection is enough to refuse it.

A token's serial number came from a counter in the state. When history was given up, its serials were issued again, and
a later `revoke` did not reach the serials of the lost tokens. A clock would have fixed that, but no safety promise may
depend on a clock. The override already adds 2^20 to the Raft term. So we divide the applied term by that number, call
the result an *era*, and put it in a serial's high bits. The era is read before and after the counter, and must be the
same both times. The first era is 0, so no token and no disk format changed.

## The rest

- **A report of a flood** was believed from any caller, since a cache forwards lands with the writer's token. The header
  that reports a flood now holds the cache's own token.
- **Watches that start far back in history** queued for a cache's 64 feeds in order of arrival. So when one token sent
  1,000 of them a second, other callers exceeded the 4 s that they may wait. A token name now has one place in that
  queue. The alternative was a cap on feeds for each name, which would leave feeds idle.
- **The rule for sharing a pool** is now only in `access::Room`. Its two copies had differed by one. Of 64 slots, a lone
  token got 32 from the replica and 33 from the server.

## Faults that had been tried on no cache, under load

Not every kernel has netem. So the test `links_and_disks` runs itself in a network namespace, and drops packets with
nftables. It drops all packets, those in one direction, 3% at random, or those that exceed 64 kB/s. Every process is on
loopback, and the rules identify a victim by its group id. A slow disk is an ext4 image that is frozen for 300 ms again
and again. All figures are from debug builds on a busy machine. The first runs found two bugs.

**One token's reads starved everyone else.** With 36,000 watches, or 4,000 reads of a megabyte, other tokens' lands
failed. The cache did not answer probes, and concluded that its replicas were silent. Its pools were shared fairly, but
its threads were not. Each land woke 32,769 tasks, and everything else queued behind them.

A limit for each connection would have been the easiest fix, but a client could open more connections. A semaphore with
one permit for each core is never contended, and so shortens no queue. Now a token with over 1,024 reads in flight may
have only 4 tasks for each core in the runtime's queue. Each step of such a task first goes to the back of that queue.
Without this rule, the test's flood of watches fails again. The flood of reads did not fail again, on a quieter machine.
The cache peaked at 576 to 581 MiB under the reads, and at 579 to 720 MiB under the watches. We did not measure what the
extra step costs such a token.

**A client that connected during one network cut was slow to give up on the node at the next cut.** The client used the
duration of its TCP connect as the round trip, and waits three round trips for a probe. A connect whose first packet is
lost takes a second. So for the life of that connection, the client needed 3.25 s to notice silence, which is more than
a land's deadline of 3 s. Writers got a retryable error although another cache was healthy. The round trip is now the
minimum over the connect and every answer. The test of one-way cuts failed 3 times in 8 without this change, and 0 times
in 8 with it. A second test is built to fail without it.

**Wrong guesses.** We expected a full disk to give exit code 1. It gives 75, which means retryable, and we corrected the
new test. We also suspected that a file's answer stopped counting towards its token's share before its bytes had been
sent. Over HTTP/2, the test shows no such thing. The share is now tied to the bytes anyway.

Each test failed against a planted bug. The planted bugs were: no fair share, a file charged at a quarter of its size
(2,128 MiB), a cache that ignores revocations, silence treated as a final error, only one endpoint for the store, and an
ignored write error. Even the last bug gave no wrong file, because the node cache's own check caught it.
