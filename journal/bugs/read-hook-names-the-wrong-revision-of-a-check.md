# A hook named other files than a check ran on

**Found by** an independent test of hooks, search and history.

**How it showed.** `check_started` at `c1` and `checked` at `2+d1` both had the revision `d1`.

**Cause.** The hook listed the kinds with a revision by hand, missed one, and dropped the number of `N+dV`.

**Fix.** `DraftEventKind::revision` matches every kind. `revision_ref` is left out if Git has no ref with those files.

**Cost.** A receiver of such events must allow for a missing `revision_ref`.

**Test.** `a_checks_event_names_the_files_that_were_tested`
