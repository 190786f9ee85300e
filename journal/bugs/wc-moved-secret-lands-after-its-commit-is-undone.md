# A moved secret landed after its commit had been undone

Tier 1.

- **Found by:** an independent test of working copies.
- **How it showed:** With the rule `/private`, `mv private config; commit config/key; undo; land -m` landed the key.
- **Cause:** The commit removed the folder from the record of ignored entries, and `undo` did not put it back.
- **Fix:** A commit moves such entries to `.trunkline/confirmed-moves`, with the number of its operation. Going back to before that operation returns them to the record.
- **Cost:** One more cache file, which only such a commit writes. That commit also drops the entries of expired operations.
- **Test:** `a_moved_secret_is_in_doubt_again_once_its_commit_is_undone`.
