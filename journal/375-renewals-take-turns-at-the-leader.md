# 375. Renewals take turns at the leader

## What holds today

From feature level 6, only the leader sends refresh tokens to the identity provider, and only one of each person's at a time. If it cannot reach the provider, it [sends them through another replica](bugs/use-leader-cut-off-from-the-provider-stops-all-renewals.md).

## The problem

The leader renews for waiting submits, and any replica renewed for its callers. [Two uses of one refresh token](bugs/use-two-ready-submits-renew-one-sign-in-twice.md) end a sign-in.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A lock on each replica | The leader and a follower still collide |
| Read the log again after a refusal | A provider that detects reuse has ended the sign-in by then |
| Claim each renewal in the log | Each retry during an outage writes two entries, and a replica that dies leaves a claim that others must wait out |
| Pass renewals to the leader, which has a lock for each person | Chosen. It needs no new command |

A submit stops waiting after 2 s, so that it does not hold up the queue. The leader therefore remembers refusals for ten minutes, or a slow refusal would never reach the submit.

## What is left

A leader that is killed or deposed while the provider answers can still lose the new refresh token. No protocol can commit at the provider and in the log at once. The person then signs in again.
