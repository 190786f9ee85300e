# A submit left a file behind in a folder that its landed parent had made

**Tier** 2. **Found by** an independent test of the clients.

**How it showed.** A lower draft made `old/` and landed. A colleague renamed the folder. The upper draft then landed its new file alone under the old name.

**Cause.** The check asked whether the stack's base had the folder, and that base is older than the lower draft's land.

**Fix.** The check also counts the files of the parents that have landed.

**Cost.** None.

**Test.** `the_server_leaves_no_new_file_in_a_renamed_folder_that_a_landed_parent_made` fails without the fix.
