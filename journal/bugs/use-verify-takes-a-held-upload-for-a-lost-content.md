# `verify` missed a lost content while the replicas held an upload of the same bytes

Tier 2. It has no case.

**How it showed.** The blob store lost a landed content, and a client then uploaded the same bytes without landing them. `verify` exited 0. The file would have become unreadable when the upload expired. This was found by reading, after `verify` had passed once in run 2611 of the independent check.

**Cause.** A replica looks for an object in its own state before it asks the blob store. For `verify` it left out staged copies, but not held uploads.

**Fix.** A replica gives `verify` its own copy only if write-behind is still to store that copy. That is so for the backlog, and for an upload that a land has named.

**Test.** `verify_is_not_fooled_by_an_upload_that_no_land_has_named` in `crates/cli/tests/e2e/backups.rs`. It failed with the program from before the fix.

**Attempt to break it.** The replicas keep their copy for about 0.5 s after its put. An object that was deleted at once after its put passed `verify` three times out of three, and failed it a second later. The content is still readable during that time, so this is like a loss just after `verify` has read the object. It explains run 2611, whose scenario trusted an outdated gauge of the backlog. An independent review ran `verify` 23 times beside lands of small and 4 MB files and a paused replica, and got no false alarm.

**Cost.** For each batch in which `verify` meets an uploaded copy, the replica reads the ids in all named uploads.
