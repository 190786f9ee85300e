# 56. Renames, copies and invalid files in a Git import

## What holds today

- `import git` asks Git which added files are renames or copies, and records each source.
- In a repository of up to 25,000 files, any file may be the source of a copy. In a larger repository, only the files
  that the same commit changes may be. `--find-copies` overrides this, and the import says when it chose the narrow search.
- A file that Trunkline refuses stops the import. With `--skip-invalid-files` the file is left out and listed.
- A commit that is too large for one land takes several numbers.
- A resumed import compares every land on the trunk with its commit.

This replaces the rename detection and the binary search of [the first import design](011-importing-from-git.md).

## Renames

The first importer recorded a rename only if the bytes were unchanged. That cut `log` and `blame` short for 8% of the files
in both jj-vcs/jj and facebook/sapling. The goal was that `log PATH` equals `git log --follow --first-parent` for 98% of files.

Our first guess was that Git's rename detection (`-M`) would be enough. It is not, because `git log --follow` also follows
copies, and considers every unchanged file as a source. In a sample of jj, 12 of 60 files had a copy in their history.

| Option | Cost | Verdict |
|---|---|---|
| `git diff-tree -M` | 3.9 s for all 56,956 commits of Sapling | Misses the copies, so it cannot reach 98% |
| Our own similarity measure, with a cache of file signatures | Not built | Probably much faster, but it would be a second diff implementation that must track Git's |
| **`git diff-tree -C --find-copies-harder`, only for commits that add a file, in up to 8 processes** | 0.11 s per commit in a sample of 30; 4,775 of Sapling's commits add a file | Chosen |

The result is 200 of 200 files in jj and 199 of 200 in Sapling, up from 133 and 140 (`b393457:reports/git-log-follow.txt`). With a debug build on
a busy machine, the imports took 12 s and 205 s.

The full search reads the whole tree for each commit that adds a file, so its cost grows with the product of the two. Sapling has 11,106
files. Scaled from that, a tree of 200,000 files would cost about 2 s per commit. This is why the default has a threshold. We did not measure a tree of that size.

Git compares at most 25 million pairs of files in one commit (`-l5000`). Beyond that it finds only files with equal contents, and the import does not report that.

## Invalid files

Stopping is the default, because an import cannot be undone, and a silent gap is worse than an error. But one bad name from ten years ago
should not force a rewrite of history, so the error names `--skip-invalid-files`. Skipping needs no state: Git reports the old and the new mode
of each file, so the importer can tell whether the old version was skipped too, and then does not delete it.

Authors and dates are repaired instead. A control character becomes U+FFFD, and a date outside the years 1970 to 9999 is clamped.

## Commits that are too large for one land

A land may touch 300,000 files and folders, and the first commit of a large repository can hold more. Such a commit lands in parts, with the
change ids `git:HASH:1`, `git:HASH:2` and so on, and `git:HASH` for the last. Deletions come last, so that the source of a rename still exists when
the new name lands. The exception is a file that is in the way of a new folder, or the reverse. The numbers in between show a part of the commit.

## Resuming

The binary search over change ids believed any land with the right id. Any writer could land an empty change as `git:HASH`, and the import then skipped
that commit and reported success. The server now reserves the prefix. Older histories may still hold such a land, at a number that a binary search never
visits, so the import reads every land and compares its change id, author and time with the commit. Only an administrator could ever set those last two.
We rejected comparing the files as well: that needs every content to be hashed again, and would only guard against an administrator.
