# `pull` left a commit that could not land

Tier 3. It has no case.

**How it showed.** `a_day_in_a_plain_checkout` failed with `TRUNKLINE_SEED=770100092`. A commit had a new file outside the checkout's paths. The trunk renamed an edited file to a path beneath that file, and the pull followed the rename. The server then refused the commit, because it put a file in the place of a folder.

**Cause.** Such a file meets the trunk's files when `land` adds its path to the checkout. The pull had already added the new name, so that step found nothing to merge.

**Fix.** A pull does not follow a rename to a name beneath a path of the local work that lies outside the checkout.

**Test.** `an_edit_does_not_follow_a_rename_to_a_path_beneath_a_committed_file` in `crates/client/working-copy/tests/working_copy/own_versions.rs`. It failed before the fix was written.

**Attempt to break it.** A second reader read the change, and ran no variants by hand. It only turns a followed rename into a conflict, and only for local work outside the checkout's paths.

**Cost.** The edit then becomes a conflict under its old name.
