# A licence after a byte-order mark sent an edit to an unrelated file

Tier 1. An independent test of the clients found it.

**How it showed.** Two C# classes that shared a licence and one line were recorded as a rename.

**Cause.** The mark hid the start of the comment. The rule against a common beginning gave up as soon as one later line was shared.

**Fix.** The mark is skipped, and more kinds of comment are known. In any syntax, a common beginning is only a header if less than a third of the rest is shared, and each file has a body of its own.

**Cost.** A move that also rewrites more than the last quarter of a file is less often a rename.

**Test.** `no_guess_at_comments_makes_unrelated_files_one` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
