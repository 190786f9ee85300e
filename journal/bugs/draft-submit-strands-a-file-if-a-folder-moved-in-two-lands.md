# A submit left a file behind in a folder that had moved in two lands

**Tier** 2. **Found by** an independent test of the core.

**How it showed.** One land moved a folder's files, and the next deleted what was left. A draft's new file then landed alone under the old name, although a pull called it a conflict.

**Cause.** The check read only the last land in the folder.

**Fix.** It reads every land that has removed one of the folder's files. On a branch it reads all lands since the base. See [entry 475](../475-finding-a-renamed-folder-at-a-bounded-cost.md).

**Cost.** A submit into a folder that is gone lists the files which that folder had.

**Test.** `the_server_leaves_no_new_file_in_a_folder_that_has_moved_in_several_lands` fails without the fix.
