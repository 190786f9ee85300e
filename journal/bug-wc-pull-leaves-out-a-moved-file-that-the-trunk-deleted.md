# A stopped pull left a moved file out of its commit if the trunk had deleted that file (open)

Tier 2. Cases: `wc-pull-leaves-out-a-moved-file-that-the-trunk-deleted`.

**How it showed.** A pull stopped at a file that a commit had edited and the trunk had deleted. The user moved the file over a tracked file, or rewrote and renamed it. `land` then landed the commit without that file. Its text stayed in the working copy, and `status` listed it as not committed. The land deleted nothing from the trunk.

**Cause.** The pull finds no new name for the file, and concludes that the user has accepted the trunk's deletion. [The refusal for such files](bug-wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md) applies only if the trunk still has the file.

**Fix.** None. Commit c49accba applied the same refusal here, and let `revert PATH` confirm the deletion. That made the case hold. We undid it, because its advice could lose work, whereas this bug loses none. Another attempt must name the file that is gone, and must offer a confirmation that changes no file.

**Test.** Only the case shows it.

**Attempt to break it.** We ran 20 variants against c49accba with the real program in a plain checkout. They covered removed files and folders, `NAME~local` files, a file against a folder in both directions, and several conflicts at once. `revert` of the conflicted paths ended every such refusal. But we found two faults.

- If the user had replaced the file with a folder of the same name, the advised `revert` [deleted the new files in that folder](bug-wc-pull-advises-a-revert-that-deletes-a-new-folder.md). Without c49accba, that pull continues and keeps them.
- A user who carried the edit over to another file and removed the conflicted one met the refusal, although that is a common resolution. Neither the refusal nor `status` named the removed file. Both listed only the file with the new edit, so a user could easily take that for the `PATH` to revert.

**Cost.** None.
