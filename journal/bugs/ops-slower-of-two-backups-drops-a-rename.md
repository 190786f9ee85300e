# The slower of two backups dropped a rename

**Tier** 1. **Found by** an independent test of the operator's tools.

**How it showed.** Two backups overlapped, with only a `token bind` between their starts. The earlier one ended last. After a restore, an author's approval under her other name let her draft land.

**Cause.** Both runs raised the same generation by one, so their positions were equal, and the last write counted. If the earlier run had an admin token and the later one a read token, the earlier one even had the greater position, by its audit events.

**Fix.** A run also adds the length of the cluster's audit stream to the generation, and a read token can see that length. The generation is now compared before the saved audit events. An index with more of those events is still kept, and still supplies them.

**Limit.** This orders runs that start from one index, or from indexes whose generations are in order. By reasoning, a third overlapping run can still disturb the order, if it saves a further land with a lower generation between the starts of the two. That has not been reproduced.

**Test.** `a_slow_backup_that_ends_last_does_not_drop_the_rename_that_a_later_one_has_saved`.
