# A follower whose disk hung counted as sound

Tier 2. Cases: `log-follower-with-a-hanging-disk-stays-ready`, `ops-remove-replica-beside-a-hanging-disk-stops-lands`.

**Who found it.** An independent test of the core with frozen disks.

**How it showed.** The follower stayed ready. `replace-replica` told the operator to stop a sound replica, and `remove-replica` of a sound one stopped all lands, for good if the hanging disk was dead. Adding a replica whose disk hung could stop them too.

**Cause.** The follower watched only what it had applied, and it applied repeated appends from memory. Changes of members counted answers to pings, which touch no disk.

**Fix.** A follower's progress is the last entry that it has both stored and applied. Before the leader changes the voters, a majority of the new voters must store a new entry. `replace-replica` and `restart` have each replica write to its log, so they also notice a disk that has only just begun to hang.

**Cost.** One more entry for each change of the voters.

**Test.** `a_follower_whose_disk_hangs_under_a_sound_leader_is_not_ready`, `a_removal_that_would_leave_the_majority_to_a_hanging_disk_is_refused` and `a_newcomer_whose_disk_hangs_gets_no_vote_that_the_majority_would_need` in the simulation. All failed before the fix.
