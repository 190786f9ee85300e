# `release` deleted committed work that another version of its draft had replaced

Tier 2. Cases: none.

**How it showed.** Another version of a draft landed, and `pull` copied the author's file to `.trunkline/displaced`. `release` without `--force` then deleted that copy. The cluster keeps the author's version only until it expires, and never had later amendments.

**Cause.** The copy lay in the same kind of folder as a version that met a conflict, which `release` does not keep.

**Fix.** The folder's name ends in `-replaced`. `status` names it at any base, and `release` refuses while it holds files.

**Test.** `a_release_keeps_a_file_that_another_version_of_its_draft_replaced` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review read how `pull` makes the copy, and found nothing.

**Cost.** After such a pull, the author must remove the folder or pass `--force`.
