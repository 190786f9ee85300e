# Blobs that Git never gets

## What holds today

A purged file and a file that was crafted for a SHA-1 collision are *withheld*. A new clone's history ends where the file was removed. A ref whose commit has such a file is listed only to a request that names it.
Any other fetch that needs the file is refused, and a filtered fetch works. The code is in the gateway's `withheld.rs`.

## A ref with a purged file

`purge` advises closing a branch that has the secret. A trial by a new user did so, and every plain clone then failed. A tag did the same, and so did an open draft for `clone --mirror`.
The history could end *after* a commit with the file, but a ref's own commit has to be sent.

| Option | Verdict |
|---|---|
| Send the commit without the blob | Git checks that a clone is complete, and a server cannot make a clone partial |
| Serve another commit under the ref | A tag would move, and would name files that it never had |
| Hide the refs that have the purged *path* | It misses a copy under another name |
| Hide a ref once a clone has failed on it | The first clone at each gateway fails |
| Hide the refs only from clones | The clone's next fetch asks for them, and fails |
| Search the refs' trees, and hide them from every listing that does not name them | Chosen |

The search remembers its verdict for each commit and tree, so a listing reads only new trees. A purge or a restart empties that memory.
A gateway that started from the Git index must then build the tree of every tag once, which was not measured. A repository that is too large for a full clone is not searched, and lists all refs.

It costs a partial clone those tags, which it used to get, and each listing of refs one call for the tombstones.
`clone --single-branch --branch` and version 0 of the protocol still need a filter or a depth. Their requests equal those of a fetch, which would ignore the end of the history and exit 0.

## A SHA-1 collision

Git refuses a blob that is half of a collision. Such a file could land, and a fetch of the head then failed clearly. But older commits had a short text in its place, so `git checkout` gave wrong bytes.

We had promised to refuse such a content at the land. `sha1dc` hashed 680 to 800 MiB a second on one core of a busy machine, in five runs each with 16 KiB and 64 MiB inputs.
That is about 22 µs for a small file, which would do. But the test needs the whole file in order, and a replica never assembles a large file: it checks the chunk list, and most chunks are in the blob store already.
An edit of one byte in a file of 1 GiB would read all of it and hash for 1.3 s. A test of only small files, or one in the client, stops nobody who has made such a file on purpose.

So the land is unchanged, and the text is no longer sent. Its id stays in the trees, so no commit changes. No collision with Git's header is known, so the test records the hasher's verdict itself.

## A filtered fetch into an empty repository

`git-filtered-fetch-lacks-the-end-of-the-history` stays open: the fetch exits 0, and `git log` then fails at an imported merge. Git records a boundary that it did not ask for only in a clone, and checks no history if the fetch has a filter.

- The request equals that of `git clone --filter=blob:none --single-branch -b main`, which is right. A refusal [broke that clone](bugs/git-filtered-fetch-lacks-the-end-of-the-history.md).
- An `unshallow` line makes Git accept all boundaries, but must name a boundary that the client has. An empty repository has none.
- In version 2 of the protocol, Git ignores the ref and exits 0, which is worse.
- The missing parent was never imported, and dropping it would change every later id.

Only Git knows which of the two commands it runs, so no server can fix one without breaking the other.
