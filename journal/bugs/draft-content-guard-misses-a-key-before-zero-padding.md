# Zeros hid a key in UTF-16

**Found by** an independent test of drafts and policies.

**How it showed.** A dump of 2 MiB with a key and then only zeros landed.

**Cause.** A match at the end of the text without zeros was left to the next chunk, but only the end of the raw text was kept. Dropping all zeros also joined a key to the next string, so `\b` failed.

**Fix.** Each form of the text keeps its own end. A third form drops only the first zero of each run.

**Cost.** A binary file is searched up to three times instead of twice.

**Test.** `zeros_around_a_key_in_utf_16_do_not_hide_it` in the crate `policy`.
