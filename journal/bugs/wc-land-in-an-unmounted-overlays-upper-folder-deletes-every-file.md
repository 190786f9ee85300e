# `land` in the upper folder of an unmounted overlay deleted every unchanged file

Tier 1. Cases: `wc-land-in-an-unmounted-overlays-upper-folder-deletes-every-file`.

**How it showed.** The README of an unmounted overlay points to `.trunkline/layers/upper`. `land -m` there exited 0, and left 1 of the trunk's 300 files.

**Cause.** The upper folder holds the real state, so it passed for a plain checkout whose other files were all deleted.

**Fix.** Commands refuse a root that is such a folder. To catch a rescued copy too, an overlay checkout has a marker in its state folder. A marked working copy that is not a mounted overlay is accepted only if it lacks no tracked file. A marker in the lower layer would have depended on the node cache's version.

**Test.** `the_upper_folder_of_an_overlay_does_not_pass_for_a_checkout` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. It failed without the fix.

**Attempt to break it.** An independent review copied the upper folder of an overlay that a0f6f1e had made, and the copy passed for a checkout. Now any command in a mounted overlay writes the marker, and the kernel's attributes on an upper folder count as a marker too. `the_upper_folder_of_an_overlay_without_a_marker_does_not_pass_for_a_checkout` failed without that change, and a second review read it and found nothing.

**Cost.** A whole copy of a mounted overlay that has an uncommitted deletion is refused, until the user removes the marker that the error names. One copy cannot be recognised: one made without extended attributes, of an overlay that a0f6f1e made and in which no newer command has run. It has the same bytes as a plain checkout whose other files were deleted. Its missing files [become conflicts](wc-copy-of-an-old-upper-folder-deletes-every-file.md).
