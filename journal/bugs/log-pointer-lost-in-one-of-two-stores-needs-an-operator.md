# The loss of a pointer that three replicas never use stopped them

Tier 3. [The fix for lost pointers](lost-record-and-pointer-go-unnoticed.md) caused it.

**Who found it.** An independent test of that fix.

**How it showed.** One of two stores lost `newest-commit`, and all three replicas restarted. Lands waited for `cluster rewrite-record`.

**Cause.** A survey required both pointers, although only a sole voter notes commits.

**Fix.** A survey needs the pointer to the newest commit only if the best log has a sole voter. The leader's next record writes the pointer again.

The pointer to the newest record is still needed in each store. [The other store cannot safely stand in for it](../385-what-a-lost-pointer-may-hide.md).

**Cost.** None.

**Test.** `several_voters_need_no_pointer_to_the_newest_commit` in the simulation.
