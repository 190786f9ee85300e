# A shelve hid a new file beside a copied one

Tier 2. An independent test of working copies found it. The fixes around [entry 404](../404-a-new-file-that-goes-missing.md) caused it.

**How it showed.** A user copied `a/Makefile` to `b` and edited the original. After `shelve` and `unshelve`, a land left out `b/config.h`, whose name `a` ignores.

**Cause.** The copy of an edited file passed for a move.

**Fix.** An edited file has moved only if it no longer resembles its old version.

**Cost.** A moved folder is not noticed if every one of its files has a similar successor under the old name.

**Test.** `a_copy_of_an_edited_file_shows_no_move` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
