# A block vanished when its name was given out again

**Tier** 1. **Found by** an independent test of votes, names and restores.

**How it showed.** Sam's name was bound in advance, and he blocked with his token. He was renamed, and a colleague got his old name. The draft landed.

**Cause.** The votes' events were read only if a name's history showed a move. That history forgot a holder who had never signed in.

**Fix.** The events are read for every draft that has had a block, and the history keeps every holder.

**Cost.** Judging such a draft reads all its events.

**Test.** `a_block_outlasts_the_next_binding_of_a_name_that_never_signed_in`.
