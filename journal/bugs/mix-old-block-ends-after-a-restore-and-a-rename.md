# A block from release 0.2.0 still ended after a restore and a rename

**Tier** 1. **Found by** a reading of [an earlier fix](mix-rename-after-a-restore-ends-an-older-block.md).

**How it showed.** Sam blocked a draft under 0.2.0, and the draft landed in a restored cluster. There were two ways:

- A read token had backed up. After the restore, Sam got a new name, and `sam` went to a token or to another person.
- An administrator backed up over ten minutes after the block. Sam was then renamed, and only a read token backed up again.

**Cause.** The block counted as an owner's only while its name was in doubt.

**Fix.** [The restore marks the block itself](../470-a-doubted-block-stays-doubted.md).

**Cost.** Such a block by somebody who is no owner holds until it is withdrawn.

**Test.** `a_block_whose_account_a_restore_has_lost_outlasts_the_passing_of_its_name_to_another_person`. The second way was checked on real processes with a shifted clock.
