# An upgraded backup job did not recognise its own last event

Found by an independent test of the operator's tools. Case: `ops-upgraded-backup-job-is-refused-after-a-guard`.

**How it showed.** A job of release 0.1.0 had saved a check's result without its guard. Each run of the upgraded job was then refused, as if the cluster had another history.

**Cause.** Events were compared by the hash of their whole encoding. The lists of voided events used the same hash, so they would not have matched such an event either.

**Fix.** The comparison ignores the fields that the stored event lacks. A list of voided events also holds a hash of only those fields that every release knows.

**Cost.** Those lists are twice as large.

**Test.** `an_event_is_recognised_without_the_fields_that_an_older_program_has_dropped` in `crates/admin/backup/src/drafts.rs`.
