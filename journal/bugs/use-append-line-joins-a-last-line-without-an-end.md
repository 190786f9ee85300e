# `append-line` joined its line to a last line without an end

**Tier** 4. **Found by** an independent test of the clients.

**How it showed.** The example turned `one\ntwo` into `one\ntwothree\n`.

**Cause.** It assumed that a file ends with a line end.

**Fix.** It ends the last line first.

**Cost.** None.

**Test.** `the_curl_script_ends_a_last_line_that_has_no_end`.
