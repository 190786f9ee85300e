# 265. Two names of one person

## What holds today

[Entry 286](286-approvals-from-another-person.md) has replaced this decision.

## The problem

Ada holds a token named `ada`, and saves a draft. She then signs in for the first time, as `alias`, and approves that draft. Under `approvals = 1` with no owners, it lands.
This was listed as a bug, with a case that expected the approval not to count.

## Why no rule can tell

Take a second run, in which a new colleague owns that account, signs in as `alias`, and approves. The cluster gets exactly the same requests in both runs, and the provider gives the same claims.
A token records no subject, and a subject records no token. So each rule that refuses Ada also refuses the colleague. The same holds for a person with two accounts or two tokens, as it did in release 0.1.0.

These options were judged by reasoning, and none was built.

| Option | Why it lost |
|---|---|
| Refuse every first sign-in until an administrator binds the name | That is the work for 3,000 people which sign-in is meant to end |
| Count a self-chosen name's approval only if all authors are bound to subjects | Bots have no subject, so nobody who has only signed in could approve a bot's draft |
| Count an approval only from a name that is older than the draft | Ada signs in first. New colleagues could review nothing that is open |
| Refuse a sign-in whose subject or email address resembles a token's name | It would have passed the case, whose subject was `ada`. Real subjects are opaque, so it would have protected nobody |
| Have `login` send the token that the machine already has | Ada unsets one variable |

## The choice

The promise now speaks of accounts and names, and [the limitations](../docs/limitations.md) say what follows. The case is deleted, because it demanded what no implementation can give.
An owner's name cannot be taken by signing in, so a policy with owners was never affected.

There was one way to a second name that the cluster can see: `token bind` gave a name to somebody else, and forgot the former holder. [That is fixed](bugs/sign-in-and-purge-second-review.md).
