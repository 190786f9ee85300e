# Finding a draft by a Git id

The replicas record which draft or candidate a Git id belongs to. A gateway writes the record before a client gets the id by name or in a pack. Only fetches use the record, because in a push [only a change id names a change](510-only-a-change-id-names-a-change.md).

## The problem

Git's requests carry only ids. The commit of a land can be derived from the log, but deriving every version of every draft for every folder is far too much work.
So three bugs showed whenever a request reached a gateway that had not served the draft: [a push landed the draft, and two kinds of fetch failed](bugs/git-push-lands-a-colleagues-draft-after-a-gateway-starts-afresh.md).

## The options

Only the last was built, and none was measured.

| Option | Verdict |
|---|---|
| Name the version in a header of the commit | It changes ids that clients hold, and helps no fetch |
| Recognize a derived commit by its empty address and its time zone | Many CI jobs commit with an empty address in UTC |
| Offer `ref-in-want` | It helps neither a push nor a partial clone |
| Record the ids on the replicas | It ends all three |

## The record

An id has one of three roles: a served commit, a tree or a blob that a filter may have kept back, or a commit that was pushed for review.
Any reader can cause records, so each role has a ring of 1,048,576 slots. A large draft therefore cannot push the commits out.

The record needs feature level 6, and a backup does not hold it. So a push also [knows a draft by its commit's text](350-knowing-a-drafts-commit.md).
