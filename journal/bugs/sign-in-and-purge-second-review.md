# A name, a token or a secret outlived its removal

These were found before any release had sign-in or `purge`. The tests are in `crates/cli/tests/e2e`, under `sign_in`, `purge`, `audit` and `review::refused_content`.

| How it showed | Why | Fix |
|---|---|---|
| After `token bind` had moved a name or renamed a person, the former holder's token went on under the old name | A binding stopped only renewals | The command revokes each name that it takes from somebody who has signed in with it |
| A person whose name had been moved signed in under any free name, and so was no author of their own drafts | The binding deleted that person's row | The row stays, and only an administrator can give them a name |
| `purge forget-trunk` made no audit event, although it lets a purge delete another cluster's files | It writes only to the blob store | The event `trunk_forgotten` comes first |
| A percent-encoded token, or an identity token, in a URL's path reached the access log | The path was cut only before a plain token | It is cut before those too |
| A mount went on serving a purged file or symlink that it had read | The kernel caches a mount's pages for good. The node cache's quick read did not look at tombstones either | The mount has the kernel forget each purged file, and the quick read looks |
| A large change that `refuse_content` refused stayed on the replicas, or for weeks in staging | Uploads come before the request that names their paths | The sender searches a change of over 1 MiB first, with the replicas' own code |
| The first save or push of a purged large file's cleaned copy was refused. With `refuse_content`, each further such file needed another attempt | The replicas drop purged chunks until a change has named them. Only `land` uploaded again, and only once | Each of the three uploads again for as long as the refusal names another content |
| A restored cluster lacked a content that another cluster of its blob store had purged before the first start | A trunk counts only from its first bootstrap | That bootstrap fails unless the restored history has every tombstone in the store |

## What was rejected

- **Erasing a refused upload on the replicas.** It would let any writer make every replica rewrite its log and database. Another draft may also rely on the same chunks.
- **Searching each upload on the replicas.** An upload has no paths, so it would be judged by the patterns of all folders.
- **Failing a change whose sender cannot read the policies.** Large lands would then wait for the blob store. So the sender's search is skipped, and the replicas still judge.
- **Letting a restore register its trunk.** A restore that only repairs a store, or that is never started, would hold up every later purge.
- **Adopting the missed tombstones at the first start.** The first replicas bootstrap one by one, and could begin with different states. Through the log, a land of that content could come first.

The check at a bootstrap and its record are two requests to the store. A purge that runs wholly between them is still missed.

## Tried, and sound

This was done from the manual alone, with a provider on loopback.

- Of 40 first sign-ins with copied, disguised, reserved or malformed names, none got a name by which a policy knows somebody else.
- Tokens of people and workloads that were revoked by name or by serial got 401 from each replica, the cache and the Git gateway. The people's were not renewed.
- Four purged contents had been readable in 68 ways, through the API, the web view, commands, checkouts, mounts and Git. Afterwards only the four reads through mounts worked, and no file of a server, the node cache or the backup had the secret's text.
