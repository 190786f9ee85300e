# After a power cut, a single replica could not open its database

- **Tier:** 1.
- **Found by:** the controls for [a zeroed pointer](log-power-cut-zeroes-a-pointer.md), once.
- **How it showed:** On ext4 with `data=writeback,discard`, the replica reported "No such file or directory" and waited for peers to copy from.
- **Cause:** This is inferred from the message, because the disk was not kept. `fjall` renames a new `current` over the old one in each table. If a power cut zeroes that file, it names the list `v0`, which is long gone.
- **Fix:** If `current` is unsound, a start finishes the rename. The temporary file must name the newest list and have its checksum.
- **Cost:** None.
- **Test:** `a_power_cut_that_zeroes_the_name_of_the_list_of_files_costs_nothing`.
