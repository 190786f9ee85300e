# 275. A backup is one position of the log

## What holds today

A run of `backup` gets one `LogPosition` from a replica. It copies the lands, the branches and tags, the drafts and the audit stream up to that position, and then saves its index once.
From format 6 on, the index names everything that a restore needs, except the tombstones, which must be able to run ahead. Since [entry 515](515-a-backup-is-whole-and-belongs-to-one-trunk.md), it holds no list of voided votes.

## The problem

A run read the end of each feed at another time, and the hooks, the audit stream and the voided votes lay outside the index.
That gave [results for lands that the backup lacked](bugs/ops-restored-result-lets-an-untested-tree-land.md), and [old hooks and revived approvals](bugs/ops-backup-after-a-restore-keeps-the-old-hooks.md).

## The options

The options were compared by reasoning, and only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| Where does a run end? | Cut each feed by the lands that its events name | The old way. Each new kind of event must be added by hand, and an audit event names no land |
| | Read all ends twice, until they agree | Never ends on a busy cluster. It remains only for nodes of 0.2.0, for up to 60 s |
| | The replica tells its counters after one entry | **Chosen.** They come with the page of voided events, so that few revocations can fall between the two |
| Is an index saved on the way? | Yes, as before | The state records the order of the feeds only once there is a hook, and never for revocations. So no earlier moment is known |
| | No | **Chosen.** Clusters with drafts and a revocation had lost those saves already |
| Where are the hooks? | In files that the index names | An old file holds the secrets of removed hooks. But deleting it breaks the index of an overlapping run |
| | In the index | **Chosen.** They are few |
| Which audit events count? | All listed files, cut at the position | A killed run leaves later events, and the restored cluster then cannot continue the backup |
| | The files that the index names | **Chosen** |

The hooks and the voided votes have no history. A run reads them before the position, and starts again if the position shows another version of either.

## What needed care

- A run with a `read` token may overtake an administrator's run without knowing of it. So an index's name has the end of its audit stream, an index with a longer stream is not deleted, and a reader takes the stream and the hooks from that index.
- A revocation or a repair moves no feed. So each save also raises a generation, which decides between indexes of one position.
- We first meant to write format 6 always. But a cluster can go back to 0.2.0 until its last replica is upgraded, and its backup must then be readable. So the format rises with the cluster's feature level, or when a landed file is lost.

## What it costs

An interrupted run adds nothing, and the next run reads the contents that it copied. A first backup must therefore be allowed to finish.
