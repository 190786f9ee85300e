# `append-line` landed the part of a file that it had downloaded

Tier 1. Cases: `use-append-line-lands-a-cut-off-file`.

**How it showed.** Over a link that broke every download, the script exited 0, and a file on the trunk went from 10,000 lines to 1,901.

**Cause.** When its retries run out, curl fails but still prints the status 200. The script tested only that text.

**Fix.** The script takes the status only if curl exited 0.

**Test.** `the_curl_script_lands_nothing_after_a_broken_download` in `crates/cli/tests/e2e/example_scripts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** None.
