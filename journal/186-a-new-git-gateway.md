# 186. Designs for a new Git gateway that fail

**Today** the last design on this page is built, with the changes that [216](216-the-git-index.md) describes. In 0.1.0, a new gateway derived every commit before it served one, and kept every Git tree.
At 5 million lands that took 929 s and 18.5 GiB, and the target was a shallow clone in 60 s, with 2 GB. This page records which designs fail, from reading the code.

| Design | Why not |
|---|---|
| Derive everything, but faster | A commit id covers every content that ever landed. A new gateway would still fetch and hash 150 GB. It would look fast only on a benchmark's tiny contents |
| Share a record for each range in the blob store, as [158](158-long-histories.md) proposed | A gateway has no access to the blob store, and should get none |
| Keep one recent commit on the replicas, start there, and derive the older ones when a request needs them | Even `git clone --depth 1` first asks for all branches and tags. One old tag would need the whole history, so this helps only a trunk without tags |
| Also keep the commits of all tags and branches | The next land on a release branch needs that branch's Git trees, and so the whole history again |
| Store Git trees as differences | It would save perhaps two thirds of the disk, and no time |

## The design that remains

1. Gateways write each land's commit id to the replicas, in pages of a few thousand lands with the counters of `CommitRecord`. That is 20 bytes a land. The replicas derive an index from id to land.
2. A gateway builds the Git tree of any land on demand: it takes the manifest from a land whose tree it has, and gives it to `patch_tree`. With the parent's id and the land's header, that gives the commit, whose id must be the recorded one.
3. The gateway's database is then a cache. It can be dropped at a size limit, at the price of hashing the head's files again.

The work is in the callers. Fetches and pushes read commits and trees synchronously, and `Store::required` discards the database if a row is missing. Each such read must instead return what it lacks, and be repeated.
A client with `--filter=tree:0` or `blob:none` asks for old objects by id alone, so those need an index too. Folders' repositories have no shared ids, and stay as they are.
