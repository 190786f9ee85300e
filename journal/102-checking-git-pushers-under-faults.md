# 102. Checking Git pushers under faults

## What holds today

- `trunkline-faults git` runs the real `git` program against two gateways while nodes fail. [Fault testing](../docs/design/fault-testing.md#git-clients) lists its checks.
- Each commit appends its own name to a few files. The checker's model is a map from paths to text, and computes no Git id.
- The run has its own record and checker, so the seeds of the older runs keep their schedules.

## The problem

The gateway's tests each set up one situation. Nothing showed that pushes stay correct when many clients retry, switch gateways and rebase while nodes fail.
The existing checker could not judge them. It knows a land by its change id and its base, and a Git client knows neither.

## How a lost update is recognised

We considered three models, and built only the last.

| Model | Drawback |
|---|---|
| Compute each push's base, and apply the land rule | The checker would repeat the gateway's reasoning about chains, which is the part that is most likely to be wrong |
| Record the old and new blob ids of every pushed commit | A rebase makes new versions of each commit, and the checker would need SHA-1 to compare them with the trunk |
| Let each commit append its name | The pushers cannot delete or rename files |

With appends, the right text of a file depends only on the order of the lands. It does not depend on bases, rebases or retries. Git's `union` merge driver resolves every conflict
by putting the local lines last, so the clients need no logic of their own. The native writers add the deletions and the modes, and turn files into folders.

## Can the run fail?

`tools/faults/tests/faults/git.rs` plants a violation of each promise in a record. We also broke the gateway in two ways, and ran the short form against each.
The report (`b393457:reports/git-gateway.md`) has the results.

## What went wrong with the tool

With 200 pushers on an overloaded machine, the faults came about every 20 s, although their pauses add up to 6 s. We guessed that starting processes blocked the one task that polled all clients, and gave each client its own task.
That guess was wrong, or only part of the cause: the faults then came about every 15 s, with pauses of 4 s. We did not look further.

## What it found

The runs found no violation. The [four bugs](bugs/README.md#found-while-reviewing-the-git-gateway) of the same review came from reading the code and from trying unusual commands by hand.
