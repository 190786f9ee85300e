# Edits that raced with the land that filled their folder were not paced (open)

Tier 2. Cases: `git-folder-filled-during-edits-is-not-paced`.

**How it showed.** A token kept 900 tiny edits of one folder in flight, and filled that folder with 150,000 long names in one push. With the program of ad0f2c6e, 1,051 edits followed the fill, and another token's `git ls-remote` got no answer in 20 s.

**Cause.** A replica [estimates a land's cost](git-one-token-stalls-the-trunk-repository.md) before the log orders that land. The fill can be ordered in between. This is the same cause as that of [the edits through a lagging replica](git-folder-filled-through-another-replica-is-not-paced.md). It is the part that remains even if no replica lags, so a fix must make both cases hold.

**What was tried.** A trial made every land catch up with the leader and wait for derivation before its estimate. About 40 edits then followed the fill. But one token's large land would have delayed the lands of all others, so the trial was dropped. [A second attempt](git-folder-filled-through-another-replica-is-not-paced.md) refused only the token that filled the folder. In four runs, 16, 17, 18 and 113 edits followed the fill, and the last of these runs showed the bug. That attempt has been undone too.

**Why it is open.** Any check in a replica ends before the log orders the land, so it can only shorten the race.

**What a fix would need.** The log would have to judge a land by the sizes of its folders. That needs a new feature level, and those sizes in the replicated state. It has not been built. [One land of huge files](git-one-land-of-huge-files-stalls-the-trunk-repository.md) would still cause the same delay. In both, a fetch waits or fails with a request to try again, and never gets an older head.

**Test.** The case shows the bug, and is expected to fail.

**Ended in 0.2.0,** when [the pacing was deleted](git-pacing-for-gateways-raced.md).
