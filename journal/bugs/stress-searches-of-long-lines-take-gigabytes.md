# Searches of long lines took gigabytes

**Found by** an independent stress test.

**How it showed.** Four searches of eight one-line files of 60 MB grew a search node by 1,941 MiB.

**Cause.** Each of a search's eight threads could hold a line of 128 MiB and a copy, and nothing was charged until the page was finished.

**Fix.** A thread gives up at a line of 1 MiB. That file is then charged to the caller, and searched alone. Parsing a pattern is charged too. Charging every file by its size was rejected, because large files of short lines need little memory.

**Cost.** The files with such lines are searched one at a time.

**Test.** `a_long_line_is_charged_to_the_caller_and_a_long_file_is_not`
