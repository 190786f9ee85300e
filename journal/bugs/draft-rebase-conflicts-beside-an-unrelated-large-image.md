# A rebase conflicted beside an unrelated large image

Tier 3. An independent test of working copies found it.

**How it showed.** A text of 500 KB conflicted because its land also added an image of 1.2 MB.

**Cause.** The server read no chunked file, and took each for similar.

**Fix.** It reads chunked files of up to 3 MiB, and stops after a first chunk that is binary.

**Cost.** Those reads.

**Test.** `the_server_tells_an_unrelated_large_file_from_a_moved_one` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
