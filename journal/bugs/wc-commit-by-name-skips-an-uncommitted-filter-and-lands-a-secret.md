# A commit by name skipped an uncommitted filter, and landed a secret

Tier 1. An independent test of the clients found it.

**How it showed.** With `*.key filter=git-crypt` only in the working `.gitattributes`, `commit app` took the plain key.

**Cause.** Only the attributes of the commit were read.

**Fix.** A commit must also pass under the uncommitted attributes.

**Cost.** A second check, if such attributes exist.

**Test.** `a_commit_by_name_obeys_an_uncommitted_filter` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
