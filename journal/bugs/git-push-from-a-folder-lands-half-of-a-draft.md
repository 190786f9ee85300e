# A push from a clone of a folder landed half of a draft

Tier 1.

**Found by** a review of the earlier fixes.

**How it showed.** A draft changed `app/f` and `lib/g`. A user fetched it into a clone of `app`, and pushed that commit to `main`. Only `app/f` landed.

**Cause.** The gateway looked for paths outside the folder only if a push continued the draft.

**Fix.** It also looks for them if the fetched commit is to land, or to start a new draft.

**Cost.** To land only the folder's part, run `git commit --amend --reset-author` first.

**Test.** `a_clone_of_a_folder_does_not_land_its_half_of_a_fetched_draft`
