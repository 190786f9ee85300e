# One restart during a change of membership stopped lands while the blob store was down (open)

Tier 3. Cases: `runs-one-restart-during-a-change-of-members-needs-the-blob-store`.

**How it showed.** Three of 22,000 new seeds of the simulation got stuck at 5629311: 5008300, 5016324, and 5100086 with reviews. In each, the blob store was down, a member was being added or replaced, and there was no leader.

**Cause.** A restarted replica that finds no leader [waits for the blob store](bug-log-removed-machine-helps-older-disks-lead.md). In these seeds only one replica waited, but the others elected nobody without it.
We did not trace why each election needed that replica. A member that is being rebuilt cannot vote, and a change of voters needs a majority of both lists.

**What we know.** In an experiment that brought the blob store back, all three seeds recovered and passed every check. So nothing is lost. The simulation's rule is unchanged, and these seeds still fail.
