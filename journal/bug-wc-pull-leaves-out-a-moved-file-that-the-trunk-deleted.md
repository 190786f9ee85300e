# A stopped pull left a moved file out of its commit if the trunk had deleted that file (open)

Tier 2. Cases: `wc-pull-leaves-out-a-moved-file-that-the-trunk-deleted`.

**How it showed.** A pull stopped at a file that a commit had edited and the trunk had deleted. The user moved the file over a tracked file, or rewrote and renamed it. `land` then landed the commit without that file. Its text stayed in the working copy, and `status` listed it as not committed. The land deleted nothing from the trunk.

**Cause.** The pull finds no new name for the file, and concludes that the user has accepted the trunk's deletion. [The refusal for such files](bug-wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md) applies only if the trunk still has the file.

**Fix.** None, and we have not tried one. The same refusal could apply here. But it would also stop each user who accepts the trunk's deletion and edits another file, which is a common resolution. Such a user first needs a way to confirm the deletion.

**Test.** Only the case shows it.

**Attempt to break it.** There is no fix to break.

**Cost.** None.
