# 505. Ignored files, without guesses

**Today.** A file counts if it is tracked, or if no ignore rule matches it now. `land -m` lists the new and the deleted files that it commits.
`shelve`, `unshelve`, `undo`, `drop` and `draft take` refuse if they need an ignored file's path. A rule that a command adds or removes still hides or exposes no file silently.

## The mistake

`mv` leaves no record, and the working copy tried to find out afterwards whether a file had crossed an ignore rule. Each attempt had a next exception:

| Attempt | What got past it |
|---|---|
| [Follow the renames of tracked files](107-moves-across-ignore-rules.md) | A folder without tracked files, or with [a similar successor](bugs/wc-ignored-secret-lands-if-its-moved-folder-has-a-similar-successor.md) |
| [Compare deleted files with all ignored ones](bugs/use-move-to-an-ignored-name-lands-as-a-deletion.md) | [An empty file](bugs/wc-empty-file-renamed-into-an-ignored-folder-lands-as-a-deletion.md), which then needed time stamps. An editor's backup held up a plain deletion |
| [Record inodes and birth times](420-identities-of-ignored-files.md) | The 201st file of a folder. A folder that was moved away and back was refused |
| Hide a file when a command removes the signs of its move | [An undone commit](bugs/wc-moved-secret-lands-after-its-commit-is-undone.md) |
| Look for tracked new files that have vanished | It [took a secret for the missing file](bugs/wc-ignored-secret-lands-after-its-tracked-namesake-is-deleted.md) |

After all that, a design review ran `mv .env prod.conf`, and the secret landed. A refusal that comes only sometimes teaches users to rely on it. Git and jj make no such guess.

A second mistake was to treat an ignored file in a command's way as a late edit. If its bytes were equal, it became the tracked file, and `unshelve` then deleted it.

## The rules

The first rule only deletes code. The second is one check in the function through which every operation passes, before anything is withdrawn or written. Building it showed four things:

- **`draft take` was three operations:** remove the old stack, move the base, add the new stack. The first needed the path of a file that neither version had, and a refusal in the third would have come too late.
  It is now one operation. `unshelve` likewise widens a checkout within its own operation.
- **A command can take a file over without writing it.** If a commit deletes `.env` and the user keeps a secret there, `undo` and `drop` write nothing, but the secret becomes an edit of a tracked file. Both refuse, and `undo --to` moves the file aside.
  The first form of that check asked whether an uncommitted edit deletes the path. Seed 850028 of the search for lost work showed that a new file which a conflicted pull has hidden looks the same, so the check asks the commits instead.
- **`revert --all` can hide a new file itself,** by restoring a rule in its first operation. The rule as first written refused the `undo` of that command. The log shows exactly which files one part hid from the next, so `undo` takes those along.
- **The search for vanished files had one exact job.** It followed a hidden new file that a pull moves to a `~local` name. The pull now notes that name itself.

`pull` over an ignored file with equal bytes is unchanged: the file becomes tracked, and `undo` leaves it. A refusal there would stop everybody who has generated the file that a colleague now commits.

## What it costs

- A secret that the user moves away from its rule lands, as in Git. The land lists it, and a policy's `refuse_content` stops it.
- A tracked file that moves to an ignored name is deleted until the user tracks that name. If it had never been committed, `release` removes it like any ignored file.
- The user must move an ignored file away before some commands.

Stored notes of vanished files still decode, and mean nothing.
