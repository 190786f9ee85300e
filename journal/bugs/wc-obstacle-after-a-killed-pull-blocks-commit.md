# A killed pull that cannot finish blocks other commands (open)

Tier 3. Cases: `wc-obstacle-after-a-killed-pull-blocks-commit`. Found by tests that kill commands.

**How it showed.** It is what [an earlier fix](wc-obstacle-after-a-killed-pull-blocks-every-command.md) leaves. While a folder is read-only, `commit` and `undo` refuse.
They also wait for the cluster if a later edit in a mount must be merged with a version that is not cached. Nothing is lost, and the error names the cause.

**Cause.** The state has room for one unfinished move, and that move's slots belong to the newest operation. So no operation can be appended before the move has ended.

**Why it stays.** A commit beside the move would snapshot files of which some are from before the pull, and so could undo a colleague's land. A commit that is limited to other paths would have to carry the slots over
to a new operation, in a way that survives a kill. That is a change of the state's design, and it was not built. The refusal is safe, and ends with the obstacle.
