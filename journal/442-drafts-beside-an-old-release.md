# 442. Drafts beside a trunk of release 0.2.0

## What holds today

Nothing of this. [The code was deleted](522-no-copying-between-volumes.md).

## The design

A trunk writes `announced/TRUNK` at its first start, or once it has reached feature level 6. A claimant without that mark may run 0.2.0.
A cluster that is restored beside such a claimant gives the contents of its restored drafts permanent keys. It also treats each week as [reopened](391-reopened-weeks.md), until that claimant is upgraded or forgotten. Each replica checks that once for each week.

## The problem

Release 0.2.0 reads no claims, so it [deleted a restored cluster's drafts](bugs/mix-old-cluster-deletes-a-restored-clusters-draft.md).

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| `restore` refuses while the old cluster answers | A stopped cluster can be started again |
| Another prefix for staging | Every reader, listing and erasure would have to know it |
| Permanent keys | Chosen. Readers already look there, and purges erase them |

## The cost

Those contents never expire, even if the old cluster was gone all along. The first start copies the contents of all restored drafts.

## A wrong guess

We suspected that a purge in the cluster of 0.2.0 erases its content for both clusters. It does not: that release finds the restored trunk among the store's founders, and waits for it.
On real processes, the restored cluster kept its small files, a draft and the shared chunks of a large file, whether it ran or was stopped during the purge. After a purge between `restore` and the first start, that start was refused.
