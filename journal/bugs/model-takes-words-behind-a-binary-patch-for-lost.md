# The random day's test took words behind a binary patch for lost

Tier 3, a fault of a test. A run of `a_day_in_a_plain_checkout` with `TRUNKLINE_SEED=7081425061699582861` found it.

**How it showed.** The user committed a text file, and then removed two of its lines without committing. A pull met a binary file at that path, and the user kept the text. The test then failed with `["w-34", "w-38"] have left the commits`.

**Cause.** Nothing was lost. The commit still held both lines, but it now replaced a binary file, so its patch said only that the files differ. The test read a commit's words from its patch alone.

**Fix.** After such a patch, the test also counts a word as committed if a later patch of the same file removes it, since that proves that a commit holds it. A word that no patch or file shows still fails the test. The product has not changed.

**Cost.** None.

**Test.** That seed, and `a_commit_keeps_the_words_that_a_pulled_binary_file_hides_from_its_patch` in `crates/cli/tests/e2e/working_copy/model/mod.rs`, which lands such commits and reads them back.
