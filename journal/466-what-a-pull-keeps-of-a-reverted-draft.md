# What a pull keeps of a reverted draft

**Replaced by [entry 510](510-only-a-change-id-names-a-change.md): a push compares no commits.**

A commit that repeats a draft's land is a second try, unless a pull may have kept it. That is so if an earlier version has the land's edits between other lines.
A commit with the land's own author and date is always a second try.

## The problem

`git pull --rebase` drops a commit only if a land has the same patch, with the same three lines on each side. After a rebase over a nearby edit and a revert, it keeps the first commit.
That commit can equal a deliberate cherry-pick of the rebased one, byte for byte. So one of the two must be judged wrongly, and a refusal loses nothing.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse if the draft was rebased over any edit of the same file | It refuses most second tries in a busy file, although a pull drops those commits |
| Compute Git's patch id | It needs Git's own diff, because the id depends on where the diff places an edit among repeated lines |
| Compare the runs of eight lines that each edit adds and removes | Chosen. It needs no diff. Seven lines on each side leave four lines of slack for the place of an edit |

An expired version cannot be compared, so it counts as one that a pull may keep.
