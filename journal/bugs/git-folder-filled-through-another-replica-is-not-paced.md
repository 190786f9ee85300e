# A lagging replica did not pace the edits in a folder that had just been filled (open)

Tier 2. Cases: `git-folder-filled-through-another-replica-is-not-paced`.

**How it showed.** A token filled a folder with 150,000 long names while one replica was paused. That replica then accepted 600 edits in the folder, and another token's `git ls-remote` got no answer in 20 s. With no paused replica, the same steps were paced.

**Cause.** [The pacing](git-one-token-stalls-the-trunk-repository.md) uses the replica's newest derived tree, which lacked the folder. [Edits that race with the fill](git-folder-filled-during-edits-is-not-paced.md) have the same cause: a replica estimates a land's cost without knowing all lands that the log orders before it.

**What was tried.** Commit 4ee9a95d made a replica catch up with the leader after every 16 changesets of a token. The replica then refused the land if the estimate's tree lacked over 32,768 files of that token's own large lands. The case held, with about 30 edits accepted, but the bug remained, so that commit was undone. An independent review ran three other ways in against it:

- One token filled the folder with only 24,000 long names, and sent a stack of 3,000 edits to the paused replica. The whole stack landed, and `git ls-remote` got no answer in 20 s, in two runs of two.
- A second token filled the folder in the case's own steps. Then 246 edits landed, and `git ls-remote` got no answer in 20 s.
- The edits raced with the fill. The commit's author had found this way.

By reading, a fill in commits of under 128 files was not counted either. A lower threshold would refuse ordinary busy writers, and counting every token's lands would let one token stop the lands of all others. Neither would end the race.

The check also made lands depend on derivation. While the replicas derived their data again, a token that had landed many files earlier was refused for 3.3 s, even for lands of one file. With derivation stopped, such refusals lasted 10 s. The review found no other harm in runs with bulk lands, long pushes, repeated lands, failovers and a missing blob store. With 1, 64 and 400 writers of one token, the check changed the rate and the latency by less than the noise of a busy machine.

**Why it is open.** No check in one replica can fix it. Reading the lands since the derived tree would not be enough, because the replica may not have applied them yet. Catching up with the leader before each estimate would not be enough either. A token can send its edits to one replica while another proposes the land that fills the folder. The edits are then estimated before that land exists, and ordered after it. A charge after the verdict comes too late for the hundreds of lands that a token may have in flight. A window of a few lands for each token would bound them, but would slow every busy writer in a cluster with a gateway.

**What a fix would need.** Only the log sees every earlier land, and its path index counts the files at any depth beneath a folder, not the folder's own names. A fix needs that size in the index, for the existing folders too, and a rule in the log. That has not been built. [One land of huge files](git-one-land-of-huge-files-stalls-the-trunk-repository.md) would still cause the same delay.

**Test.** The case shows the bug, and is expected to fail.

**Ended in 0.2.0,** when [the pacing was deleted](git-pacing-for-gateways-raced.md).
