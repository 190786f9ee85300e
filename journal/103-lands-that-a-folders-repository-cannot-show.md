# 103. Lands that a folder's repository cannot show

## What holds today

- A push to a folder is refused if one of its commits changes no file. The whole trunk's repository accepts such commits.
- A push onto the newest commit of an empty folder takes the head as its base.

## The problem

A folder's repository has a commit only for a land that changed something inside the folder. The push protocol assumes that a pull shows the user every land that matters to the next push.
Two kinds of land break that assumption. We reproduced both with plain Git.

## A commit that changes no file

The commit landed and was acknowledged, but the folder's history never showed it. `git pull --rebase` silently dropped it. `git fetch` and `git rebase origin/main` kept it under a new id, and the next push landed it again.

| Option | Why not |
|---|---|
| Show the land in the folder that it was pushed to | The land does not record that folder, and the function that derives ids can never change |
| Leave the commit out, and acknowledge the rest | The gateway would acknowledge a commit that it has not landed |

So the gateway refuses the push, and names the command that drops the commit. On the whole trunk the land is visible, but `git rebase` still keeps a commit that was empty from the start.
The gateway cannot tell such a copy from a new empty commit, so that case is a [documented limitation](../docs/limitations.md#git).

## A file at the folder's path

Someone deletes the file `app`, and a Git user then wants to create the folder `app`. The push's base was land 0, so the land rule found a conflict with the file's deletion.
The message said to pull, but there was no commit to pull. The folder could never be created through its own URL.

Only an empty folder can be replaced by a file. If the push builds on the newest commit and that commit has no files, nothing inside the folder has changed up to the head.
The head is therefore a correct base, and the replicas still refuse the push if the file exists.

We could have used the head as the base of every push that builds on the newest commit. That needs the head's id, which would cost the most common push one more request.
