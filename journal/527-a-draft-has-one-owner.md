# 527. A draft has one owner

## What holds today

A draft's first author and administrators may abandon it. They and the submitter may cancel its waiting submit, or end it by saving a version. An agent counts as its person.
From feature level 7 on, the log applies the same rule, so a save that was checked just before a submit cannot end that submit.

Reviews still count everybody who has saved a version as an author.

## The mistake

Anybody can save a version of a draft, and [every author could cancel its submits](bugs/draft-whoever-once-saved-a-draft-can-cancel-its-submits.md) for good.
The first fix left out authors whose saves had been undone, by comparing the files and messages of all versions. [An undone author then returned](bugs/draft-undone-author-returns-with-the-authors-own-version.md) with the first author's next version.
After the second fix, an author returned with an agent's version, and an author whose work was back could not cancel.

Whose work a version holds cannot be read from hashes of whole versions. Who saved the first version is a recorded fact.

## What it costs

A co-author asks the first author, the submitter or an administrator. The same goes for somebody who has taken over a colleague's draft and wants to abandon it.
