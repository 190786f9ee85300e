# A bucket's seal is read back before it is required

If the only store is a bucket, each round of reading back begins with a seal. The leader reads that seal back with the round's contents, and the log requires it before the replicas drop them.

## The problem

[An older copy of the only bucket passed for it](bugs/ops-older-copy-of-the-only-bucket-passes-for-it.md). But a bucket that loses its last ten minutes of writes is an older copy too, and the cluster promises to repair that without an operator.

## The options

Only the last option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Require the newest seal, as of a folder | The real bucket would be refused after a power cut |
| Require the seal before the newest | A copy could then lack one round of dropped contents |
| Require the content that was dropped last | An older copy may have that content from an earlier land, and a purge or an expiry deletes it |
| Write the seal when a round begins, and require it when the round ends | Chosen. The seal is as safe as the contents that it stands for, and a lost seal only starts the round again |

Folders keep their rule. A folder syncs each put, so its seal binds at once, and checking it on every request costs only a `stat`. The bucket's rule would let a copy of a folder pass for ten minutes longer.

## Details

- The bucket must hold exactly the required seal, or only later ones. The second form is for a replica that is behind. "Any later seal" would accept a copy that took the address just as a seal was put.
- An older copy still takes puts, and serves what it holds. The replicas keep those contents, and a check for each request would double the requests. The seal is read before a release, before a put that bypasses the log, before the answer `not_found`, and in the checks of the leader and the status.
- A round a second would keep 600 seals in the bucket. So rounds begin every tenth of `stored_keep_s`, at most a minute apart, and every second once the retained contents take a quarter of `backlog_bytes_max`.
- With two stores nothing changes, because the horizons show an older copy and the other store fills it.

## What the rule does not cover

A copy that has the required seal lacks no dropped content, and nothing tells it from the original after a power cut. If it stays for `stored_keep_s`, it becomes the store. The original is then refused, and the message says to copy the other's objects into it.
