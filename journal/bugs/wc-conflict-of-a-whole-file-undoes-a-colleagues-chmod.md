# A conflict of a whole file undid a colleague's `chmod`

Tier 2, and new since 0.2.0. An independent test of the clients found it.

**How it showed.** A land copied a script, edited it and made it executable. The user resolved the markers, and their land took the bit away.

**Cause.** Such a conflict always had our mode.

**Fix.** It has the other side's mode, unless our edit has changed the mode.

**Cost.** None.

**Test.** `a_conflict_of_a_whole_file_keeps_the_trunks_new_mode` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
