# An empty replica whose log had a volume of its own never rejoined

Tier 3. Cases: `log-empty-replica-with-a-log-volume-never-rejoins`.

**Who found it.** An independent test of the replicas.

**How it showed.** The replica waited for its disk for ever, with "Device or resource busy".

**Cause.** A log was discarded by renaming its folder, which fails for a mount point.

**Fix.** The files are deleted inside the folder. The mark `damaged` is synced first and removed last, so half a log never opens, also under 0.2.0.

**Cost.** None.

**Test.** `a_log_is_discarded_inside_its_folder` in `crates/server/consensus/tests/cluster/log_files.rs`.
