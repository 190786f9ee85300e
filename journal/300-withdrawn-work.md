# 300. Taking a commit back ends the requests that would land it

**Today.** Every operation of a working copy passes one check. If the operation changes or removes a commit, the check cancels that commit's waiting submit and withdraws its unanswered land.
[Entry 335](335-withdrawing-at-once.md) extends this to other tokens, and to submits from elsewhere.

## The problem

Independent tests landed a shelved commit, an undone commit, and a secret that had been amended out. Each time a request had outlived its command, and the commands in between did not know of it.

## Options

These were weighed by reasoning, and only the chosen ones were built.

| For an unanswered land | Verdict |
|---|---|
| Refuse to amend or shelve until the land is settled | Settling sends the land, so the secret lands all the same |
| Only ask whether it has landed | A copy may still wait in a paused node |
| Have the log refuse its retry id, and then ask | Chosen. The log could already do that for refusals by a policy |

The withdrawal is a land with an empty stack and the same retry id. Every release refuses such a land as `invalid`, so older caches relay it, and older replicas do no harm.
Our first plan overlooked that a land's entry named its attempt only if the trunk had a policy. From feature level 6 it always does. Below that level a withdrawal only stops the resending.

| For a waiting submit | Verdict |
|---|---|
| Print a warning | The commit still lands |
| Ask the cluster whenever a saved commit changes | `undo` and `commit --amend` would stop working offline, and a reviewer's `drop` would cancel the author's submit |
| Cancel the submits that this working copy has made | Chosen. For any other draft, the command says that the draft stays |

`shelve` cancels too, although it may only mean a change of task. A needless cancel costs one command, and a needless land cannot be taken back. `draft take` takes nothing back, and cancels nothing.

## Which version a commit descends from

A commit that returns from a shelf or the log must not pass for an amendment of a version that it never held. A field in the commit would travel by itself, but a save is no operation,
so an `undo` of an amendment would forget the save that followed it. The record therefore stays in the state, and shelves and operations keep the earlier records.
