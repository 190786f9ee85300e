# 108. Working copies convert nothing, and refuse what Git would convert

**Today.** A working file holds the stored bytes. A file lands only if Git would store the same bytes. Merges obey the attribute `merge`.

## The problem

Git clients obey `.gitattributes`, and working copies did not. One case landed a secret in clear text, and another left Git clones unable to pull.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Convert in both directions, as Git does | Overlays and mounts serve cached contents without reading them, so they would need a second copy and size for each file. Filters are programs in each user's Git settings |
| Convert only when committing | The working file would differ from its commit for ever, or a commit would have to rewrite the user's files |
| Warn | The secret has landed by then |
| Refuse | One rule for every attribute, and no cost to a checkout |

The price is that a file under `eol=crlf` is checked out with LF, and that a filtered file can be changed only through Git.

## Where the check runs

The first plan checked only at the commit. That fails in two ways. A checkout of some folders must fetch the attributes above them, and `commit` must work offline. A pull can also bring a filter for a file that is already committed.
So a commit is checked with what is cached, and each commit of the stack is checked again before anything is uploaded. The first land from such a checkout makes one more request for that.

The attributes come from the commit's tree and not from the disk, so an uncommitted deletion of `.gitattributes` lets nothing through.

Nothing shows whether a content has passed through a filter. Contents that the cluster already has in that form must pass all the same: a moved file, a backout, and a draft that was pushed with Git.
The first is recognized by its content id. The other two are noted when they are fetched.

## Merges

A custom driver is a program that Trunkline does not have. Git falls back to a text merge if the driver is not configured, but the attribute says that a text merge is not wanted. So the file conflicts, and the user chooses.
