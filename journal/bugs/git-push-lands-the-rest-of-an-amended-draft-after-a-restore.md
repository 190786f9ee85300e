# A push landed the rest of an amended draft after a restore

Tier 1.

**Found by** the author of the first fix for withdrawn files.

**How it showed.** After a restore, a pull and a push landed a file that a reviewer had taken out.

**Cause.** A backup held no record of a push.

**Fix.** [Each version holds the hash of its pushed commit](../402-a-version-holds-its-pushed-commit.md), and a push looks at every draft of a commit. A commit without a change id that was pushed under 0.2.0 [is found by its subject and edits](git-push-lands-the-rest-of-a-draft-from-before-the-upgrade.md).

**Cost.** One row for each pushed version, and about two calls for each pushed commit with a change id.

**Test.** `the_rest_of_a_commit_without_a_change_id_is_known_after_a_restore`
