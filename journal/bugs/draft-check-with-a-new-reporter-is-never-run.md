# A check with a new reporter was never run

**Who found it.** An independent test of drafts and the queue.

**How it showed.** After a policy gave a check to another token, a submit waited for good.

**Why.** A draft remembered its requested runs by name alone.

**The fix.** From feature level 6 on, it also keeps a hash of the names that could report, with groups resolved. A draft from before that level or from a backup asks once more for each result that it lacks.

**The test.** `a_check_is_asked_for_once_more_whenever_it_gets_other_reporters`.
