# A judge for each promise

**The problem.** The independent check had no verdict for 132 of the 378 promises, and its report did not say whether anything else judged them. It also missed a gateway that discarded its sound database, because the node repaired itself.

| Option | Verdict |
|---|---|
| A scenario for each promise | Most would repeat an end-to-end test. Chosen only for the clauses that no test asserted, in `fine_print.py` |
| The promise's number in a comment at each test | No one place would show what nothing judges |
| **One table, `tools/check/judges.txt`** | Chosen. It names the tests, and the clauses that they leave out. CI fails if a promise is missing or a named test is gone |

The table proves only that a test exists. Whoever weakens a named test must correct its row.

**Discarded data.** The check now reads the nodes' logs in every cluster. When it damages or empties a disk, it appends a line to that node's log, so no clocks need comparing. A discard is a violation unless the disk was damaged since it was last emptied, was full, or lost its derived data.

**Rules that were stale.** A purge waits for every described node, so the scenarios now start the search node. A path has at most 4,095 bytes. A reattached mount asks the user to confirm a new file that no operation has logged.

**Rules that are strict again.**

- Searches and diffs for a purged text follow their cursors, and the diffs cover the whole trunk.
- The policies that may excuse a waiting submit end with the first proof that it has landed, or else with the verdict on its cancel.
- The known issue about overload explains no rate below a third of the best. Starved runs have kept between a third and a half.
- Only the three fuzzers that open a database run without the leak detector.
- The test of a large land among changing policies no longer paces the edits. They go to another replica, so the counter tells only of the large land.
- A node cache that churns may write at most 1.1 times what it fetches. Before it kept bundles it stopped writing altogether, which it no longer does.

A second reader found the queue's rule `still_deletes` sound: it drops a deletion only if the file was absent beneath that very rebase, and the version then no longer lists it.

**A wrong guess.** We expected the history of seed 5016324 to stall when we scripted it in `stalls.rs`. Lands went on without the blob store, as they should since replicas [lend entries](246-lending-entries.md). That of seed 5100086 still waits for the store, and loses nothing.
