# A land was lost because the blob store's acknowledgement was never checked

Tier 1. Cases: `log-old-copy-beneath-the-mount-point-takes-contents`, and a power cut of SeaweedFS 4.18.

**How it showed.** The store lost or hid a content within seconds of its put, and the acknowledged land could not be read. A repair with `restore --store` also exited 0 after writing beneath a bare mount point.

**Cause.** The replicas dropped their copies half a second after the put. Any folder with a subfolder `founders` passed for the store, and `restore` required not even that.

**Fix.** [The replicas retain contents until they have read them back, and a folder must hold the newest seal](../127-retain-and-read-back.md). `restore --store` requires `founders` if the file belongs to an existing cluster.
It cannot know the seal, so it still takes an older copy for the store. `verify` then shows that nothing was repaired.

**Tests.** `retention` in `crates/server/node`, and `a_repair_is_refused_while_the_volume_of_the_blob_store_is_away`.

**Cost.** Up to 2 GiB more on each replica's disk, and one read of each new object.
