# One restart during a change of membership stopped lands while the blob store was down (open)

Tier 3. Cases: `runs-one-restart-during-a-change-of-members-needs-the-blob-store`.

**How it showed.** Three of 22,000 new seeds of the simulation got stuck at 5629311: 5008300, 5016324, and 5100086 with reviews. In each, the blob store was down, a member was being added or replaced, and there was no leader.

**Cause.** A restarted replica that finds no leader [waits for the blob store](log-removed-machine-helps-older-disks-lead.md). In these seeds only one replica waited, but the others elected nobody without it.
We traced each seed with the replicas' ids, floors and last entries. In each, a majority of the voters had restarted or lost their disks, and had not caught up when the blob store went down.

| Seed | Why the others could elect nobody |
|---|---|
| 5008300 | Of three voters, one had a damaged log. Its new disk was still a learner when a second voter restarted |
| 5100086 | The same, with four voters. The two that kept running were only half |
| 5016324 | All three voters had restarted. Two had passed the guard, but had yet to get the entries up to their floors. The one with the better log lacked entries 766 to 768, which only the third held when it restarted |

**Fix.** None. This is [the restart of a majority](log-restart-without-the-blob-store-stops-lands.md), spread over time. In the first seed, one running voter of three would have to vouch for a restarted one. The argument there shows that it cannot, because it may be a machine that the cluster has dropped. A learner cannot help: it has a new id precisely because it does not know what its member promised. In the third seed, the replica with the better log cannot know whether it had acknowledged the three entries before it restarted, so it must not vote for a log without them. Only the second seed has a possible fix, in which half of an even number of voters vouch for the rest. That changes the protocol, and does nothing for three or five replicas.

**Test.** Later changes made the three seeds play other histories, in which they pass. So the case now takes the steps of the first seed with real processes. It shows the wait, and holds if the blob store works. In an experiment that brought the blob store back, all three seeds recovered and passed every check, so nothing is lost. The simulation excuses such a wait only if the voters that have passed the guard are no majority. At that time it counted a learner for the voter of the same name, and did not look at floors, so it reported such seeds. Of the 1,000 seeds from 6000000 at 0a7d53d2, only 6000651 failed. Its trace shows the same cause. Of six voters, the leader lost its disk, a second came back on a disk from before it had its present id, and a third restarted as the blob store went down. The other three were only half.

Seed 371 gets stuck in the same way at 90c934e0, and its log shows why. Two of six members had damaged logs and were being rebuilt when the leader restarted. The other three were no majority, so the election needed the former leader, which waited for the blob store.

**The simulation's rule now compares disks.** At c4d664a8, seed 188 of CI's 300 got stuck in the same way. All three voters had restarted, and one waited for the blob store. Another had come back on a copy
from before its log was damaged, so it ran under the id 3, which the cluster had replaced. One voter of three had passed the guard, and no safe election was possible. The rule counted two, because it compared names.
It now also accepts the wait if, by the ids of the disks, no host that has passed the guard can gather a majority of its own list of voters.
Our first version asked that of any one list. A review showed that an outdated list would then excuse a real failure to elect, and a second review showed the same for a list in the middle of a swap of disks. A unit test holds both examples. The seed, the faults and the limits are unchanged. In such a run the members must still become ready once the blob store is back, and every other check still applies.
A third review found that the older comparison by names still accepted any one list. It now needs every list too, and a replica that has not passed the guard must say that it waits for the blob store. CI's 300 seeds pass with that.
The rule still ignores floors. The wait itself remains an open bug.

**The rule now knows joint memberships.** In `--regions --first 502465` at 13ca398, r2 and r0 were wiped at 14.99 and 15.35 s. At 15.916 s, r3 lost its power together with a blob store. Only at 15.922 s did the leader propose r0's new disk as a voter.
The two running voters of five could never commit that entry, so no order of the changes would have helped. Without the entry the rule excused the wait, but it took any list with two sets of voters to be able to elect.
It now asks Raft's own question: have a majority of the disks of each set passed the guard?

**Attempt to break it.** A review ran the rewritten case. It shows the wait, and holds when the blob store works. Unlike the three seeds, it does not depend on the simulation's histories. The review also traced seed 6000651.

**Cost.** None.

**A later attempt in code** let an old disk pass the guard, and was dropped. See [entry 356](../356-fewer-waits-for-the-blob-store.md).
