# A refused push can land later

**How it showed.** In `trunkline-simulation --regions --seeds 1 --first 8013211`, a direct land was refused as `policy`, and was on the trunk.
In the independent check, the retry of a branch's creation got `403 forbidden` although the branch existed.

**Why.** The log keeps a late copy of a refused land from landing only if the request has a `retry_id`. The simulation called the replica directly, and sent none.
I first concluded that no push had one either. That was wrong: the crate `client` has given one to every land since d7769ee1.
But the gateway sends a push a second time if the cluster asks for reused contents, and each send got its own id. So a refusal of the second did not stop a late copy of the first.

Changes to branches and tags had both halves of the same fault. The caller's right was checked before the receipt was read, and a refusal was not recorded.

**The fix.** Both sends of a push share one id, and the simulation sends one as every client does. A forbidden change to a branch or tag is recorded as refused, and then its receipt is read.
`names_are_permanent_and_only_release_owners_give_them` tests both halves. No test delays the first of a push's two sends.

Commands of 0.1.0 send no id. [The promises](../../docs/design/promises.md) say what that means.
