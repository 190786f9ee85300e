# A fallback of another trunk made an undecided land look refused

Tier 2. Found by the independent check.

**How it showed.** A client's `fallback=` URL named a node of another cluster, which nobody noticed, because a fallback gets no request while all is well.
When the client's own cache stalled, `land` exited 1 with `wrong_trunk`, and its hint said to run `pull --reattach`. The request that waited at the stalled cache could still land.

**Cause.** The client took any answer that is not retryable for the call's verdict. But `wrong_trunk` speaks only of the node that sends it.

**Fix.** A fallback's `wrong_trunk` now counts as that node being unavailable. The call goes on waiting for its own region, and at worst fails with a retryable error. Reads and feeds take the same path.

A wrong URL that is not a fallback still ends a call at once. We left that, because it is also how every client learns of a restore, and retrying there would hide that news for as long as one node is down.

**Test.** `a_fallback_of_another_trunk_gives_no_verdict` in `crates/server/http/tests/server/failover.rs`. The check's scenario `fallback_is_another_trunk` uses two real clusters, and failed against a binary without the fix.
