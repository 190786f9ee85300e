# A land was lost because the blob store's acknowledgement was never checked

Tier 1. Cases: `log-old-copy-beneath-the-mount-point-takes-contents`, and a power cut of SeaweedFS 4.18.

**How it showed.** The store lost or hid a content within seconds of its put, and the acknowledged land could not be read. A repair with `restore --store` also exited 0 after writing beneath a bare mount point.

**Cause.** The replicas dropped their copies half a second after the put. Any folder with a subfolder `founders` passed for the store, and `restore` required not even that.

**Fix.** [The replicas retain contents until they have read them back, and a folder must hold the newest seal](../127-retain-and-read-back.md). `restore --store` requires `founders` if the file belongs to an existing cluster.
It cannot know the seal, so it still takes an older copy for the store. `verify` then shows that nothing was repaired.

**Tests.** `retention` in `crates/server/node`, and `a_repair_is_refused_while_the_volume_of_the_blob_store_is_away`.

**Cost.** Up to 2 GiB more on each replica's disk, and one read of each new object.

**Attempt to break it.** Three ways were left, and each now has a test.

| How a land was still lost | Fix | Test |
|---|---|---|
| A land above 2 GiB, or a submit above 1 GiB, copied its contents from staging straight to their permanent keys. Nothing retained them or read them back | They pass through the log as uploads that count as named at once. They cost no quota again | `a_land_that_is_too_large_for_the_log_survives_a_store_that_forgets_it` |
| An import at 200 MB/s fills the room of 2 GiB in 11 s, while Linux writes back after up to 35 s | Contents in a bucket stay for 45 s in any case. Rounds of reading back overlap, because separate rounds would have halved the ceiling of 4 GiB in 45 s (95 MB/s, computed) | `contents_that_a_bucket_has_just_acknowledged_do_not_make_way_for_new_lands` |
| A restore wrote beneath a mount point, and the new cluster started on the volume, which lacked the contents | A bootstrap reads one file of each of the 32 newest lands | `a_restored_cluster_does_not_start_on_a_store_that_lacks_its_contents` |

One commit of 3 GiB was imported into a folder store. Right after the acknowledgement the replica was killed, and the store's newest 1,900 MiB were deleted. Before the fix, `verify` found landed files missing.
After it, the replica put 2,025 objects again, and nothing was missing. The import took 48 and 78 s before, and 59 and 71 s after, in a debug build on an overloaded machine, so the cost is not known.

The floor first shared the backlog's bound. The simulation, whose backlog can be 4,000 bytes, then stalled on 6 of 40 seeds, because the bound had become a rate. The floor now has 4 GiB in any case.
An ordinary upload and a separate mark lost on paper: the upload crowds the room, and can be moved to staging again before the mark arrives.

Two gaps stay, and neither loses a land. A repair into an older copy of the store leaves the backup intact, and the replicas refuse that copy.
A draft's contents are not retained. As held uploads they would be readable for hours, but nothing would read the staged copy back, and each save would load the log as a land does. That was not built.

A cluster of one replica was also run with its store away, on an older copy, restarted on that copy, and restarted on an older disk. It acknowledged nothing in any of those, and reused no number.
