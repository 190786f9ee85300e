# A rename after a restore ended a block from release 0.2.0

**Tier** 1. **Found by** an independent test of mixed releases.

**How it showed.** Sam blocked a draft under 0.2.0. After the upgrade, a read token backed up. In the restored cluster Sam got a new name, and the draft landed.

**Cause.** The vote names no account, and the backup does not say who had the name. So the block passed for that of somebody who is no owner.

**Fix.** [Such a block counts as an owner's](../441-a-restore-doubts-what-its-backup-cannot-show.md) while its name is in doubt.

**Cost.** A block by somebody who is no owner holds too, until an administrator gives out its name again.

**Test.** `a_block_whose_account_a_restore_has_lost_holds_until_its_name_is_given_out`.
