# Refusing contents by pattern

## What holds today

The proposing replica searches each written file, in `drafts/src/refused_content.rs`. While no policy has the key, a land compares one integer.

## The problem

A purge is costly, and cannot reach clones. Most secrets have a known shape, so they are best kept out.

## The options

| Option | Verdict |
|---|---|
| Search in the client | Not built. HTTP and Git bypass it |
| Search each upload as it arrives | Not built. An upload has no path, so it has no policy, and a land may name a content that is stored already |
| Search at the land and at the save, reading contents from wherever they are | Built. It costs a second read of a large land's uploads. They also rest in the log, or in staging, until they expire |

## What the design on paper had missed

- A policy that lists a literal pattern matches itself, so `POLICY` files are exempt.
- A key can straddle two chunks. The search carries 64 KiB over, and leaves a match that ends with a chunk to the next chunk. Otherwise `$` and `\b` would match at a cut.
- A file of 8 GiB takes longer than a request may. The replica remembers its position, and the request is sent again.
- 20,000 policies of 64 compiled patterns could take hundreds of gigabytes. Policies keep the text, and one cache holds 512 compiled patterns.
- A draft may be older than the pattern, so a submit is searched again. A submit used to be planned again after any refusal by a policy, which would have ended in "keeps changing".
