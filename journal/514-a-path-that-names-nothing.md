# A path that names nothing is an error

## What holds today

`log`, `diff`, `status`, `revert`, `resolve`, `track` and `prefetch` fail if one of their paths names nothing, before they print or change anything. `commit` and `grep` already did.
A path that may be meant for the future gets only a warning: in `paths add`, `checkout`, `watch`, `hook add` and `land --unchanged`.

## The mistake

Git takes revisions where Trunkline takes paths. So `trunkline log stable` and `trunkline diff HEAD` printed a warning, no result, and exited 0. A script took that for "no changes". Two trials by new users met it.
The [earlier fix](bugs/read-diff-and-log-of-a-range-are-silent-about-a-wrong-path.md) added warnings, which no script reads.

## The options

| Option | Verdict |
|---|---|
| Take an argument for a revision if no such path exists | A land that adds a folder `stable` would change what a script means |
| Refuse a list of words such as `HEAD` | It misses every branch name and every typo |
| Refuse every path that names nothing, with a hint that names the flag for revisions | Chosen |

## What it costs

A script that asks `diff --from` about a folder which neither revision has now fails, where Git prints nothing. So does a second `revert` of a new file.
