# The log of a new local folder listed another folder's lands

**Found by** an independent test of hooks, search and history.

**How it showed.** A commit moved one file from `lib` to a new folder. Until it landed, the log of the new folder listed all lands of `lib`.

**Cause.** The client had its own rule for a renamed folder, for which one moved file was enough.

**Fix.** The client and the server share `former_name`. Both also require that the folder is new and that the old one is gone.

**Cost.** None.

**Test.** `a_folders_log_is_the_same_before_and_after_its_move_lands`
