# Secrets outlived a purge that was called done

Tier 2. Independent tests of access, operations and outside services found these, and the independent check found the unfinished uploads.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `ops-refused-land-brings-back-a-purged-secret` | A conflicting land put the secret back on every server | Its chunks were waived before it was judged | Conflicts and policies come before the waiver, also under `refuse_content` |
| `ops-repair-brings-back-a-secret-that-purge-calls-done` | A second purge erased nothing | It changed no state | [Repetitions](../273-repeating-a-purge.md) |
| `ops-repeated-purge-hides-a-file-that-keeps-the-secret` | A second run named no file that shared chunks | Nothing recorded the kept chunks | The tombstone does |
| `use-purge-misses-a-files-earlier-names` | Versions from before a rename were not listed | Only the path was compared | Recorded renames and copies are followed both ways |
| `ops-purge-does-not-wait-for-a-cache-that-missed-the-upgrade` | `done` while a cache's disk held the secret | Only caches that had reported were awaited | `init` names every cache and search node in each replica's configuration |
| `ops-refused-secret-stays-on-the-servers` | No purge could name a refused upload | A purge needed a revision | `purge --local`. The servers still do not erase such an upload by themselves |
| `log-documented-bucket-rights-do-not-allow-a-purge` | The status waited, and gave no reason | The guide asked for too few rights | The guide is corrected, and the status shows the last error |
| The scenario `purges_on_a_bucket` | An unfinished upload held the secret, as an old object version would | Deleting a key removes neither | Each erasure lists and removes both |

**Cost.** A purge needs further rights on a bucket, and is not done without them. Each name that a file has had costs one more scan of the history.

**Tests.** `purge::leftovers` among the end-to-end tests, `a_purge_aborts_the_unfinished_uploads_of_its_content` against Garage, and
`a_purge_aborts_the_unfinished_uploads_and_deletes_the_old_versions_of_its_keys_only`. Garage has no versioning, so old versions are tested only against canned answers.
