# A log between imported tags listed commits of the older release

**Found by** an independent test that went through a week's work on an imported project.

**How it showed.** `log 3.1.2..3.1.3` listed 55 changes where Git lists 16.

**Cause.** Every branch starts at the trunk. Two Git branches that part later therefore each get their own lands for their shared commits, and `log` compared only numbers.

**Fix.** A range walks both histories forward from their fork, for as long as they hold the same Git commits. Leaving out every shared change id was rejected, because that would also hide picked changes.

**Cost.** Two small requests for each shared commit. A commit that the older release has only through a merge is still listed.

**Test.** `imported_commits_are_found_on_branches_and_in_folders_and_listed_once`
