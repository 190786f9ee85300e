# An undone author returned with the author's own version

**Tier** 2. **Found by** an independent test of votes, names and restores.

**How it showed.** Eve saved over Ada's draft. Ada saved a second version, then her first, and then the second again. Eve could cancel the submit. She also could if she had restored the first version herself.

**Cause.** The second version was remembered with Eve among its authors. And a save of an earlier version made its saver an author of it.

**Fix.** A save of an earlier version adds nobody. It also removes the undone authors from the versions that its saver has made.

**Cost.** A colleague whose save the author has undone does not return with a version that the author had built on that save. They can still block the draft if they own its files.

**Test.** `an_undone_author_returns_only_with_their_own_work`.
