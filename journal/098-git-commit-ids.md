# 98. Git commit ids as a function of the log

## What holds today

- Every Git id is a pure function of the log, and that function can never change. [The design page](../docs/design/git-gateway.md#commit-ids) states it, and tests pin its results.
- A land may carry the Git commit that was pushed or imported, as extension 1 of its header. Replicas check that commit, and the derivation checks it again.
- Commits and trees are parsed by our own code in `git-format`.
- `jj-vcs/jj` keeps its head's id, 9d905d54, after an import of its 11,576 first-parent commits, which include 8 merges.

## The problem

Several gateways must agree, and a gateway must be free to lose its disk. An existing clone must be able to pull after an import, which needs the old ids. A pushed commit should keep its id and its signature when it can.

## Where the original commit lives

| Option | Verdict |
|---|---|
| A table in each gateway | A second gateway or a wiped one would give other ids |
| The fields that Git adds, as separate header fields | Git's commits have free-form headers and odd bytes. Only the whole object is sure to give the same hash |
| **The whole commit, in `Header::extensions`** | Old nodes, backups and the hash chain already keep extensions. The message is stored twice |

An older replica drops the field from a land request. The land then gets a commit that is built from its header, which is still the same on every gateway. So the field needed no new protocol version.

## A hostile commit

Any writer can set the field, and history is never rewritten. One commit that some client cannot parse would break that client's clones for ever. So the check is stricter than `git fsck --strict`:

- A header must have a name and a value, and must not repeat `tree`, `parent`, `author` or `committer`.
- `mergetag` is allowed only in a merge, and `jj:trees` never. Clients follow those headers to objects that the trunk lacks.
- The message must equal the land's message. Otherwise a writer could show Git users another message than everybody else.
- Only a change id of the form `git:ID` can keep a parent that the trunk lacks. Otherwise any writer could cut off the history of every new clone.

A content that triggers SHA-1's collision detection is [withheld from Git](511-blobs-that-git-never-gets.md). The alternative, stopping the derivation, would let one land end the service.

## Why not gitoxide's parsers

The plan was to use `gix-object` and `gix-pack`. What the commit parser accepts decides ids, so a library update that accepts one more odd commit would make two gateways disagree. The parser is about 80 lines.
For packs we needed a hook before each allocation, to charge it to the caller, and no file on disk. We did not try `gix-pack`. Packet lines do come from `gix-packetline`, and the check of file names from `gix-validate`, as it does for lands.

Three fuzzers ran for 241 s each and found nothing: 26 million requests, 9.6 million packs and 5.0 million commits and trees.

## Three additions to the plan

- **An import in parts.** A commit of over 300,000 files takes several lands. A Git commit for each part would have changed the parent of the last part, and every id after it. So only the last part gets a commit.
- **An import of a shallow clone.** Its first commit names a parent that was never imported. It is treated like a merge, and keeps its id.
- **The root as a folder.** `/trunk.git` ends at the newest imported merge, which leaves 2,814 commits of `jj-vcs/jj`. `jj git clone` of it fetches no branch. `/trunk.git:/.git` has all 11,576 commits under other ids, and needed no code of its own.
