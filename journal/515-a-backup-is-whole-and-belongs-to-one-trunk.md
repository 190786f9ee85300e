# 515. A backup is whole, and belongs to one trunk

## What holds today

- A place belongs to the trunk that its index names. Another trunk writes there only with `backup --take-over`, and only if it has all that the backup holds.
- After a restore or an accepted loss of data, every approval, passed check and backing save of a draft that has not landed lapses. Blocks stay.
- Names come from the audit stream. A restore that may lack a part of it adds the event `audit_gap`. After that event, each account needs `token bind` before it signs in.
- A `backup` from before format 7 is refused, with the advice to upgrade it.

## The mistake

A restore tried to give an open draft exactly the authority that it had in the lost cluster. That authority depends on things that a backup cannot hold: revocations after its last run, and renames that a `read` token may not see.
So each fix guessed a little better, and each guess had a next exception. Over thirty pages in `bugs/` are about this.

| Attempt | Its next exception |
|---|---|
| Store lists of voided votes | [An interrupted run revived one](bugs/an-interrupted-backup-revives-a-revoked-approval.md), and a later revocation was in no list |
| Read later revocations from the old blob store | [Those of a successor were missed](bugs/ops-restore-misses-the-revocations-of-an-overtaken-successor.md), and an empty store has none |
| [Keep a summary of names](389-a-backup-keeps-a-summary-of-names.md) | [Overlapping runs dropped a rename](bugs/ops-slower-of-two-backups-drops-a-rename.md), and a corrected binding made two people one |
| [Doubt names](441-a-restore-doubts-what-its-backup-cannot-show.md), and then [blocks](470-a-doubted-block-stays-doubted.md) | The doubt ended too early, or passed through a second restore wrongly |
| Tell a trial from a successor by what it has saved | [A used trial](bugs/ops-used-trial-cluster-takes-over-the-backup.md) and [an unused one](bugs/ops-unused-trial-takes-over-an-older-backup.md) each ended the real cluster's backups |

## The choices within the rule

They were judged by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When does an approval lapse? | At each read, by a number in the state. That needs a feature level, which a survivor of a loss in the middle of an upgrade may lack | In the command that ends a restore or a takeover. It never enters the log, and it rewrites only the records that change |
| Where is the gap recorded? | In a row of the state. The next backup would look whole, and its restore would free the names | In the audit stream, which every whole backup carries on |
| Is the stream whole? | If it is as long as the cluster's. After a take-over with a `read` token, a longer stream of the former trunk passes that test | The index also records which trunk wrote the stream |
| What stops a late run of the former trunk? | A check before the index is saved, which leaves a race | The count of take-overs comes first in the order of indexes |
| May an older `backup` go on? | Yes, while the formats allow. It would drop new fields, and never confirm a purge | It is refused by the first upgraded replica that it asks. Until all are upgraded, the others still serve it |

Two facts in the events of drafts are still used, because they are records and no guesses. A save by a signed-in person names the account, so its author cannot approve under a name that a later binding gives.
A block names its account too, and counts as an owner's until that account is bound again.

## What it costs

After a disaster, people approve and test their open drafts again. Where they sign in, backups need an admin token. A restored open draft shows the queue's last results and its ejection only among its events.
A takeover after a loss reads every draft that has not landed. A token's block follows a lost rename only once the administrator has bound both names.
The rows that earlier restores wrote are still deleted as before, because the digests of replicas cover those deletions.
