# A search through `link/..` read another file

Tier 4. An independent test of the commands that read found it.

**How it showed.** With `app/shared` linked to `../lib/src`, a search of `app/shared/../BUILD` read `app/BUILD`, and not `lib/BUILD`.

**Cause.** `..` was removed by the names alone, before the links were followed.

**Fix.** If the typed path passes a link, its steps are followed in order.

**Test.** `a_search_goes_up_from_the_target_of_a_link` in `crates/cli/tests/e2e/named_paths.rs`. It failed before the fix.
