# Some patches wrote other bytes, or did not apply

**Found by** an independent test of hooks, search and history, and an independent test that went through a week's work on an imported project.

**How it showed.** A patch in `--json` had U+FFFD for each byte that is not UTF-8. Git refused a patch with a submodule (`use-diff-of-a-submodule-is-a-corrupt-patch`), and one that renamed a link and put a folder in its place. `--stat` gave a binary file as `+0 -0`.

**Cause.** The command decoded the patch lossily, printed a submodule's bare id, and joined every rename.

**Fix.** Such a patch is in `patch_base64`, as in the HTTP API. A submodule is written as `Subproject commit ID`. Such a link is shown as deleted and added. `--stat` marks a file whose lines it has not counted.

**Cost.** A script finds no `patch` for such a file.

**Test.** `git_applies_the_patches_of_submodules_latin_1_and_a_link_that_becomes_a_folder`
