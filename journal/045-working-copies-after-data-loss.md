# 45. Working copies after an accepted loss of data

## What holds today

Every view and manifest carries the id of the changeset at its trunk number. A working copy keeps that id and sends it with each
land, so a working copy whose base was lost is refused.

## Background

After `cluster accept-data-loss` (the override), new lands get the trunk numbers of the lost lands. A working copy knew
its base only by trunk number. So it could land on a base that it had never seen, or pull a difference from another
history. We knew this from reading the code. It was the last known way to get a wrong answer.

| Option | Verdict |
|---|---|
| A new trunk id at each override | It refuses every working copy, token and cache, even if nothing was lost. Not built |
| Count overrides, and send the count with each request | To spare unaffected working copies, every node would need a table of the trunk number at which each override happened. Not built |
| Ask for the base's id before each step | Every checkout needs one more round trip, and the two answers may come from different nodes. Not built |
| **Each view names its land** | Chosen. A manifest carries the changeset ids of the two views that it compared, which takes 64 bytes. So the client can tell which history a manifest describes |

A working copy keeps the id of its base's land. It compares that id with every answer about its base, and sends it with
a land. The replica compares the id before the land enters the log, so log entries are unchanged. That is safe because
only the override can change which land a trunk number names, and the override requires the other replicas to be down. A
checkout and a pull need no extra round trip. The exceptions are a pull that finds nothing new and `backout`, which each need one. The
cost in time was not measured.

Writing the test showed two more faults:

- **An acknowledged land could be lost before its working copy had updated its base.** The base was still valid, so ids did
  not help. The code shows that the next command would have dropped the commits and undone the files. Before it finishes
  such a land, the working copy now asks which trunk number the change id has. If there is none, it restores the stack.
- **Unaffected working copies stopped too**, with exit code 75. Their machine had seen the lost trunk numbers, and
  accepts no lower head. `pull` and `land` now compare the head with their own base instead. `head` and `checkout` still
  refuse a head below the highest that the machine has seen. That check exists to catch a rollback of every replica's disk, and
  a client cannot tell such a rollback from the override.

Both tests in `lost_lands.rs` failed before the change.
