# 107. A move across an ignore rule is refused, not guessed

**Today.** A commit is refused if a tracked file seems to have moved to an ignored name, or an ignored file to a name that counts. The user decides with `track`, a rule, or a commit by name.
The search has since been [widened to all ignored files](bugs/use-move-to-an-ignored-name-lands-as-a-deletion.md), so it notices more than this entry says.

## The problem

Trunkline has no `mv` command, and plain `mv` leaves no record. A case moved a folder with a tracked `expected.log`, and the land deleted that file from the trunk.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Track the ignored file at the new name by itself | One coincidence of names lands a secret for good: delete a tracked `.env` template, and the private `.env` of another folder takes its place |
| Refuse every deletion of a file that a rule matches | Simple, but it holds up each `rm -r` of such a folder, and misses `mv src build` |
| Follow inode numbers | An overlay's copy-up and an editor's save both change them, and a checkout records none |
| Look for the file among the ignored ones, and refuse | A wrong guess costs one command, and loses nothing |

The search uses the list of ignored files and folders that the scan has anyway. It does not enter an ignored folder, but asks for the one path that a moved file would have there. Without a deletion it does nothing.

A submodule link is the exception, and follows by itself. Its folder is empty, so a wrong guess publishes nothing, and `status` shows the rename.

## What is not noticed

- A file that leaves an ordinary name for an ignored one, such as `main.c` to `main.c~`. Editors make such backups all the time, and `status` shows the deletion.
- A move that changes the folder, the name and the content, or that goes inside an ignored folder of another name.
- An ignored file that leaves its rule if no tracked file has recognizably moved with it. It then is an ordinary new file, which `land -m` lists.
- A link that is renamed, or whose folder holds files.
