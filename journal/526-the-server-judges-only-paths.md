# 526. The server judges paths, and nothing else

## What holds today

A new file under a renamed folder's old name is no conflict for a land, a submit, a rebase or the queue. `pull` still stops at it, as `git rebase` does.
`land --unchanged FOLDER` is the exact protection.

## The mistake

The server tried to refuse such a submit, and `land` asked the trunk the same question before it sent a rename. But no change records that a folder was renamed. That had to be guessed from the moves of its files.

Each fix had a next exception: a folder that [a parent made](bugs/draft-submit-strands-a-file-in-a-folder-that-its-parent-made.md), that [a landed parent made](bugs/draft-submit-strands-a-file-in-a-folder-that-its-landed-parent-made.md), that [moved in two lands](bugs/draft-submit-strands-a-file-if-a-folder-moved-in-two-lands.md), or whose old files came back as stubs.
[Two submits that landed together](bugs/draft-submits-that-land-together-strand-a-file-in-a-renamed-folder.md) passed the check, because it ran outside the log. A direct land and a Git push that added the file were never checked.
The search also ran in every list of drafts, and needed [a design of its own](475-finding-a-renamed-folder-at-a-bounded-cost.md) to keep one draft from stopping those lists.

## The options

| Option | Verdict |
|---|---|
| Move the guess into the land rule | It would cover every way in. But each land would then read other lands inside the log, and the guess would still be a guess |
| Delete the guess | Chosen. The rule is one sentence again, and the same for every way in |

## What it costs

Somebody sometimes has to move a file afterwards. Nothing is lost, and a build that needs the file fails where CI sees it. About 470 lines went.
