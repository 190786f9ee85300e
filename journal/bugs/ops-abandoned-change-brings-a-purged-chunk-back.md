# A change that was given up brought a purged chunk back

- **Found by:** a review of what the journal left open.
- **How it showed:** A change had a purged file's chunk waived, uploaded it, and never landed. The servers held the secret again while `purge status` said `done`.
- **Cause:** Nothing looked at a waiver once it was logged.
- **Fix:** The status waits for such a change, and the leader repeats the purge when its uploads would expire. See [entry 342](../342-taking-a-waiver-back.md).
- **Cost:** A purge that was done shows as waiting while a cleaned copy is on its way.
- **Test:** `a_purge_is_not_done_until_the_chunks_of_a_change_that_was_given_up_are_erased`.
