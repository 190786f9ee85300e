# Release branches and tags

**What holds today.** A branch is a trunk number and a list of lands. It has no derived tree, and is read as a layer over its base. The land rule exists once, and takes the branch as a parameter.
[The reference](../docs/reference/releases.md) has the rules.

## What changed from the design on paper

| On paper | Built | Why |
|---|---|---|
| A branch is one more kind of layer | A `Seq` itself says which branch it is on | A draft on a branch needs two layers. Working copies, mounts and `log` pass numbers around, and so work on a branch almost unchanged |
| | Such a number is encoded as a pair | A program of 0.1.0 then fails to decode it. It would take a large integer for the trunk's head, and wait for it forever |
| The trunk's land rule | A branch's path index starts empty, and the proposer checks a land against the tree at the base | Cutting a branch must copy nothing. The base never changes, so that check cannot go stale |
| | A branch may change 300,000 files | Every read holds the whole layer in memory |
| The trunk's present policies apply | A land names the exact versions of the policies that it was checked against | A number on a branch cannot be ordered against a change of policy on the trunk |
| | Names ignore case, and `a` clashes with `a/b` of the same kind | Git cannot hold both in a clone on macOS or Windows, or anywhere, respectively |
| | Only administrators delete tags. Until there is a policy, only they create anything | A name can never be used again |

Backups and Git gateways follow one append-only list of release events, so neither reads 50,000 tags to learn of one more. A backup keeps the format of 0.1.0 until it holds such an event.

A working copy never changes its branch, so that a hotfix cannot land on the trunk by mistake. `pick` shares its merge with `backout`. It first follows renames backwards to the number where the two histories parted, and then forwards to the working copy.

## In Git

- A commit's position is its branch and its height. A history is then two ranges, and a fetch still needs no walk of a graph. One commit can have several positions.
- A push creates a branch only at a commit of `main`. Otherwise `git push origin my-topic`, typed from habit, would use up a name forever.
- A tag that is pushed from a folder's clone names the land that made the commit.
- The import starts a branch where its first parents meet the trunk, or at 0 if they never do. A tag on no branch gets a closed branch `tagged/NAME`.
- A gateway that is behind leaves out the refs that it has not reached. It never lists an older commit for them.

## On real data

An import of tokio kept the ids of all 83 heads and 411 tags, and a checkout of each tag equalled Git's tree. [The timings](#timings) meet their targets, except that an ordinary `git fetch` pays for every tag.

`git describe --first-parent` falls short. A clone with the original ids ends at the newest merge, because Git accepts a merge with all its parents or with none.
There it agreed for 3,021 of 3,858 commits, and found no tag for the others, among them the head of `main`. In the clone without merges it named the same tag for all 4,924 commits. The distance differed for 202 of them, as that clone has no empty commits.

To close the gap, the import must keep merged commits, and a fetch must follow second parents. Following them only into imported branches would already cover 46 of tokio's 154 merges, and the newest 248 commits of `main`.

## Not done

- The simulation and the fault suite make no branches. Only the independent check runs them under faults.
- `verify` checks a branch's changesets and contents, but does not compare its views between replicas.
- A backup does not record that an approver was an administrator, so such an approval of an open draft must be given again after a restore.
- Conflict markers and `op log` name a land of the branch as `@2`, without the branch.

## A search with a model

Somebody else compared 30 random histories with a model, each with up to four branches, tags, old bases, and files that become folders. It covered verdicts, checkouts, mounts, `pull --to`, `pick`, and clones of the trunk and of folders.
Each history then lost its newest lands, 8 to a restore and 22 to `accept-data-loss`, went on differently, and reattached its working copies. No answer was wrong.

## Timings

Three replicas, one cache and the client shared four cores of a busy machine. Each cell gives the range of three runs' medians. The two sides alternated.

With 3 million files, a small land took 15 to 18 ms. Creating a branch took 16 to 19 ms, creating a tag 16 to 17 ms, and a small land on a branch 17 to 21 ms.

The next figures are for 5,000 files and 5,000 lands on the trunk, with all data in memory.

| On the trunk | No branch or tag | 1,000 branches and 50,000 tags |
|---|---|---|
| A small land | 7.7 to 8.6 ms | 6.3 to 7.8 ms |
| A checkout of 150 files | 24 to 27 ms | 25 to 28 ms |
| A land and its `git fetch`, in a clone made with `--single-branch --no-tags` | 84 to 95 ms | 75 to 97 ms |
| A land and its `git fetch origin main`, in an ordinary clone | 71 to 78 ms | 707 to 912 ms |

Git asks for all tags, and compares them with its own. With those tags and nothing to fetch, it took 422 to 458 ms from the gateway, and 291 to 398 ms from a local Git repository.

| Read | The trunk's head | A branch of 5,000 lands, by its name |
|---|---|---|
| One file over HTTP | 2.1 to 2.4 ms | 2.5 to 2.7 ms |
| `trunkline cat` | 23 to 24 ms | 26 to 27 ms |
| A checkout of 150 files | 22 to 29 ms | 26 to 33 ms |
