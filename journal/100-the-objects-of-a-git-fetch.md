# 100. Choosing the objects of a Git fetch

## What holds today

- The gateway compares each commit's tree with a neighbouring commit that the client has or gets. The work depends on what changed, and not on the size of the tree.
- A test sends the same random requests to the gateway and to `git upload-pack`, and compares the shallow lines and the objects.

## The problem

The exact answer to a fetch is every object of the new commits that the client's commits lack. Computing it means listing the client's whole tree, which at 3 million files would take seconds for every pull.

## What the comparison showed

Each run has two histories of 30 commits and 250 requests for each, with random wants, haves, shallow ends, depths, dates and filters. We ran six seeds for each history against Git 2.47.3, and CI runs one.
Where no content or folder occurs twice, the two servers send exactly the same objects. Otherwise they differ in three ways, and the test allows only these.

| Difference | Handling in the test |
|---|---|
| Either server may send an object that the client has in another place | The difference must lie within what the client has |
| With a filter, Git drops a wanted object, or a part of one, if it lies inside another wanted tree. The gateway sends it | A filtered request for trees or blobs has one want |
| With a `combine:` filter, Git leaves out some repeated objects that both filters allow | That filter is compared only on the history without repeats |

We first took a difference in the history without repeats for a bug. The generator was at fault: adding a file and deleting it again makes a folder repeat.

The comparison uses protocol version 2. Version 0 shares the same selection, and its negotiation is tested with real clients.
