# A late copy of a land was accepted after the policy had refused that land (open)

Tier 2. Cases: `draft-late-copy-lands-after-a-refusal-by-policy`.

**How it showed.** One of 2,000 new seeds of the simulation found it at commit 237b3e2e (`--reviews --first 7101611 --seeds 1`). A land was first sent just as a replica was paused. Its caller sent it again, and got the refusal `policy`. Change 71 then relaxed the policy, and the refused land became change 74. On real processes, the bug shows in these ways:

| The first copy | What changed after the refusal | It landed |
|---|---|---|
| A land that waited at a paused replica, with its connection open | The policy | 23 of 23 times, and 3 of 3 on a0f6f1e |
| The same at a paused cache | The policy | 3 of 3, also on a0f6f1e |
| A land under the id of a blocked draft, at a paused replica | The block was lifted | 3 of 3 |
| A submit at a paused replica | The policy | 3 of 3 |
| The same | An owner approved | 3 of 3, also on a0f6f1e |
| A land whose caller had hung up, at a paused replica or cache | The policy | 0 of 36, checked a second or more after the node resumed |
| A land from the command `land`. A proxy broke the command's connection, kept its own to the replica or cache open, and delivered the request later | The policy | 6 of 6 |

So a node seems to drop a copy if it learns in time that the caller has gone. The command `land` and a cache that sends a land on did not show the bug with a pause alone, in 13 tries. Those tries did not check that a copy had reached the paused node.

**Cause.** A conflict is permanent, so it holds for every copy of a request. A refusal by policy is not, and it leaves no record. A copy that arrives later is judged by the policies, votes and checks of that later moment. What lands does meet the policy in force, and it lands only once. But its caller has been told that it was refused.

**Why the present HTTP API has no complete fix.** Compare two histories. In the first, the network delays one copy, a second copy is refused, the policy is relaxed, and the first copy arrives. In the second, the only copy is refused, the policy is relaxed, and the caller sends the same request again on purpose. The cluster receives the same bytes at the same moments in both. It must accept the land in the second history, because a refused id may be used again and a land without a conflict is accepted. So it also accepts the land in the first. This argument covers only requests that do not say which attempt they belong to.

**Attempt.** A prototype of six lines in `policy_gate.rs` noted the version of the policies when a land reached the gate. If the version differed when the land passed, and none of its ids had landed, the replica answered with a retryable error instead of proposing. That stopped 16 of 20 copies at a paused replica. The other four landed, presumably because the replica caught up before it read its socket. It stopped none of 12 copies in the other situations: a paused cache, a lifted block, a new approval, and the proxy. It would also have let any team's change of policy force other teams' lands to be sent again. It was not kept.

A second attempt let the caller guard its own copies, by naming the `POLICY` file in `unchanged`. The late copy was then refused, 3 of 3 times. But it still landed after a lifted block, 3 of 3 times. The command `land` cannot do this by default, because it would then refuse every land whose base is older than a change of policy. A caller who wants that protection can ask for it.

**What is left to try.** The argument does not rule out a fix for callers that cooperate. All copies of one attempt could carry the same random id, and the log could record a refusal by policy under that id and refuse later copies. That needs a new field in the protocol, a new feature level, and a log entry for each such refusal. It has not been built.
