# A job's FUSE file kept the container of a shared node cache from ending (open)

Tier 3. Cases: `job-fuse-file-keeps-a-node-caches-container-from-ending`.

**How it showed.** It is what [the fix for the node cache itself](job-fuse-file-keeps-a-node-cache-from-exiting.md) leaves. The node cache's threads end, and its lock and sockets are free. But the kernel reports the end of a PID namespace's
first process only once all others have gone, and the child that closes the job's file is one of them.

**Cause.** Whichever process receives the file must close it, and the node cache cannot start a process outside its PID namespace.

**Attempt.** The child process was the attempt. Aborting the FUSE connection would end the wait, but any job could then have another's file system aborted by sending one of its files.
A full fix must stop taking descriptors from jobs. The commands that have been released all send them, so this needs a new protocol and an end of the support for those commands.
