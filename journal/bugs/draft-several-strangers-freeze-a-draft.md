# Several strangers together kept a draft's creator from saving it

Tier 2. Cases: `draft-several-strangers-freeze-a-draft`.

**How it showed.** Six strangers each saved a version of a draft, and filled their own room with comments. The creator's save was then refused as too large. Two tokens could do more: one saved a file that the other owned, and that owner filled the whole history.

**Cause.** The creator's share was compared with what everybody had written. Owners had no limit but the whole history, although whoever saves a version chooses its owners.

**Fix.** From feature level 4, the creator may add a quarter of the history whatever others have added. While the newest version is not the creator's, everybody else stops at half, and a draft that has reached half does not land, because an owner could not block it. After the creator's next save, the owners and checks of that version have the rest. So does a first vote by anybody else.

**Test.** `strangers_who_make_each_other_owners_leave_room_for_the_creator_and_a_reviewer` in `crates/cli/tests/e2e/review/hostile.rs`. It failed with the binary from before the fix.

**Attempt to break it.** An independent review read the shares. A draft in which an owner's block could be refused for want of room does not land, and a withdrawal always succeeds. It ran the test, and found nothing.

**Cost.** A colleague who has taken a draft over can land it only until its history has 2 MiB, where it was 4 MiB. Applying a command about a draft reads up to three more rows. Over a hundred tokens together can still fill a history with first votes.
