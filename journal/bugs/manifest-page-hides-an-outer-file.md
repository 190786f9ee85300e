# A manifest could lack a file of the folders above its paths

Tier 2, and present in 0.2.0. The property test `manifests_that_share_pieces_agree_with_a_plain_map` found it, in about one run of a hundred.

**How it showed.** A checkout asks for its paths, and for the `.gitattributes` files in the folders above them. If a page of the answer ended with such an outer file, the next page could lack the outer files of higher folders.
That takes a selected path whose name sorts before `.gitattributes`, so it was never seen outside the test.

**Cause.** Outer files are found on the way to a selected path, and a page skipped every selected path that lay behind its cursor.

**Fix.** A page still walks to the last of those paths. Every folder that holds a skipped path and a file after the cursor also holds that last path.

**Cost.** One more lookup for each page after the first.

**Test.** `a_page_that_ends_with_an_outer_file_does_not_hide_the_next_one` in `crates/server/repo/src/manifest_pieces.rs`.
