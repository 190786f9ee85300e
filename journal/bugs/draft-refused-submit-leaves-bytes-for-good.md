# The refused submit of a very large draft left its contents in the blob store for good (open)

Tier 3. Cases: `draft-refused-submit-leaves-bytes-for-good`.

**How it showed.** With `upload_backlog_bytes_max` lowered to 32 MiB, an owner blocked a draft of 100 MB during its submit. After the draft had expired, its contents were still under permanent keys. At the default settings this takes a land of over 1 GiB. It wastes space, and loses nothing.

**Cause.** A land of over a quarter of `upload_backlog_bytes_max` copies its staged contents to their permanent keys before its verdict (`store_for_good`). [Nothing ever deletes a permanent key](../094-staging-and-garbage.md).

**Fix.** None. We tried to send such a land through the log like any other, because the log drops the contents of a refused land. The submit of 100 MB then never finished: its own uploads were moved back to staging, and 39 attempts in 92 s did not land it. Without that change it landed at the first attempt.

We also built a prototype that copies after the verdict. The land verified its staged chunks, and sent only their list through the log. Write-behind copied the chunks before it stored that list, so a new leader would continue the copy. The leader proposed no tick meanwhile, which kept the week open. The case held, but we dropped the prototype after these runs, each with three replicas and 100 MB:

| Run | Copying before the verdict (0.2.0) | The prototype |
|---|---|---|
| Under permanent keys when the submit is acknowledged | 100 MB | 0 to 1 MB |
| `verify` just after the submit | Sound | Reports the land as damaged, and as sound 15 s later |
| Staging is deleted just after the submit, while the replicas still keep the draft's contents | Sound | Sound |
| The same, once they have dropped those (`stored_keep_s = 0`) | Sound | The land is lost |

`verify` could learn about such lands. The last row is the design's own fault: an acknowledged land depends on staging. A cluster of 0.2.0 on the same store deletes staging by its own weeks, and no tick of ours holds it back.
The prototype also left out lands of many small files, and a tick that is already on its way at the verdict.

Deleting the copies after a refusal is unsafe too, and was not built. Another land may have reused a copy by then, or may have stored the same content. The blob store has no fencing, so a paused replica could also delete a copy after a later submit of the same draft has landed.

Since [a deleted chunk returns under a new key](../270-keys-that-are-never-needed-again.md), a tombstone could delete the copies safely. We did not build that either. A trunk's tombstones hold about 30 GB of chunks in its whole life, so 30 refused submits by any writer would leave no room to purge a secret.

**Test.** Only the case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.
