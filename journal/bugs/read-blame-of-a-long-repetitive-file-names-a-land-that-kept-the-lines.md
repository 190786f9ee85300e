# `blame` of a repetitive file named a land that kept the lines

**Found by** a review of the earlier fixes.

**How it showed.** A land dropped the oldest 70,000 of 100,000 readings, and was blamed for lines that it had kept.

**Cause.** Long texts were cut only at distinctive lines, and this text has none.

**Fix.** They are also cut at distinctive runs of 8 or 64 lines. The diff library lost step too, on 30,000 such lines. So a diff of over 256 lines is repeated with these cuts, and the shorter one wins.

**Cost.** A second comparison and nine more passes for a long diff that both adds and removes lines.

**Test.** `no_kept_line_counts_as_changed_in_a_text_without_a_distinctive_line`

**Other differences from Git.** After an import of this project's 1,623 commits, 322 of 97,060 lines in 900 files differed from `git blame`. Those of over 12 characters lay in four files.
Three were new files whose lines `blame` traces to an older file, as the manual says it does for copies. Git itself reports two of them as copies. In the fourth, two equal lines were swapped.
