# 335. A land is withdrawn at once, by whoever knows its id

**Today.** The command that takes a commit back withdraws its unanswered land before it changes anything. Only a positive answer counts as a withdrawal. Without one, [the command refuses](506-refusing-in-rare-states.md).

## The problem

[Entry 300](300-withdrawn-work.md) left the withdrawal to the next `pull` or `land`, and a delayed request could land in between. The log knew an attempt by its retry id and its caller's name, so a token of another name
withdrew nothing. The answer was `invalid` in every case, so the command could not tell.

## Options

These were weighed by reasoning, and only the chosen ones were built.

| Who may withdraw an attempt | Verdict |
|---|---|
| Anyone who names its id and its sender | The ids of the HTTP API are hashes of the request, so a stranger could block another's land |
| Whoever has the first token | That token would have to be stored in the working copy, and it may have been revoked |
| Whoever shows a secret whose hash is the id | It needs a new field, which a regional cache of 0.2.0 would drop |
| Whoever knows an id that is marked as random | Chosen. Four fixed bytes mark it, and 96 bits are random. Other ids stay bound to their caller's name |

The log uses such an id as it is from feature level 6. Below that level a policy's refusal is recorded under both names, because the level may rise before the next copy arrives.

| If the cluster does not answer | Verdict |
|---|---|
| Refuse the amendment | The delayed request lands all the same, and the next `land` would send the secret again |
| Amend, never send again, and warn | Chosen |

## Submits from elsewhere

Entry 300 had two objections to asking the cluster whenever a saved commit changes. Commands still work offline, because they wait only 2.5 s and then say that the draft can land.
A reviewer's `drop` cancels nothing, because only an author or the submitter cancels.
