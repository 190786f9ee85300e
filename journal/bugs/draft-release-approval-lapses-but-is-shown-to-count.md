# A release owner's lapsed approval was shown to count

**Who found it.** An independent test of drafts and the queue.

**How it showed.** A draft for a branch needed its release owner again, but lists named her among the approvers.

**Why.** She also owned some of the files, and those had not changed. The branch's rule was applied only to those who own none.

**The fix.** While the draft lacks backing, a release owner's standing follows that rule too.

**The test.** `a_release_owners_approval_is_shown_to_lapse_with_any_file`.
