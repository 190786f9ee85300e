# A draft's id could make `pull` write a file anywhere on the disk

Tier 1. Cases: `wc-draft-id-makes-pull-write-outside-the-working-copy`.

**How it showed.** After `draft take` and `pull` of a draft named `////////fix-typo`, the user had a new `.ssh/authorized_keys` with a stranger's key. An id that began with an escape sequence also reached the terminal raw.

**Cause.** The first eight characters of a change id name a folder in `.trunkline/displaced`. A change id is any text, and an absolute part replaces the whole path before it.

**Fix.** `copy_displaced` replaces every character of that name except ASCII letters, digits and `-`. This also covers `drop` and `pull --reattach`. `short_id` escapes control characters.

**Test.** `the_id_of_a_draft_leads_no_write_out_of_the_displaced_folder` and `the_id_of_a_draft_sends_no_control_character_to_the_terminal` in `crates/cli/tests/e2e/working_copy/pulling.rs`. They failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.
