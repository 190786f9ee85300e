# 537. `--reuse` replaces its folder

## What holds today

`checkout DIR --reuse` is a forced release, then a rename of a new empty folder over DIR, then a checkout. The new folder has the old one's owner, mode and ACLs.
If DIR is the current folder or cannot be replaced, it is only emptied. Only then does the command look for processes that are in DIR itself, and refuse.

## The mistake

`--reuse` [kept DIR itself](296-reuse-keeps-nothing.md), so a process of the last job that was in DIR wrote into the next job's checkout.
Two fixes searched `/proc` for such processes, [by their open files](bugs/job-last-jobs-process-writes-into-a-reused-checkout.md) and then [by their arguments](bugs/job-process-outside-the-folder-writes-into-a-reused-checkout.md).
The search had to guess which job a process belongs to. It saw neither other users nor other containers, and it refused beside harmless processes.

## The options

| Option | Verdict |
|---|---|
| Remove DIR, and let the checkout make it | A private folder would open to everybody, and a kill between the steps would lose its owner and mode |
| Rename a prepared folder over DIR | Chosen. It is atomic, and the kernel refuses it if anything has been saved in DIR meanwhile |
| Refuse a DIR that cannot be replaced | Runners that are given one folder or a volume would stop, and gain little: a process can open the path in any case |

The first form deleted the whole search. The independent check then showed a regression: after `checkout . --reuse`, a process that was in DIR changed the next job's file, where 0.3.0 had refused.
So the search is back for folders that cannot be replaced. It compares only a process's current folder and open folders with DIR, and reads no arguments. It runs before anything is deleted, because a retry on an emptied folder could not tell when the last job began.

## What stays possible

- A process that may write to DIR can open the new checkout by its path. Only the runner knows where a job ends.
- If DIR was only emptied, a process in DIR itself that `/proc` does not show can write into a plain checkout.
- A shell that was in DIR, and did not run the command itself, must enter DIR again.
