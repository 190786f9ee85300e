# A program could not name the version that it wanted rebased

Tier 2. It has no case.

**How it showed.** A program read `d1`, asked for a rebase, and submitted the newest version in the answer. If a stranger had saved `d2` in between, that version had the stranger's files. The policy still judged them, but without a policy, or with an override, they landed unread.

**Cause.** `POST /v1/draft/{id}/rebase` took no version. Its answer was true, but only a program that searched the `versions` of the whole stack could notice a later save.

**Fix.** The request takes an optional `version`, as a submit does. It then shares the comparisons of the web view's Rebase button, and is `stale` after a later save.

**Test.** `a_rebase_over_http_does_not_pass_off_later_saves_as_the_result_for_a_named_version` in `crates/cli/tests/e2e/review/names.rs`. It failed with the binary from before the fix, which refuses the field.

**Attempt to break it.** We ran 90 races on three replicas between a named rebase of a stack of three and a stranger. The stranger replaced one of its drafts, put another draft beneath it, or also rebased it. Each rebase was then repeated with and without its retry id. No successful answer had the stranger's files.

**Cost.** A request with a version reads the draft and those beneath it. The rebase is made even if the answer is `stale` for a save of a lower draft, or for a save that races it. It lands nothing. An older node refuses the field as `invalid`.
