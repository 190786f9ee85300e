# A resumed overlay hid a saved file, and `release` deleted it

Tier 1. Cases: `job-resume-hides-a-file-and-release-deletes-it`.

**How it showed.** After a reboot, an editor saved a file into the folder of an unmounted overlay. `checkout --resume` showed the old text, and
`release` deleted the saved file.

**Cause.** Neither command looked at what lay beneath the overlay.

**Fix.** No overlay is mounted on a folder that holds more than the state folder and the unchanged `README`. A shell can still write beneath a mounted
overlay, so `release` without `--force` keeps and names all other files there.

**Test.** `files_beneath_an_overlay_are_neither_hidden_by_a_resume_nor_deleted_by_a_release` in `crates/cli/tests/e2e/node_cache.rs`. It failed
without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.
