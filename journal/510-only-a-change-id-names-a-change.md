# In Git, only a change id names a change

## What holds today

- A push for review needs a change id on every commit.
- A push that would land is refused if a commit's id names a draft for that branch, whatever the draft's state. Both kinds of push look the id up with one function.
- Every fetched draft has a mark. A marked commit never lands by a push. It goes to review only with `-o replace`, which stands in for its id, and only if it holds that one whole draft.
- Any other commit lands as on any Git server. No author, date, subject or line is compared.

## The mistake

A draft that is amended and then lands leaves its first commit in the author's clone. `git pull --rebase` keeps the rest of that commit, and the next push lands what the review took out.
We had [allowed reviews without ids](124-git-names-a-change-by-its-id.md), so the gateway had to guess which draft a commit belonged to. About 45 files in `journal/bugs` are about those guesses.

| Attempt | What defeated it |
|---|---|
| [Record the ids of served and pushed commits](305-git-ids-of-drafts.md) | A rebase changes the id, and a backup holds no record |
| [Search the versions by author, date and subject](350-knowing-a-drafts-commit.md) | A future date, a conflict that removes the subject, and jobs whose own commits look alike |
| [Store a hash of those three in each version](402-a-version-holds-its-pushed-commit.md) | A reworded amend, and scripts that give many commits one date and subject |
| [Let such a commit only repeat the land's lines](427-a-drafts-commit-may-only-repeat-its-land.md) | Moved lines, large files, and rebases over nearby edits |
| [Read all later lands to find an amend](465-an-amend-that-lands-outside-its-draft.md) | An amend that shares no edit. A push also took 22 s after 50,000 lands |

Five known issues were left. Two landed withdrawn work and three refused honest commits, so making a guess stricter or looser could only trade one kind for the other. A reviewer of the design proposed the rule, which is close to Gerrit's.

## Choices within the rule

| Question | Answer |
|---|---|
| Does a fetched draft with a landed parent hold one whole draft? | No. Its commit is built on the old base, with the parent's changes. Telling whether a rebase has removed them means comparing lines. `draft rebase` gives a version without a parent |
| Is a candidate marked? | Yes, by its author `merge queue`. It may hold several drafts, so it neither lands nor goes to review |
| May a review use an id whose draft landed before the commit's base? | Yes, and it starts a new draft. That is how a reverted change comes back, and reviewers see all of it |
| Is a commit that was only reviewed for a release branch refused beneath a push to `main`? | No longer. Its id names no draft for `main`. A commit that has landed on another branch is still refused, by its Git id |

## What could not be deleted

The plan was to delete `DraftVersion::pushed_commit` and its index. But replicas compare a digest of every byte that an entry writes, so old entries must still write both. Nothing reads them, and no new version has the field.

A gateway of 0.3.0 runs against upgraded replicas for a while. Its search for versions now gets `unsupported`, which it takes for an empty result. It marks a commit only if the version says so, so the replicas now say that of every version.
An unmarked commit that such a gateway had already derived is an ordinary commit, like every unmarked copy in a clone.

## What it costs

Users install a hook once, and land a reviewed commit with `submit`. The commit of a draft from 0.2.0 gets another Git id, because it gains its mark.
A push that lands makes two lookups for each commit with a change id, and none for other commits. It used to search the versions for those.
