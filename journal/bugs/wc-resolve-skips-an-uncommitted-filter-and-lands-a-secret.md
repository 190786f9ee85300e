# A resolution skipped an uncommitted filter and landed a secret

Tier 1. An independent test of working copies found it.

**How it showed.** A key that was written during a conflict landed despite an uncommitted `filter=git-crypt`.

**Cause.** Only `commit` obeyed uncommitted attributes.

**Fix.** `land` and `draft save` check each file's newest committed version against those of the last snapshot too.

**Cost.** One more check while attributes are uncommitted.

**Test.** `a_resolution_obeys_an_uncommitted_filter` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
