# The upkeep of blob stores is a crate of its own

## What holds today

Write-behind, reading back, seals, the mirror, the scrub, garbage collection and the log's witness are in [the crate `upkeep`](../crates/server/upkeep/src/lib.rs). It reaches its replica only through its trait `Host`, as [drafts](118-drafts-in-a-crate.md) do.

## The problem

These files read any field of `Replica`, and three of them imported each other for a pause, a retry loop and two times. A reader could not tell what the upkeep depends on.

## The choice

The code was moved, and its behaviour was kept. The shared helpers went into `retry.rs` and `retention.rs`, which ended the circles of imports.

Erasing purged contents and copying revocations stayed in the replica, because they also serve requests and erase the replica's own disk. The mirror asks for them through the trait.

## What it costs

About 290 lines, which are mostly the trait and its one implementation. Each wait for the state and each read of it now allocates a box, which was not measured.
