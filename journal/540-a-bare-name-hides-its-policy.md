# 540. A bare name hides its policy

## What holds today

The example runner reports a bare name only if the draft's stack changes no file outside the runner's paths.
Otherwise it reports the full name of the check in its first path, or skips a draft that changes nothing there.

## The mistake

When [results were tied to one policy](525-a-result-counts-for-one-check.md), the runner's search of other policies was deleted, because a shared name now arrives as a full name.
But a name that only one policy defines still arrives bare, and that policy may be the root's or another project's. A runner for `app/` then passed a draft of `billing/` without seeing one of its files.
The new test had the name in two policies, like the bug that it replaced. A tester who read the change found the case with one policy, and saw the pass on a real cluster.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Search the policies again | That search failed twice on odd names |
| Read the paths of the draft's need | A need lists 20 paths, and a queued draft has no such need |
| Always report the first path's full name | A runner whose policy lies above or beneath that path would silently stop counting |
| Report that full name only if the draft has files that the job cannot see | Chosen. The server then decides, and the script reads no policy |

## What it costs

A draft with a bare name costs two more requests. If it has files outside the runner's paths, and the check's policy is not in the first path, it gets no result that counts.
