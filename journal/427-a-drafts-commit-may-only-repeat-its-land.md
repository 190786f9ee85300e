# A commit of an amended draft may only repeat its land

## What holds today

None of this. The comparison is deleted, because [only a change id names a change](510-only-a-change-id-names-a-change.md).

## The design at the time

A commit belongs to a draft if it has the draft's change id, or the author, date and subject of a commit that was pushed for it.
Once an amended draft has landed, such a commit passes only if it changes the same paths as the land, and adds and removes the same lines.

## The problem

`git pull --rebase` keeps what was taken out of a draft, under the draft's change id. A second try after a revert has that id too.
The gateway told them apart by the author's date, so a later date landed withdrawn work.

## Options

| Option | Result |
|---|---|
| Compare paths | It misses lines that were taken out of a file that landed |
| Compare whole files | It refuses a second try once the trunk has changed one of the files |
| Refuse every such commit | It refuses every second try. This was not built |
| Compare the added and removed lines | Chosen. The rest of a draft consists of edits that the land lacks |

One comparison of dates remains, and it can only refuse. A commit that repeats the land, shares only its change id, and is older than the land
is what a pull keeps of a draft that was merged and backed out. With a later date, it cannot be told from a cherry-pick of the land by its edits, [only by its author](466-what-a-pull-keeps-of-a-reverted-draft.md).

An unrelated commit without a change id, but with the author, date and subject of an amended draft, is still refused. Letting it pass for having other paths
would also pass the rest of a draft that was rebased across a rename.
