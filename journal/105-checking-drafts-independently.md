# Checking drafts, policies and garbage collection independently

## What holds today

`trunkline-faults reviews` races submits against everything that can take away their right to land, while the fault suite breaks real processes.
Its checker shares no code with the server. [Fault testing](../docs/design/fault-testing.md#drafts-and-policies) says what it checks, and the report (`b393457:reports/drafts/faults.md`) lists every run.

An administrator's submit exempts a `POLICY` file only if that administrator wrote or approved it. A draft whose history is full lands only by an override.

## The problem

The promise is that land N met the policy at N − 1, with the votes and results that stood then. A client cannot see "then". If a withdrawal and a submit overlap, either order is right.

## Options

| Option | Why or why not |
|---|---|
| Judge only the submits that no rival overlaps | It skips exactly the races that matter. Not built |
| Search for an order of the requests that explains all answers | A waiting submit lands with no request in flight, and a policy edit ties many drafts together. Not built |
| Let the server's feed of drafts name the order, and check that order against the clients' record | Chosen. It needs no search, and a server that lied about the order would be caught |

Each save, review and result carries a unique tag in its message, comment or link. The checker uses the tag to match events and requests one to one, and requires each event to follow all
that were acknowledged before its request. The events of lands give their trunk numbers, which ties the votes to the policies.

The model of policies was written from the reference page, before we read the server's code. It keeps the whole content of every version and compares contents, where the server keeps one number for each path.
One rule was taken from the code afterwards, because no page states it: `N+d7` is no conflict if the trunk holds any content that the stack has had at that path.

A checker that allows too much would pass every run. So it also checks the other direction: whenever the server says that a draft lacks something, the model must agree for some moment of that call.

The clients provide only what the server's list of needs asks for. A need that the server overlooks therefore leads to a land that the checker can fault.

## What the runs found

Six runs with 66,982 submits and 181 faults found no violation. Because the very first run passed, we doubted the checker, and planted two bugs in the state machine. The short form caught both.

We had assumed that short weeks would make submits race expiry. They did not, because a client finishes a stack long before five weeks have passed. Some clients now follow the cluster's week, and submit as it ends.

## What reading the code found

The runs use honest clients, and they could not have found [the five bugs](bugs/README.md#found-by-attacking-drafts) that we found by reading the code as an attacker.
Three of the five come from one decision: anyone may save a new version of anyone's draft. That makes taking over a draft easy, and we kept it. Each later step that trusts a draft's id must ask who wrote the version.

For the administrator's exemption we weighed three fixes.

| Fix | Why or why not |
|---|---|
| Require an administrator's submit to name a version | The `POLICY` file may be in a lower draft, and the draft's page would still show a need that the submit ignores |
| No exemption in any submit | An administrator could not land their own policy through a draft without an override |
| Exempt only what the administrator wrote or approved | Chosen. It needs no new field |

For the full history, we could have let an owner's block exceed the bound. But an owner could then block and withdraw without end, so the draft refuses to land instead.

We also saw a stranger cancel a waiting submit, by submitting the same draft and cancelling that. We left this, because the same token can cancel the submit with a save or a rebase anyway.

## What we tried without success

We looked for these attacks in the code, and found each one closed. We wrote no new test for them.

- A `POLICY` that is a symlink, has another letter case, is renamed, or is replaced by a folder.
- A stack whose first change loosens the policy for the later ones, and a land that passes the gate by including a change id that has landed.
- An import or a Git push that claims the exemptions of imported history.
- A parent that lands with other files, or on another base, to hide a conflict from its child.
- A result from the wrong token, or for an older version.
- The root, or a path beneath a file, in `unchanged`.
- A `POLICY` file that lands while the feature level rises.
