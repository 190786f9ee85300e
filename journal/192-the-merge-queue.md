# The merge queue

A policy with `queue = true` sends submits through a queue that tests each on the tree that it will land on. [The reference](../docs/reference/queue.md) has the rules, and
[the design page](../docs/design/review.md#the-merge-queue) the mechanism. [193](193-driving-a-long-queue.md) has the measurements.

## The problem

Two drafts that each passed their check broke the trunk together. When 17 agents each added a package to one lockfile, one landed for each round of CI, with 153 approvals in all.

A design on paper chose the rules by simulating 40,000 changes a day on copies of Sapling's dependency graph:

| Way | Lands a day | CI runs for each change |
|---|---|---|
| A serial queue | 144 | |
| One speculative queue of 100 | 4,528 | |
| Void a result when anything that it read changes, and retry | 5,869 | 59 |
| Speculate among all changes that overlap | 39,616 | 2.1 |
| The chosen rules, with direct dependencies as the guard | 39,139 | 1.48 |

## How it is built

The alternatives below were weighed on paper, and not built.

- **The gate compares trees, and knows nothing of entries.** It could instead check that the entries in a candidate have landed, and nothing else has. That makes safety depend on bookkeeping, and reruns a check after a land that was reverted.
- **A candidate names versions, and lists only its merged files.** A full file list would repeat up to 256 entries' files in each of 256 candidates. A candidate is an event, so backups and restores needed almost no new code.
- **An entry records its own merged files.** Plans in the leader's memory would have to be rebuilt by a new leader, and invalidated by every land. A follower finds an obsolete plan by comparing the files that the plan replaces.
- **The queue rebases only just before the land.** A new version for each candidate would fill the review with versions that never land.
- **A submit that is ready enters in its own log entry.** If the leader admitted it later, two submits in a row could swap places.
- **Regional caches prefetch drafts and candidates with no code of their own.** A first attempt read the events of drafts in each cache's feed. It was deleted, because [those contents now travel as uploads](180-drafts-go-through-the-log.md), which the feed announces already.

## What changed from the paper

| The paper said | The trouble | What was built |
|---|---|---|
| A candidate holds the entries that it depends on | An entry ahead may have a lockfile that was merged with a third entry, whose other files would be missing | It also holds the entries that share a file with those |
| After three restarts an entry lets others pass | In a busy folder each passer restarts it, for ever. A stream of direct lands starts one run for each land and entry | Once passed, it takes an ordinary place at the back. Further restarts wait 1 s, 2 s, 4 s and so on |
| Each submitter has a share | A share of the whole queue throttles a bot that changes a thousand unrelated folders. A refusal makes each agent write a retry loop | 128 places for each path of a guard, and the rest wait outside |
| A run has a deadline | No one value suits all checks. An author with 128 hanging entries holds a folder for 128 deadlines | `deadline_seconds` for each check. After a miss, that author's dependent entries go to the back |
| Only the submitter may save a queued draft | Anybody could lock a colleague's draft by stacking on it | A lower draft stays open to its own authors |
| A merged file needs a new approval | Such an entry would hold its place while a reviewer sleeps | It waits outside, is rebased, and its submit goes on waiting |
| Each merge starts from the approved version | An approval of a merge in between may lack a hunk that the next merge brings back | Only approvals of the very edit that is merged survive |
| A runner sends its guard | An empty list, or a path with a wildcard, guards nothing | Empty means the default, and [a wildcard means its folder](bugs/guard-that-names-no-file.md) |
| Nothing | A failed run often has no guard, and the default may be the root | A failure keeps the earlier guard. It ejects only if the entry's whole guard is as it was tested |
| A stack is one entry | Two stacks can share a lower draft, which the first one rebases | The later entry leaves out the shared drafts, and follows their clean rebases |

## What is left

- Git's protocol version 0 cannot ask for a ref by name, so it sees only the candidates of the first 256 entries.
- Only the checks of the folders that a change touches are required. A change to a library does not run its users' checks.
- One failed run ejects an entry. Repeating a run once before that would save the candidates behind a flaky run.
- The seeded simulation has no workload for the queue. The independent check covers it under faults.
- No test covers sending an author's entries to the back after a missed deadline, or an entry that gives up its place after 30 s of errors. The share is tested only in the library.
