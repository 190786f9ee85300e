# 134. One import of 3 million files for many runs

## What holds today

`trunkline-bench prepare` imports the repository once. Each run starts [a private copy](../tools/bench/src/prepared/private_copy.rs) of that cluster, with any newer version of the product.

## Preparing

The blob store takes 16 GB, and three replicas 9 GB. A whole Git repository would add about 10 GB, and its compression as much CPU as the import.
So the repository is written uncompressed, 100,000 files at a time. Each batch's blobs are deleted after `import git` has brought in its commits, while the next batch is written.
Each batch has its own object folder, because `git fast-import` does not write a blob again that an older pack holds.

With release 0.1.0, on 30 cores that other builds kept at a load of 30 to 50, preparing took 732 s. The 3 million files took 310 s, and the day of 40,000 small commits took 420 s.
The wrong guess was that those commits would take under a minute. Their time has not been profiled.

## Sharing

| Option | Result |
|---|---|
| Run on the prepared cluster itself | Each run changes the trunk, and the first newer version upgrades the data for everybody |
| Copy the replicas, and share the blob store | It copies 9 GB for each run. Runs leave their contents in the store, and two histories of one trunk write to it |
| **An overlay over the whole folder** | A replica of 400,000 files copies 130 MB when it starts. Nothing is left afterwards. It needs root |

The ports are part of the cluster's settings, so each run has its own network namespace instead of new ports. A process namespace ends every server and node cache with the run.

The cost is that the servers' files lie in an overlay. That slows the opening of a blob a little. Jobs' folders and node caches are outside it.

## What failed

Five warm node caches need up to 40 GB. Putting them in a tmpfs looked free, but release 0.1.0 cannot mount an overlay from there, and `auto` writes plain files without a word.
The first measurements were of the wrong method. The summary now names the method, and `--machines-in-memory` puts ext4 on a loop device.

The regional cache first got 15 GB of memory for a head of 9 GB. But it stops warming when the files' uncompressed sizes reach that limit, and still reports that it is warm.
A run of `single-use` then read 19 times as many contents from the origin as the region should have lacked. The limit is now 36 GB, of which the cache uses what it needs.
