# An import took one ref or object for another, and said nothing

Tier 2. It has no case.

**How it showed.** There were three ways. `--ref main` imported the history of a tag named `main`, and not that of the branch. A file or a folder with a replace ref gave all later commits new Git ids, with no warning. A submodule link that held the id of a blob landed with that blob's content as its commit id.

**Cause.** Git warns of an ambiguous name only on standard error, which the import dropped. The import looked for replace refs only among commits. It kept the contents of blobs and links in one map by their ids.

**Fix.** The import refuses an ambiguous name, and asks for the full one. It names the first commit that writes a replaced object. The map's key tells links from blobs.

**Test.** `an_import_refuses_a_name_that_is_both_a_branch_and_a_tag`, `an_import_warns_that_a_replaced_file_or_folder_changes_the_ids` and `a_submodule_link_may_have_the_id_of_a_file` in `crates/cli/tests/e2e/git.rs`. Each failed without its fix.

**Attempt to break it.** An independent review ran imports of a mirror, of a repository with a tag named `HEAD`, and of `--ref heads/v1` beside a tag `v1`. They succeeded, and `--ref v1~0` was refused. It read the other two fixes and ran their tests. Nothing broke.

**Cost.** A script whose `--ref` is both a branch and a tag must give the full name. The warning also appears if Git is set to ignore its replace refs, although the ids then stay.
