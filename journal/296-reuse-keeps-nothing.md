# 296. `--reuse` keeps nothing but the folder

## What holds today

`checkout DIR --reuse` is a forced release followed by an ordinary checkout. That holds for every method. Since [a later decision](537-reuse-replaces-the-folder.md), DIR itself is replaced too.

## The problem

A plain `--reuse` [kept the files that looked untouched](140-reusing-a-folder.md), by a record that the last job could forge. It also kept subfolders and the state folder.
Each thing that a job could leave on those needed its own check: times, memory maps, owners, ACLs. An independent test found two more, `chattr` flags and a symlink in the state folder.
For an overlay, `--reuse` took another path, which removed DIR itself.

## The options

| Option | Verdict |
|---|---|
| Keep the record where no job can write | A job usually runs as the same user as the checkout, so there is no such place |
| Hash each kept file | It ends the forgery. A descriptor, a map or a bind mount that is left over would still reach the next job |
| Also take a lease on each file, and compare all its attributes | A lease shows no holder of a folder, and the list of attributes would again be kept by hand |
| **Keep nothing** | Chosen. It needs no check at all |

Only the last option was built.

## The cost

A plain `--reuse` writes every file again, and no file keeps its modification time. A runner that builds incrementally should use `pull`.
The time has not been measured. Keeping files had been slow too, with 3.6 s of CPU time for a large job.

A process that is left over and may write to DIR can still do so by its path. Only the runner can end that process.
