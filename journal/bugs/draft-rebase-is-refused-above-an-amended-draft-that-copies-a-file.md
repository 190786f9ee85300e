# A copy in a lower draft blocked the rebase of the upper one

**Who found it.** An independent test of working copies.

**How it showed.** A draft copied a file and edited the original. After any amendment of that file, `draft rebase` refused the draft above it.

**Cause.** The server judged the whole lower draft, including the copy on which the upper draft was written.

**Fix.** It judges only the step from the versions on which the upper draft was written to the present ones.

**Cost.** Such a rebase reads the lists of changes of those versions.

**Test.** `the_server_judges_only_what_the_amendment_of_a_lower_draft_does_to_a_file` in `crates/cli/tests/e2e/working_copy/restacking.rs`.
