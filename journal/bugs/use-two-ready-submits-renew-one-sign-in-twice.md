# One refresh token was used twice

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** Two waiting submits of one person became ready together. The provider refused the second renewal, and that submit was cancelled. A command of the person's during the leader's renewal, or a clean stop of the leader, signed the person out.

**Cause.** Nothing ordered the uses of a refresh token, and a stop dropped the provider's answer.

**Fix.** [All renewals take turns at the leader](../375-renewals-take-turns-at-the-leader.md), which finishes them before it hands over. A renewal is also never dated before the previous one, because the log would drop it.

**Cost.** A renewal at a follower takes one more hop. A stop can take 8 s longer if the provider hangs.

**Test.** `two_submits_that_become_ready_together_share_one_renewal`, `a_person_can_renew_at_another_replica_while_the_leader_renews` and `a_leader_finishes_its_renewal_before_it_stops`. The rule about dates has no test.
