# Judging by nested policies had no bound on its cost

Tier 1. Cases: `draft-waiting-submit-takes-each-leaders-memory`, `draft-nested-policies-stop-everyones-lands`.

**How it showed.** With 500 nested policies, one waiting submit took each leader in turn beyond 1,280 MiB. With 600, a few refused lands stopped all other lands for over 20 s.

**Cause.** Owners and checks add up along nested policies. Judging collected every need with all its owners and paths before it cut the list. It ran on the threads that serve requests, or for a waiting submit outside every token's share.

**Fix.** Judging stops at 100 needs, and keeps at most 128 owners and 20 paths for each. It runs on a charged thread if more than 16 policies bear on a land. A waiting submit is charged to its submitter, and a list of drafts counts policies towards the work of a page. No change may make more than 32 policies govern one path.

**Test.** `one_token_cannot_nest_policies_without_end_or_use_up_the_room_for_them` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix. `a_refusal_stays_small_under_policies_that_are_nested_beyond_the_limit` in `crates/server/policy/tests/policy.rs` covers policies that have landed already.

**Attempt to break it.** An independent review read that stopping early cannot turn a refusal into a pass. It added `a_page_of_drafts_ends_early_if_many_policies_govern_them` in `crates/cli/tests/e2e/review/policies.rs`. That test and the test of a small refusal failed without the fix.

**Cost.** The limit of 32 is new. A refusal with 100 needs may count too few paths for some of them. A waiting submit can be delayed by its submitter's own uploads.
