# `submit ID` landed whichever files had been saved last

Tier 1. Cases: `draft-submit-by-id-lands-a-strangers-files`.

**How it showed.** A stranger saved other files under the id of Ada's draft, and Ada's `submit ID` landed them. So did an administrator's `submit ID --override`. `review ID --approve` approved them in the same way.

**Cause.** The commands took an id to mean the newest version, whoever had saved it.

**Fix.** An id stands for the newest version only if one person has saved every version of each draft that would land. For an approval or an override, the draft must have been saved only once, because its own author may swap the files too. Otherwise the command exits 3 and asks for the version. The Git gateway now prints a version in its advice.

**Test.** `a_drafts_id_does_not_stand_for_a_version_that_a_stranger_has_put_in` and `an_approval_or_an_override_needs_the_version_once_the_author_has_saved_another` in `crates/cli/tests/e2e/review/names.rs`. Both failed without the fix. The older test `a_waiting_submit_lands_when_the_last_need_is_met` approved a second version by its id, and now names the version.

**Attempt to break it.** An independent review changed a draft's files without saving it, and found that [its id still stood for them](draft-id-stands-for-files-edited-through-a-parent.md).

**Cost.** Scripts that approve or submit such drafts by id must name the version. A submit by id reads each draft of the stack first.
