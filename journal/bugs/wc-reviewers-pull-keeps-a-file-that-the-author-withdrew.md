# A reviewer's next land brought back a file that the author had taken out

Tier 1. Case: `wc-reviewers-pull-keeps-a-file-that-the-author-withdrew`.

**Found by** an independent test of the clients.

**How it showed.** A reviewer took a draft. The author removed a secret from it, and submitted. The pull of the reviewer silently kept a commit that added the secret.

**Cause.** A saved file that the land lacked counted as the user's remaining work.

**Fix.** Such a file becomes a conflict, unless the new base has it. It cannot simply go, because it may be work that a colleague has dropped by mistake. Every command also lists the files of a remainder that it keeps.

**Cost.** An author whose file was left out must run `resolve`.

**Test.** `a_file_that_was_taken_out_of_a_draft_conflicts_in_a_copy_of_the_older_version` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.
