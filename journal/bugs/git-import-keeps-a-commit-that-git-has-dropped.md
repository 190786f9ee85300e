# A repeated import was silent about what Git had dropped

**Found by** an independent test of the Git connectors.

**How it showed.** Between two imports, a branch was reset and a tag was annotated anew. The second import said that the cluster had both. A stale local branch also hid the newer commits of `origin` (`git-import-takes-a-stale-local-branch-silently`).

**Cause.** The comparison stopped where Git's history ended, and looked only at a tag's commit. A local branch overwrote that of `origin` in the list.

**Fix.** An imported land after Git's tip fails the import on the trunk or in a folder, and leaves a branch out by name. Annotations are compared, and deleted refs are named. Of a local and a remote branch, the descendant is taken, and diverged ones are left out by name. A `--ref` that is behind `origin` gets a warning, because the user has named it.

**Cost.** An import with an older `--ref` than an earlier one now fails.

**Test.** `a_repeated_import_names_all_that_git_has_dropped` and `an_import_takes_the_newer_of_a_local_branch_and_that_of_origin`
