# A push from a clone of a folder landed a draft without the one beneath

Tier 1.

**Found by** an independent test of the clients.

**How it showed.** A draft of `app` was stacked on a draft of `lib`. A user fetched the upper draft into a clone of `app`, and pushed it to `main`. It landed alone.

**Cause.** The gateway looked for paths outside the folder only in the fetched version itself.

**Fix.** It also looks at the open drafts beneath that version, as it does when a push continues a draft.

**Cost.** To land the upper draft alone, run `git commit --amend --reset-author` first.

**Test.** `a_clone_of_a_folder_does_not_land_a_fetched_draft_without_the_one_beneath`
