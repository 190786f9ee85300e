# A pull left a file behind in a folder that a landed commit had made

**Tier** 2. **Found by** an independent test of the core.

**How it showed.** The lower commit of a stack made `old/` and landed. A colleague renamed the folder. A pull then left the upper commit's new file alone under the old name, with no conflict. [A submit did the same](draft-submit-strands-a-file-in-a-folder-that-its-landed-parent-made.md).

**Cause.** The pull followed a folder only from the old base, which did not have it yet.

**Fix.** It also follows the folders of each landed commit from that commit's land.

**Cost.** A few requests, and only if such a folder has a new file and is gone.

**Test.** `a_pull_leaves_no_new_file_in_a_renamed_folder_that_a_landed_commit_made` fails without the fix.
