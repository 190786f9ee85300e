# A Git gateway left out a file that Git cannot hold, and told nobody

Tier 2. It has no case.

**How it showed.** It was found by reading the code. A clone lacked a file that was crafted for a SHA-1 collision, or that landed before the trunk checked names, and the fetch gave no sign of that.

**Cause.** The derivation dropped the file, and kept no record of it.

**Fix.** Each commit records the files that it leaves out, and the position of the newest such commit. A fetch names them in a warning, unless the client has that commit already. The files must stay out: Git refuses them, and adding them would change the ids of existing commits.

**Test.** `a_file_that_was_crafted_for_a_collision_is_named_to_clients_that_lack_its_commit` in `crates/server/git-gateway/src/repository.rs`. It uses the new record, so it was not run without the fix. No collision is known that has Git's header, so the test records the hasher's verdict itself.

**Attempt to break it.** An independent review read the fix. The warning ends the silence, but the commit still lacks the file, so [that part is listed as open](git-commit-lacks-a-file-that-git-cannot-hold.md). The review tried to land a name that Git refuses with the oldest supported program, which refused it.

**Cost.** The gateway's database has a new layout, so each gateway derives its repositories again after the upgrade. A client without a side band gets no warning.
