# 11. Importing history from Git

## What holds today

`import git` drives Git's own plumbing commands, and lands the first-parent history in stacks. The trunk is
the only record of progress, so an import can be resumed from any machine. An import refuses to continue if
other lands have come in between. Each land also carries its Git commit, so that the commit [keeps its id](098-git-commit-ids.md).

## Background

**We use Git's plumbing commands, not a Git library.** The design named the library `gix`. We run `git cat-file --batch`
and `git diff-tree --stdin` instead, and did not build a `gix` version to compare. We had three reasons. A large blob
must be streamed and never held whole, and a pipe from Git does that for free. Whoever has a repository to import also
has Git. And the import can read every repository format that the user's Git can read. Eight `cat-file` processes stay
open for the whole import.

**The trunk is the only record of progress.** A commit's change id is `git:<hash>`, and commit *n* of the history
becomes trunk number *n*. So a second run, on any machine, finds where to resume with a binary search over change ids.

**An import refuses to mix with other lands.** Our first idea was to let the land rule decide. The import would use the
last imported trunk number as its base, and real conflicts would be refused. That is wrong. Only the first new stack
would be checked against the lands in between. The second stack is based on the first, and would silently overwrite
those lands. Even without a conflict, the trunk's files would no longer equal Git's. So the import continues only while
the head is its own last commit, and it checks the trunk number that each stack gets.

**Stacks.** Up to 256 commits or 2,048 files land as one stack, while the next stack is being read and compressed.

**What does not survive an import and an export.** The trunk has Git's four file modes. The first 98 commits of Git's
own history, from April 2005, have trees with the mode `100664`, which Git itself reads as `100644`. Those commits
import with the right files, but `export git` gives them different tree ids. We found this by importing and exporting
that history. A tree that holds an empty folder would differ too, but Git's commands do not make such trees.
