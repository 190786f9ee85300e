# Taking a waiver back

## What holds today

Each replica searches the history for a file that has each waived chunk. A purge is not done while one of its chunks has no such file.
After `upload_keep_s`, the leader logs a repetition of the purge for those chunks. It appears in the audit stream under the replica's name.

## The problem

A waiver lets a chunk of a purged file be uploaded before its change has a verdict. If the change never lands, the chunk may be the secret.

## The options

| Option | Verdict |
|---|---|
| Waive only with the land | The chunks must be durable before the verdict. Not built |
| Only report it in the status | Leaves the secret until an administrator looks. Not built |
| Repeat the purge after a time | Built |

[Entry 273](273-repeating-a-purge.md) rejected the last option, because a slow upload looks like an abandoned one. The two need not be told apart. The log refuses a repetition if a later file could need its chunks, and a slow sender has them waived again.

## Cost

An upload's receipt usually shows at once that a chunk has landed. Otherwise each replica reads the history and its chunk lists until it has found the chunk, once after each start. The purge shows as waiting during that search.
If a chunk list is lost, nothing is erased automatically.
