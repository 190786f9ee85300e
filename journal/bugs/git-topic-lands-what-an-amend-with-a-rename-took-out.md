# A topic landed what an amend with a rename had taken out

Tier 1.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** An amend without a change id took a file out, renamed another, and was pushed straight to `main`. After a pull, a topic on the first commit landed that file.

**Cause.** The land shared no path and no content with the version.

**Fix.** [A push with the commit's author, date and subject need not share an edit](../465-an-amend-that-lands-outside-its-draft.md).

**Cost.** A reviewed commit is refused if an unrelated one with its author, date and subject was pushed without a review. An amend that was itself reviewed and shares no edit is still missed.

**Test.** `a_topic_does_not_land_what_an_amend_took_out_that_has_added_lines_or_renamed_a_file`
