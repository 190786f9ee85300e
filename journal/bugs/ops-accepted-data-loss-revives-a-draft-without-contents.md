# An accepted loss of data revived a draft whose contents were deleted

Tier 3. An independent test of the operator's tools suspected it from the code, and the test below reproduced it.

**How it showed.** The survivor had missed the end of a week, after which the leader had deleted an expired draft's contents. After `cluster accept-data-loss` the draft was live again, but each read of its file got a retryable error.

**Cause.** Weeks are counted in the log, so the new trunk went back to the survivor's week. The deletions in the blob store did not go back.

**Fix.** Before a collection deletes anything, it notes the first week that it keeps under `collected/TRUNK/`. The survivor reads the notes of the earlier trunks, and logs the ticks that close the same weeks. The existing marks `collected/WEEK` would not do: a restored trunk may share its store with a trunk that is weeks ahead, and would expire sound drafts.

**Cost.** One empty object for each week that has expired drafts. Release 0.2.0 writes no such note, so its deletions are not taken into account.

**Test.** `a_loss_does_not_revive_a_draft_whose_contents_were_deleted`.
