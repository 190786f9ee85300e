# A moved secret landed if it was copied back and edited

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app legacy`, a copy of the secret in a new `app`, and an edit of `legacy/local.env`, that file landed.

**Cause.** An older file under the old name was taken to prove that nothing had moved.

**Fix.** That exception is gone.

**Cost.** If a file moves between two folders, a new file there is refused while the old folder ignores its name.

**Test.** `a_moved_secret_stays_hidden_although_a_copy_has_its_old_name` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
