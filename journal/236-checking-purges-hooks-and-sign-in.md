# Checking purges, hooks and sign-in from outside

## The problem

Purging, hooks, sign-in, search, the Git index, checkouts in memory and locally made manifests arrived within one hour. The independent check had no rule for any of them.
Its author may not read the product, so each rule had to come from the promises and the manual.

## The choices

| Question | Options | Choice |
|---|---|---|
| Where do the new requests run? | In the mixed load, or in [workloads of their own](200-checking-features-by-their-own-workloads.md) | Three new workloads. A purge changes the right answer for an old revision, and would have put an exception into every rule of the mixed load. CI's short form also stays as it was |
| How does an outsider see that bytes are gone? | Decode each store's format, or search raw files | Search raw files for a sample of random bytes, which compression leaves as they are. The scenario stops unless the same search finds a content that was not purged, in the servers, the node cache and the backup |
| What is the right order of a hook's events? | Predict the log, or compare orders | Compare. Each hook must agree with each feed, with the other hooks, and with the clients' clocks |
| What is the right answer of a search or an old Git tree? | Run `rg` and Git on a checkout, or compute it | Compute it from the files of the only writer. A checkout is itself under test |

The rules of purges, hooks and the audit stream are functions of the record, and have 23 planted violations, all found. The other rules record a result beside the promised one.
Planting a violation there only proves that the judge compares the two. So those scenarios first show that they can see the opposite: each of over 70 readers must print the secret before the purge, and a peer must have served bytes before it is damaged.

## What it found

- **An offline token could not read a cached file** in a region that had been cut off for 60 s, although it could list folders. Offline tokens and tombstones had been built at the same time. Commit 5fbdbb47 had fixed that minutes earlier.
- `cluster status` twice took over 90 s to report two copies, at a load average of 300 to 440. Once the replicas also kept their copies for over 210 s. Alone, at a load average of 270, the same steps took about 60 and 80 s, and the leader copied 250 objects a second.
  The limits were not changed. Starvation is the likely cause, but the logs do not prove it.

## Wrong guesses

- A checkout with `--method memory` seemed to keep the times of inherited files. It had fewer than 256 files, so it was a plain checkout, for which that is documented. The scenario now asserts the method.
- A diff of a new land seemed to lack its only file. That was an empty first page with a cursor, which the manual allows.
- Git gateways relay reads, but exchange no identity token. The manual promises the API only for caches and replicas.

## What to do next

[The check's page](../tools/check/README.md#what-it-does-not-cover) lists the gaps. The largest is a purge with a bucket as the blob store, or beside expiring drafts.
