# Full disks made healthy logs look damaged, and the cluster never came back

Tier 1. Cases: `runs-full-disks-make-the-logs-look-damaged`.

**How it showed.** After full disks and an orderly restart, two of three replicas called their logs garbled. No leader was elected.

**Cause.** A full disk leaves an empty newest log file. `raft-engine` gives that file a header of version 1, which has no alignment field. Our check of the alignment then read the first batch as that field.

**Fix.** The check applies only to a header of version 2. Logs that already have the older header open again.

**Test.** `an_empty_newest_file_is_no_damage_at_any_later_start` in `crates/server/consensus/tests/cluster/log_files.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and found nothing.

**Cost.** None.
