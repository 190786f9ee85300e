# `propose` dropped a file's executable bit

Tier 1. Cases: `use-propose-drops-the-executable-bit`.

**How it showed.** The script gave an executable new contents, and the file landed with the mode `file`.

**Cause.** The script sent no mode, which the API takes to mean `file`.

**Fix.** The script reads the mode at its base and sends it. It refuses a path that is not a regular file.

**Test.** `a_proposal_keeps_the_files_mode` in `crates/cli/tests/e2e/example_scripts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** The script reads the folder's listing.
