# A lagging replica did not pace the edits in a folder that had just been filled (open)

Tier 2. Cases: `git-folder-filled-through-another-replica-is-not-paced`.

**How it showed.** A token filled a folder with 150,000 long names while one replica was paused. That replica then accepted 600 edits in the folder, and another token's `git ls-remote` got no answer in 20 s. With no paused replica, the same steps were paced.

**Cause.** [The pacing](bug-git-one-token-stalls-the-trunk-repository.md) uses the replica's newest derived tree, which lacked the folder.

**Why it is open.** No check in one replica can fix it. Reading the lands since the derived tree would not be enough, because the replica may not have applied them yet. Catching up with the leader before each estimate would not be enough either. A token can send its edits to one replica while another proposes the land that fills the folder. The edits are then estimated before that land exists, and ordered after it. A charge after the verdict comes too late for the hundreds of lands that a token may have in flight. A window of a few lands for each token would bound them, but would slow every busy writer in a cluster with a gateway.

**What a fix would need.** Only the log sees every earlier land, and its path index counts the files at any depth beneath a folder, not the folder's own names. A fix needs that size in the index, for the existing folders too, and a rule in the log. That has not been built. [One land of huge files](bug-git-one-land-of-huge-files-stalls-the-trunk-repository.md) would still cause the same delay.

**Test.** The case shows the bug, and is expected to fail.
