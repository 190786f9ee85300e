# An import failed while a replica could not derive its trees

Tier 3. It has no case.

**How it showed.** The only replica's folder `derived` was made unusable during an import. The import waited for 120 s and failed with "still deriving". At 978f3a5 it had finished.

**Cause.** Since 2b48c8a2, an import reads the newest entry of the trunk's log before each land. The replica waited for intact derived data before every such read, although the log of the whole trunk uses none.

**Fix.** The log of the whole trunk is read from the state alone.

**Test.** `the_log_of_the_whole_trunk_needs_no_derived_data` in `crates/server/node/tests/replicas/derived.rs`. It failed without the fix. The same import now finishes.

**Attempt to break it.** A review read the change, and ran `log` at the head, at an older number, at 0 and beyond the head. The counts were right, and the last failed. The replica still waits until it has reached the number. The review did not stop derivation.

**Cost.** None.
