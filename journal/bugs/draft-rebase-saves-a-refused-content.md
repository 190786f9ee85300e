# A rebase saved a refused content

**Found by** an independent test of `refuse_content`.

**How it showed.** A draft's edit and the trunk's edit each passed the pattern, and their merge matched it. The server's rebase saved that merge, and every reader could fetch it.

**Cause.** Only saves and lands searched their files.

**Fix.** A rebase and a candidate of the queue search their files before they stage them.

**Cost.** Beneath such a policy, a rebase reads the draft's files once more.

**Test.** `the_server_saves_no_merge_that_matches_a_pattern`.
