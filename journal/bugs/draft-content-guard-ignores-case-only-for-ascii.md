# `(?i)` folded only ASCII

**Found by** an independent test of drafts and policies.

**How it showed.** `(?i)nur für den dienstgebrauch` let that marking land in capitals.

**Cause.** Unicode is off, so that `.` matches in binary files.

**Fix.** Each literal outside ASCII is compiled with Unicode on. Stored policies gain that too.

**Cost.** Such a pattern may take eight times the usual room once compiled.

**Test.** `the_case_of_any_letter_can_be_ignored` in the crate `policy`.
