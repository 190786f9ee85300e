# 119. A loss of data founds a new trunk

## What holds today

`cluster accept-data-loss` gives the cluster a new trunk id and signing key. The best surviving replica keeps its state, and becomes the only voter of a new log. Everything old is refused by the checks that a restore already needed. `cluster rewrite-record` repairs a lost record of the log, and keeps the trunk.

## The problem

Release 0.1.0 kept the trunk id, and gave the lost numbers out again. Every cache relies on a number naming one land. So caches, gateways, clients, backups, watches, tokens and the JSON API each learned to detect *eras*, in about 60 files. Three bugs of that design were still open.

## Options

| Option | Why not |
|---|---|
| Keep the eras, and fix the open bugs | Each new consumer of a number would need its own detection |
| Feed the survivor's history to `restore` | It replays every land, so the outage grows with history |
| Change the id in running replicas | The id is in every node's key file and token. The replicas would have to hand out keys, and the folder of `init` would go stale |
| Relabel every surviving disk, and keep the log | It saves the snapshots, but needs the leap of terms and the detection of contradicting logs again |
| **A new log on the survivor's state** | Chosen |

We built only the last option. The others were rejected on paper.

## The design

The command asks each replica how far its disk is, and writes its choice to `keys/succession.toml`. That one write is the decision. Whoever writes the folder next replaces the keys and tokens of every trunk that the file names. The replicas get no order: they read the choice from their configuration.

The survivor applies the rest of its old log and relabels its state in one atomic batch, and then writes an empty log. Other disks of an earlier trunk count as empty. The argument is in `crates/server/consensus/src/succession.rs`.

| Question | Answer |
|---|---|
| Two runs at once | The folder's lock orders them. Runs on two copies of the folder draw two random ids, so neither trunk has a number twice |
| The survivor's old disk comes back | A survivor takes over only while `positions/` has nothing for the new trunk, and a sole voter answers nobody before its first record |
| A lost replica returns with old keys | Its peers refuse its cluster id. The survivor has noted the highest possible position for the old trunk, so no survey there finishes |
| A cache with old keys is cut off | The survivor has stored `revocations/TRUNK/closed`, so the cache's lease is no longer renewed |
| A revocation was lost | The token is void anyway. The survivor applies the blob store's copies, so its votes stay void too |
| The state has revoked the names of the new tokens | Each trunk's serials start 2^52 higher. We first meant to clear the revocations, but that would have revived votes |
| The survivor dies before anybody has copied from it | The configuration lists all earlier trunks, and a disk of any of them can be chosen |
| An old `node.bootstrap` meets the new key | A replica whose configuration names a survivor refuses to bootstrap |

## What it costs

Everybody needs a new token, and every node a new folder. The other surviving replicas copy a snapshot, and until then the cluster has one voter. In 0.1.0 a majority that survived kept its logs.

## What stays of the eras

- A log of 0.1.0 may hold the entry `FollowLoss`, which changes the digest. `drafts/earlier_losses.rs` replays it, with the renumbering of versions, until no such log can be opened.
- Tokens of 0.1.0 have the era in their serials. New serials keep that offset, or a revocation would miss those tokens.
- Tokens from before such a loss are refused, in place of the check of bare bases. Serial 0 is exempt, because the caches and the operator would otherwise be locked out at the upgrade.
- A replica whose committed entries a leader contradicts is still rebuilt, because it may return from a loss under 0.1.0.

The survey no longer waits for the members that an override had left without a vote. That rule served programs which left no record. The record names every machine that may get a vote, as it does when a cluster grows. So the survivor can now restart alone.

## Evidence

The simulation's `--losses` runs begin with one or two losses. The takeover is interrupted by kills, power cuts, a full disk and outages of the blob store. Old replicas return with either configuration, one disk goes back to before the loss, and the usual random faults follow.

The first run of seeds 700000 to 700599 failed on every seed. The takeover had raised a young cluster to feature level 3, where lands wait for level 4, and the lost members kept the level from rising. The takeover now raises it to the base level, as a restore does. The same 600 seeds then had 900 losses, 176,935 accepted lands and no violation.
