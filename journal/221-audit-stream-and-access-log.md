# 221. The audit stream and the access log

## What holds today

The state machine appends each audit event in the step that causes it. Each node writes its own access log, outside the replicated state. [The reference](../docs/reference/audit.md) describes both.

## Problem

Nothing recorded who had created a token, overridden a policy, or read a folder.

## The audit stream

The options were judged by reasoning, and only the chosen ones were built.

- **An entry of its own after each change** would be lost if the proposer died in between. So `Command::Audited` wraps the change, and a receipt stops a duplicate from making a second event.
  Raft changes its members outside the state machine, so those requests are recorded first, and their kinds say "requested".
- **The time** cannot come from a changeset's header, which an administrator can choose. A land that changes or overrides a policy carries its proposer's time. A restored land carries none, and so makes no second event.
- **In a backup,** the stream lies beside the index. Runs with a read token and with an admin token may share a backup, and the former could not keep such a part of the index current.

## The access log

A checkout makes many calls, so calls that only fetch are logged once a minute for each token and address. Leaving them out would have let a client read everything without a line.
For the same reason, a line is written when its request is dropped, and not only when it is answered. Failures without a token are logged once a second for each address, or anybody could quickly push the older lines out.

At first only a manifest marked a checkout. That missed mounts, and the checkouts that [list their files themselves](207-machines-list-long-selections.md). A request for a view now counts too.

In a profile of caches that logged 1,000 exchanges per second, the log's own functions and JSON encoding had under 0.2% of the samples. That leaves out their allocations and the kernel's writes.
The main job has not been timed with and without the log.
