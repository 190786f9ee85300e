# A topic landed what an amend with more lines had taken out

Tier 1.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** An amend without a change id took a file out, added two lines to another, and was pushed straight to `main`. After a pull, a topic on the first commit landed that file.

**Cause.** The land counted as an amend only if the version had over half of the land's lines.

**Fix.** It also counts if the land has over half of the version's lines.

**Cost.** A file that shares no edit is compared twice.

**Test.** `a_topic_does_not_land_what_an_amend_took_out_that_has_added_lines_or_renamed_a_file`
