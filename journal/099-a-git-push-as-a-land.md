# 99. A Git push as a land

## What holds today

- `main` is not advertised for a push. The gateway walks back to a commit that it knows, and lands the new commits as one stack with the pusher's token.
- A commit's change id is `push:`, its Git id, and a hash of the repository and the token's name.
- The gateway first tries to land the whole chain. Only if the refusal names a landed change id does it look for the part that has landed.
- A folder's repository refuses a commit that changes no file ([entry 103](103-lands-that-a-folders-repository-cannot-show.md)).
- A push to `refs/for/main` saves drafts. A draft's id comes from what an amend or a rebase leaves unchanged.

## The second push

A user pushes commit A, which lands as 12 on top of a colleague's 11. The user commits B and pushes again without pulling. Git sends A and B, because A has another id on the trunk.
B cannot land on the original base, where it would conflict with A. It cannot simply land on 12 either, because the land rule would then not see 11.

| Option | Verdict |
|---|---|
| Refuse, and ask for a pull | Safe, but agents commit and push in a loop |
| Compare the contents of B's paths in A and in 12 | Cheap, and loses no content. But it accepts a path that was changed and changed back, which the land rule refuses |
| **Apply the land rule to the lands between the base and 12, without the chain's own** | The same verdict as for any land. It reads the folder's lands in that range once |

Any writer can use any change id, and a pushed commit's id is often known to others. A writer who landed something under that id would make the gateway skip the commit and report success. So the gateway
checks that the earlier land was made under the pusher's name.

## Forced pushes

Git's protocol has no flag for a forced push. A server recognises one by the ref's old value, and with `main` hidden the client sends none. What is left can still be judged:

| The push | Result |
|---|---|
| Names an older commit of the trunk, or a history with another root | Refused as a forced push |
| Amends a landed commit | Refused as a conflict with that commit |
| Drops a landed commit and adds one that touches other files | Lands, because it equals an ordinary stale push. The dropped commit stays |

## Which draft a commit belongs to

Gerrit needs a hook that adds a `Change-Id:` line, and our clients may have no settings. Git keeps a commit's author and author date through an amend or a rebase, so those identify the commit.
Scripts make several commits in one second, so the first line of the message counts too. Rewording that line therefore starts a new draft. Jujutsu's change id or a `Change-Id:` line takes precedence.

## Checks

- 200 clones of one folder each pushed three commits and pulled once, under one token. All 600 pushes landed, in 4.0 s, and the gateway received exactly four objects for each.
  That was one run of a release build on a busy machine, without faults.
- pygit2 1.21.1, dulwich 1.2.22 and isomorphic-git 1.47.2 clone, push stale and pull in the tests.
- Jujutsu 0.45.1 cloned a folder by hand, and pushed `land/my-change` after another commit had landed. `jj git fetch` then recognised the landed commit by its change id, and rebased the working copy onto it.
