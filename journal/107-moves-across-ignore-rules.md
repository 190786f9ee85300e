# 107. A move across an ignore rule is refused, not guessed

**Today.** Nothing looks for such moves. [Entry 505](505-ignored-files-without-guesses.md) replaced this decision.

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
