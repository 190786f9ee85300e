# One result meets two projects' checks

This is open. The case is `tools/cases/draft-one-result-meets-two-projects-checks.py`.

**Found by** an independent test of the example runner.

**How it shows.** `app/POLICY` and `billing/POLICY` both require `test` from `ci`. The runner of `app` reports a pass on a draft that changes only `billing`, and the draft lands untested.

**Cause.** A result has a name, a revision and a reporter. It does not say which project was tested.

**Why no fix is safe.** One runner that tests whatever a draft changes sends the very same request, under the very same policies, and its draft must land. The guides of 0.2.0 describe that use. So no rule on the server can accept one and refuse the other.

| Option | Why it fails |
|---|---|
| Refuse a policy whose check and reporter another folder's policy has | It refuses the documented use, and does nothing for stored policies |
| Make a result name the policy's folder | No existing runner sends it, so every check would stay unmet. If it is optional, the mistaken runner leaves it out |
| Count a result only where its guard covers the policy's folder | Most results have no guard, and a guard from a build graph may rightly leave the folder out |

**The attempt.** The narrowest refusal was built. If another folder's policy required the same check from the same reporter, a pass counted only if it had a guard. The case then held.
But 4 of the 67 tests of policies and the queue failed, such as `an_entry_waits_only_for_those_that_overlap_its_guard` and the benchmark of a busy hour. In them, one runner rightly tests several folders and sends no guard. After an upgrade, such a team could land nothing, so the change was dropped. A refusal at the policy's land would refuse the same uses.

A result never counts for a policy with another check name or another `by`, and the example runner tests only drafts that its own policy governs.
