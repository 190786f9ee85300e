# One stranger could still fill a draft's history, with the checks of their own policy

Tier 2. It has no case.

**How it showed.** An independent review found it. A stranger who saves a version can add a file whose policy requires checks from that stranger. The results then filled the whole history, or all 512 names, and the requests for those checks filled the authors' half. The creator could no longer save the draft, or could land it only by an override.

**Cause.** Required checks and requests for checks were exempt from the limit of each person.

**Fix.** From feature level 3, requests for checks count towards that limit. So do the required checks of an author other than the creator, who may also report only 128 names.

**Test.** `a_stranger_cannot_fill_a_draft_with_the_checks_of_their_own_policy` in `crates/server/state/tests/rule/drafts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the limits for each operation. It found no way for one stranger to pass them, except as an owner of one of the draft's files, who could block the draft anyway.

**Cost.** A CI token that has saved a version of somebody else's draft can report about 1,000 results on it.
