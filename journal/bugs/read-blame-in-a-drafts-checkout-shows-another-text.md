# `blame` in a draft's checkout showed another text

**Found by** an independent test of hooks, search and history.

**How it showed.** After `checkout --at d1`, `blame` showed the base's lines, and not those on the disk.

**Cause.** The local history knew only commits and edits, and skipped the draft between them and the base.

**Fix.** The draft or the candidate is one more step of the local history, with its renames. Its lines are marked with its name. `log` follows those renames too.

**Cost.** Two manifests for each path, in such a checkout only.

**Test.** `a_drafts_checkout_is_blamed_as_it_is_on_disk_and_across_the_drafts_renames`
