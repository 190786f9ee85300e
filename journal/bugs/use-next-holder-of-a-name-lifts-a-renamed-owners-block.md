# A name's next holder lifted a renamed owner's block

**Tier** 1. **Found by** an independent test of the fixes to rights and sign-in.

**How it showed.** The owner `sam` blocked a draft, and was renamed. Another person got the name `sam`, and voted. The draft landed.

**Cause.** A draft's record holds one vote for each name, so the second vote erased the first. A restore had a second way to lose it: the revocation of a later approval voided every earlier vote under that name.

**Fix.** The record remembers under which names somebody has blocked. If such a name has moved, [the blocks are worked out from the events](../388-a-vote-knows-its-account.md). A restore never voids a block.

**Cost.** Each judgement of such a draft reads its events. A direct land under the id of a draft that was ever blocked takes a second proposal.

**Test.** `the_next_holder_of_a_name_cannot_lift_the_block_of_its_former_holder`.
