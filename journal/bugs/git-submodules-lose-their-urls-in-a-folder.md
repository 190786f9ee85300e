# Submodules lost their URLs in a folder, without a word

**How it showed.** `git submodule update --init` failed with "No url found" in a clone of a folder, and in a clone of the trunk after `import git --prefix`.

**Cause.** Git reads `.gitmodules` only at the root of a repository.

**Fix.** The fetch and the import say why, and how to add the entry. Making up a `.gitmodules` would change commit ids, and would put a file into the clone that the trunk does not have. So the submodule still needs that step.

**Test.** `a_clone_or_an_import_that_parts_a_submodule_from_its_url_says_so` in the end-to-end tests.
