# A job's FUSE folder made a shared node cache wait, and covered a hidden file

Tier 2. It has no case.

**How it showed.** A job sent a folder on a FUSE file system with `allow_other`, and the node cache asked the job's server about it. It also looked up a name there while it searched for
[mounts that hide files](job-reads-a-file-that-a-mount-hides.md). No signal ends such a wait. A job that covered a hiding mount with FUSE got an overlay, although `fusermount3` can lift that cover.

**Cause.** `fstatfs` asks the server. The search took only the folder of a mount point from the kernel's cache, and not its last name. It took every cover that could not be renamed to be permanent.

**Fix.** The kind of a job's file system now comes from `statmount`, which asks nobody (`attach/fuse.rs`). A folder on FUSE gets no overlay. The search walks a path one name at a time, and on FUSE or
an overlay it uses only the kernel's cache. A FUSE mount no longer counts as a cover that stays.

**Test.** `a_fuse_folder_that_admits_all_users_is_asked_nothing_by_the_daemon` and `fuse_over_a_hidden_file_is_not_searched_and_gets_the_job_no_overlay` in `crates/cli/tests/e2e/containers/hostile.rs`.
Both counted requests without the fix. The second got an overlay with only the rule about covers left out.

**Attempt to break it.** An independent review ran a node cache whose `statmount` failed as on a kernel without that call. A job's checkout got plain files and could be released, and `--method overlay` was refused with the usual hint. Overlays already need a kernel that has the call. The rest was only read, and nothing was found.

**Cost.** An unmount on the shared socket starts one more thread. The search makes three system calls for each name in the path of each mount on the job's file system. Neither was measured.
