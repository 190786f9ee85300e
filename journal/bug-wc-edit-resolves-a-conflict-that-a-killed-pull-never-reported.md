# An edit resolved a conflict that a killed pull had never reported (open)

Tier 1. Cases: `wc-edit-resolves-a-conflict-that-a-killed-pull-never-reported`.

**How it showed.** A pull met a conflict in a binary file, and was killed after it had saved its last state, but before it had printed anything. The user saved that file again. `land -m` then replaced the colleague's version without a word. That version stays in the trunk's history.

**Cause.** Any edit resolves a conflict without markers. An edit does not count if the pull's plan is still unfinished, because the user cannot know of the conflict then. But the plan ends a moment before the report.

**Fix.** None was attempted, for lack of time. The state could mark such conflicts as unreported until a command has printed them, and `reopen_unreported_conflicts` could run while that mark is set. Requiring `resolve` for every conflict without markers would end the bug too.

**Test.** Only the case. The random day excuses this bug in `may_have_resolved`, which must go with the fix.

**Attempt to break it.** There is no fix to break.

**Cost.** None.
