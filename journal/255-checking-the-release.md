# 255. Checking the release

## The problem

The independent check had never met a peer that lies, erased a content from a bucket, or played the queue on Garage. Its own corrections had no second reader.
[The reports](../reports/check/README.md) have the results.

## How an outsider plays a lying peer

| Option | Verdict |
|---|---|
| Damage a real peer's files | Kept from before. It cannot swap two files, or lie about a length |
| Write a peer from the protocol | Not built. The protocol has no page, the check may not read the product, and the wire format was changing |
| Relay the cache's answers, put the mock's port and certificate into each offer, and spoil what a real peer sends | Chosen. It needs to know only what an offer looks like |

The scenario first requires that the mock is believed when it tells the truth. Otherwise a refused handshake would pass for a caught lie.
The mock's first certificates took so long to make that the machine did without peers, so each lie is now repeated until the mock has been asked.

## A second reading of the check's corrections

| Correction | Verdict |
|---|---|
| Commit c390f977 formatted 34 files | The syntax trees differ only in split imports, and in lists that were written as one string. No rule changed |
| A failure on a replaced candidate may eject an entry | Sound. The tested tree must equal the entry alone at the head, within the guard |
| A `direct` name needs no check of its own folder | Sound. Each folder that a `POLICY` file governs is still judged by itself |
| A waiting submit on a branch is judged until it ended | Sound, but it sees less. If no answer says that the draft landed, any later policy can excuse it. Its planted violations are still found |
| The mixed load is judged without the scenarios' numbers | Sound. They are numbers of other trunks |
| `verify` may list replicas that it cannot reach | Sound. Only lines that name a stopped replica are left out |
| The deadline for reading a region's contents | [Entry 200](200-checking-features-by-their-own-workloads.md) says that each read has its own. There is one, of 60 s plus 20 ms for each content. No promise names that time |

## One more wrong rule

Run 7101 faulted five candidates. A draft and the trunk had both deleted a file, the draft was rebased, and a later land created the file anew.
The judge replayed the author's deletion, which the rebase had rightly dropped. It now requires the new file in that case, and a new plant keeps a file that a version still deletes.
The same person wrote and judged this correction.

The search for lost work also learned that a line which is typed into a conflicted file, after a killed pull, waits outside the folder. It now aborts that pull, and requires the line.

## What it found

- [A landed content went into an old copy of the blob store](bugs/log-seal-that-was-never-recorded.md), once, on a busy machine. The logs showed a stop just after an election. Adding the next seal's file by hand then repeated the loss in every run.
- Unfinished multipart uploads in a bucket kept a purged content. A killed node had probably left them. Only a search of the bucket's own memory could see them, since no listing of objects shows them.

## Wrong guesses

- Run 7109 seemed to purge two files that nobody had purged. The scenario had stopped at a retryable error, before it recorded its own purges. It now records that error as a violation, and goes on.
- In that run one search lacked a text before its purge. The answer was not recorded. It was probably an empty page with a cursor, so the scenario now asks again in that case.
- Run 7102 seemed to lose contents with a replaced bucket. The scenario had stopped waiting for the second copies after 90 s, and then took the first bucket away.
  It still records that delay as a violation, but now waits before it goes on.
- `purge` seemed to fail beside a frozen bucket. It takes effect, and exits with 75 because a loss of data could still undo it.
