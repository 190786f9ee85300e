# 551. A name is not a file

## What holds today

An edit follows a recorded rename. A deletion ends a file's identity, unless the same content comes back. If another file of the same change explains the old version at least as well, the edit conflicts.
Working copies and the server share this rule. **Its last part still compares contents, so this cause is contained, and not ended.**

## The mistake

A merge took two files of one name for one file, and two similar files for a rename. `pull` then exited with 0, and [an edit was in another file](bugs/wc-pull-puts-an-edit-into-a-new-file-of-the-old-name.md).
Plain `mv` leaves no record, and a land over HTTP names no renames, so the history often cannot say what happened.

## The attempts

| Attempt | What got past it |
|---|---|
| [Follow each file through its own history](281-the-identity-of-a-file.md) | [One land that renames a file and reuses its name](bugs/wc-rename-and-reuse-in-one-land-sends-an-edit-to-the-new-file.md) deletes nothing, so it passed for an edit |
| Leave comments out when recording a rename | [A licence after a byte-order mark](bugs/wc-licence-header-after-a-byte-order-mark-sends-an-edit-to-an-unrelated-file.md), and [two files that held only a header](bugs/wc-header-only-file-of-another-name-counts-as-a-rename.md) |
| [Compare a file with 16 others of its change](330-a-change-that-mixes-files-up.md) | A folder of 12 files that was moved over another |
| [Compare it with the 96 nearest](373-which-files-are-compared.md) | [A swap of two distant files in a sweeping land](bugs/wc-edited-swap-of-distant-files-in-a-sweeping-land-sends-an-edit-to-the-other-file.md) |
| [Excuse a version that passes from staging to production](bugs/wc-promoting-a-version-between-similar-files-makes-a-conflict.md) | A move gives the very same contents, so the excuse sent an edit into the wrong file. It was taken back |

## The rule

Every doubt ends in a conflict, and never in a choice of file. A conflict costs one `resolve`, and a wrong merge goes unseen.
The comparison has no bound on the number of files, because each bound had a case just beyond it. [One pass over the change](394-one-pass-over-a-change.md) makes that affordable.

A design review proposed to merge by recorded facts alone, and to delete the search for similar files. A swap with an edit would then merge by path, as in Git. That has not been built.

## What it costs

A change that copies a file and edits the original conflicts with a concurrent edit of that file. A merge across a sweeping land reads up to twice that land's contents.
