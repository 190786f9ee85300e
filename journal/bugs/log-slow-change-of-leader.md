# Some changes of leader took longer than promised

Tier 3.

**Who found it.** Two tests of the simulation, after new messages between the replicas had changed their histories.

**How it showed.** Lands paused for 3.5 s after the loss of the leader's region, and for 1.1 s after the leader was cut off.

**Cause.** With round trips of up to 240 ms, the followers' campaigns crossed, and split the votes four times in a row. Without the new messages, 3 of 40 other seeds also took over 3 s.
In the second run, the election took 0.47 s. But the former leader let a request for a newer number wait for 1 s, although it knew that it was cut off.

**Fix.** For 1.6 s after it last heard a leader, a follower refuses the pre-vote of a rival with the same log and a higher id. The slowest of the 40 seeds now takes 1.6 s.
A replica that is cut off refuses a request for a newer number at once.

**Cost.** If the follower with the lowest id cannot win, an election can take about 1 s longer.

**Tests.** `the_loss_of_the_leaders_region_pauses_lands_for_under_three_seconds` and `a_silently_cut_off_leader_is_replaced_within_a_second`, both unchanged.
