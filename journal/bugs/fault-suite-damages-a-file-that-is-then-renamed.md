# The fault suite failed when a file of the blob store went away while it was damaged

Tier 1. It has no case.

**How it showed.** In a long run (`b393457:reports/faults-suite-long.md`) on a busy disk, the fault `damage-store` failed with "No such file or directory", and left the store damaged. CI runs that fault too, so it could fail by chance.

**Cause.** The fault damages a third of the files that are over a second old, and later writes their bytes back. Two kinds of file can go away in between. A temporary file in `drafts` can be that old if syncs are slow, and is then renamed. An old record under `positions/` is deleted after an election. The message named no file. No election happened during that fault, so it was probably a temporary file.

**Fix.** The fault leaves temporary files alone, which the store has not acknowledged yet. It allows a record or a staged content to have been deleted. Any other missing file still fails the run, and the message names it.

**Test.** None. It needs a sync of over a second at the right moment. The fault was run again, and passed.

**Attempt to break it.** Somebody else read the change, and ran nothing. `drafts` is the folder store's own name for unfinished writes, so every stored object is still damaged with the same chance. A vanished file is excused only under `positions` and `staging`, where the replicas delete files.

**Cost.** None.
