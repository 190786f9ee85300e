# The replicas still held uploads after some runs, which was no fault

Tier 3. It has no case.

**How it showed.** After the runs of large lands on separate machines, `trunkline_uploads_held_bytes` was 737 KB (`reports/fleet/large-lands/e-move.json`).

**Cause.** That gauge counts uploads that no land has named. The replicas keep such an upload for `upload_keep_s`, which is three hours by default, because its land may still come. A reading at the end of a shorter run therefore cannot show a leak. We did not trace which requests had sent those uploads.

**Fix.** None is needed.

**Test.** `an_upload_that_no_land_names_expires_and_never_reaches_the_store` in `crates/server/node/tests/replicas/contents.rs`. Each seed of the simulation also ends only when no replica holds an upload.

**Attempt to break it.** A review read only this explanation. It shows that the reading was no evidence of a leak, but not which requests left the uploads.

**Cost.** None.
