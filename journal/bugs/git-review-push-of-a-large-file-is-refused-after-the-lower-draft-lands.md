# An upper draft's edit of a large file was refused

Tier 4.

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** Two stacked commits edited a file of 1.2 MB. The lower one was amended and landed, and the rebased upper one was refused for holding its changes.

**Cause.** The comparison kept a table of all lines, so it gave up at 4 MiB for the four versions together. Doubt refuses the push.

**Fix.** A first pass adds the hashes of the old lines to a fixed array, and subtracts those of the new lines. Only lines whose slot is not zero enter the table.

**Cost.** A comparison takes 29 MB beside the four versions. It still gives up if they have over 256 MiB together, or if the table would pass 400,000 lines.

**Test.** `an_upper_draft_edits_the_large_file_of_its_amended_and_landed_lower_draft`
