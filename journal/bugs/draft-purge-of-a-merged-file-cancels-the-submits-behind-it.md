# The purge of a merged file cancelled the submits behind it

**Tier** 3. **Found by** an independent test of the core under load.

**How it showed.** An administrator purged a file that the queue had merged for one entry. Each submit that then needed a candidate behind that entry was cancelled, with the advice to take out a file that it did not touch.

**Cause.** A new candidate stages the merged files of the entries ahead again, so that they live as long as it does. That step left out the purged files of versions, but not the purged merged files. The refusal is not retryable, so it ended the submit.

**Fix.** The step leaves out purged merged files too. The entry ahead leaves the queue when it tries to land, and those behind it get new candidates.
A purge that is logged in the instant between the filter and the staging can still cancel one submit, which can be sent again.

**Cost.** None.

**Test.** `the_purge_of_a_merged_file_cancels_no_submit_behind_it` fails without the fix.
