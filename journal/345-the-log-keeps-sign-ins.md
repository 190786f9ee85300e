# 345. The log keeps sign-ins

## What holds today

From feature level 6, the log holds each person's 16 newest sign-ins, each with its newest refresh token in encrypted form. A waiting submit that has outlasted its token lands only if one of them is still valid, or if the provider renews one.

## The problem

A token lasts at most 12 hours, and a review can take days. So a waiting submit outlasts its token. It also outlasted its person's account, because the replicas kept nothing by which to ask the provider.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| End the submit with its token | Every submit that waits overnight would be cancelled |
| End it a week later | That was the rule before. It bounds the fault, and does not end it |
| Hold the submit until the person's next renewal | Nothing lands while its author is away, which is what a waiting submit is for |
| Ask by token introspection | It uses nothing up, but it is optional for providers |
| Store the refresh token with the submit | Many providers replace it at each use, and take the person's own next renewal for a theft |
| Keep the newest refresh token in the log, for both the leader and the person | Chosen |

A renewal counts the answers that its caller has received. The log's token replaces the caller's only if the caller has missed at most one. An older copy still reaches the provider, which can end the sign-in.

The leader asks only at the moment of the land. So a submit that never gets its approval keeps no sign-in alive.

## What it costs

The replicas' disks now hold refresh tokens, beside the key that decrypts them. Backups hold none.
If the provider's own answer is lost, the provider may end that sign-in, and the person signs in again. The same followed if the leader and the person renewed together, until [renewals took turns](375-renewals-take-turns-at-the-leader.md).
