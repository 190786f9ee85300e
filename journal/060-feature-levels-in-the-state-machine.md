# 60. Feature levels in the state machine

## What holds today

- Log commands, replies and state rows are CBOR with numbered fields. The `state` crate has its own types for all of them, and
  does not import `protocol`. The replica translates refusals into errors.
- The state holds the cluster's feature level. Every log entry begins with a header that names the level it needs.
- An entry that needs more than the cluster's level is refused unread, with a retryable error.
- A running replica that meets a level above its own leaves the cluster, stays out, and asks to be upgraded in its status. A
  replica whose stored state is already at such a level exits at its start, with the same message. Neither drops its data.
- Only the state machine tests the levels up to the previous release's. A replica [proposes nothing below that level](500-one-order-of-upgrade.md).

## The problem

A replica that met an unknown command stopped, so adding a command meant upgrading all replicas at the same moment. Numbered
fields alone make this worse. An old replica would skip an unknown field, such as a new condition on a land, and would accept a
land that a new replica refuses.

## Options

None of these was measured, because the choice is about safety.

1. *Trust proposers to check the level.* One forgotten check would stop or split the old replicas.
2. *Refuse any command that does not decode.* A new replica would apply the command and an old one would refuse it, so their
   states would differ. This also misses unknown fields, which decode without an error.
3. *Name the level in a header that every version can read.* Old and new replicas compare the same two numbers, and so give the
   same refusal. We chose this. The header's level comes from an exhaustive `match`, so a new command does not compile until it
   has one.

The refusal is retryable because the log may deliver the same entry again after the level has risen.

A replica could have carried on past a raise that it does not support, until the first command that it cannot read. But a level
may also change what an old command writes, so the replica stops at the raise itself.

An entry that claims a supported level and still does not decode can only come from a bug. The replica then leaves the cluster
too, because skipping the entry could split the state.

## What was not tested

Only level 1 exists. The tests use a handmade entry of level 2 and a handmade state of level 2, and no real newer version.
