# Patterns and deep paths stopped every replica

**Found by** an independent test of large and odd input.

**How it showed.** After a few small lands of files 1,000 folders deep beneath 64 patterns, no replica answered.

**Cause.** Each pattern is compared with each folder above a file, which is quadratic, and this ran on the threads that serve requests.

**Fix.** A land beneath patterns is judged on a worker. A file more than 64 folders deep is not compared, and needs an override. Remembering each folder's verdict would not have helped against files in different folders.

**Cost.** One hop to another thread for such lands, and the new limit.

**Test.** `a_file_that_is_too_deep_for_the_patterns_above_it_needs_an_override`.
