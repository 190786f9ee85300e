# 91. What an approval binds, and who counts as an author

## What holds today

- For each path, a version stores the file that it replaces, and the oldest version since which neither that file nor the new one has changed. An approval of that version or a later one covers the path.
- The server's clean rebase keeps that number, except for a file that is merged with what an author has changed in a parent draft.
- A token that an admin token with paths created is known to policies as `CREATOR/NAME`, and counts as its creator's agent.
- A direct land may use a draft's change id only if an author sends it, or if it has the draft's own files.
- A draft's history may take 4 MiB. Strangers may fill a quarter of that, and authors half.

## The problem

An approval must lapse when the reviewed change becomes another change, and must survive a rebase, because losing approvals on every rebase makes people stop rebasing. Nothing here was measured. Each rule answers an attack that we found by reading the design.

## Comparing versions at the save

Judging could have compared the newest file list with the list of each approved version, and followed the chain of rebases between them. That reads many lists for each submit, and again for each listing of drafts.
Instead the save compares its list with the previous one, once. The state machine refuses the save if another version came in between.
One result differs: a file that is changed and then changed back needs a new approval.

## Attacks

| Attack | Why the design on paper allowed it | Rule |
|---|---|---|
| Drop a hunk from an approved draft | The author adds the same hunk to a parent draft and rebases, which merges the hunk away. The author then removes it from the parent and rebases again. Both merges are clean | The approval lapses for a file that an author has changed beneath it. Rebases over the trunk keep it, because what has landed was reviewed |
| Approve under an owner's name | An admin token with paths may create a token with any name | Policies see `CREATOR/NAME` |
| End somebody's draft | Change ids are now public before they land, and an empty land with the same id touches no policy | The state machine refuses that land |
| Approve a version before it exists | A late copy of a refused vote could be applied after that version was saved | The proposer refuses a vote on an unknown version, so it never enters the log |
| Keep an owner from blocking | An author fills the draft's history with comments after getting an approval | Authors may fill only half, and a withdrawal always fits |
| Starve a submit with comments | A submit is refused if the draft's record has changed | Comments do not change the record's revision |

For the first attack we also considered merging always from the version that the author saved. That is worse: a parent can hide a hunk from the reviewer, who approves the rebased version, and the next rebase brings the hunk back.
We also considered keeping the approval if the added and removed lines stay the same. But a parent can move the context, and so move a hunk to another place in the file.

The first version that we built had this hole. The test is `a_parent_cannot_be_used_to_drop_a_hunk_from_an_approved_draft`.

## What we left

- An author may drop a whole file from an approved draft, and the approval of the other files stays. That follows from approving file by file.
- A check result survives every clean rebase, even onto an amended parent.
- Revoking a token did not void its votes, so that replacing a token kept its holder's open approvals. [It now does](bugs/approvals-outlive-their-token.md).
