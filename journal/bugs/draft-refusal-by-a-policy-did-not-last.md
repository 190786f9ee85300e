# A refusal by a policy did not last

**How it showed.** One copy of a land waited at a paused node while the policy refused a second copy. The policy was relaxed, the node resumed, and the refused land appeared on the trunk.

**Cause.** The log's own refusals are permanent, but a policy is judged outside the log, and its answer can change.

**Fix.** [The log remembers the refusal](../117-lasting-refusals-by-a-policy.md).

**Test.** `a_late_copy_of_a_request_that_the_policy_has_refused_does_not_land`.

**Attempt to break it.** A refused body stayed refused at a cache and at a replica after the policy was relaxed. A second `land` of either release's command landed. A body with its fields in another order is a new attempt.
