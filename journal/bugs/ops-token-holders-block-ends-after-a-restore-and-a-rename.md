# A token holder's block ended after a restore and a rename

**Tier** 1. **Found by** an independent test of the operator's tools.

**How it showed.** An owner blocked a draft with a token, and the name was then bound to their account. A read token backed up. After the restore, the owner got a new name, and the old one went to a newcomer. The draft landed.

**Cause.** The restore marked only the blocks from before feature level 6 as doubted. A token's block names no account either.

**Fix.** The restore marks each block that names no account, unless the backup shows who had its name.

**Cost.** Where people sign in, and the backup's audit stream does not explain the names, a token's block counts as an owner's until it is withdrawn, even if its holder is no owner.

**Test.** `a_token_holders_block_outlasts_a_restore_and_the_passing_of_its_name_to_another_person`.
