# 286. Approvals from another person

## What holds today

An approval counts only if the cluster knows that it comes from another person than the authors and the other approvers. This replaces [entry 265](265-two-names-of-one-person.md).

## The problem

Entry 265 showed that the cluster cannot tell a token's holder who signs in from a new colleague, and then counted the approval. It also held that `owners` made this safe. That was wrong: an owner can save under the new name, and approve under the old one.

## The choice

Where the cluster cannot tell, the approval does not count, and the need says what to do. The provider vouches that two accounts are two people. An administrator vouches for each token's name, trust rule and binding.
That leaves one doubtful pair: a name that its holder took by signing in, and a name that is only on tokens. One `token bind` of either name ends the doubt.

| Option | Why it lost |
|---|---|
| Refuse each first sign-in until it is bound | It is work for each of 3,000 people, even where nobody has a token |
| Refuse a policy without `owners` | It misses the owner who swaps the roles |
| Put the subject into tokens and votes | Existing tokens, agents and drafts lack it, and backups would need a new format |

None of these was built. Entry 265 rejected the chosen rule because bots have no subject. But a trust rule's name is known to be a workload's, and a bot's token can be bound once to a subject that nobody has.

The rows follow from the audit stream. The entry that raises the feature level to 6 reads that stream once, so renames from before the upgrade count, and a restore needs no new data.

## What it costs

Two people who have signed in under one name stay one person in reviews, because drafts and agents' tokens hold only that name. Two accounts of one person, or two tokens' names, still count as two people.
