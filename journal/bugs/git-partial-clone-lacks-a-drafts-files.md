# A partial clone could not get a draft's files from another gateway

Tier 3. It was found by wiping a gateway between the steps of many kinds of fetch, and was never released.

**How it showed.** A clone with `--filter` fetched `refs/drafts/d1`. After the gateway was wiped, `git checkout` failed with "this repository has no object".
A second gateway, or one that has dropped its old trees, is in the same position.

**Cause.** A gateway derives a draft's objects only when it lists the draft's ref, and the Git index holds only lands. Git asks for a missing object by its id alone.

**Fix.** Before it reports an unknown object, the gateway derives the open drafts and the candidates, as it does for `git ls-remote`.

**What stays.** That list lacks older versions and very large drafts. For those the error says to fetch the ref again, which works.
Sending a draft's objects whatever the filter says would close the gap, but a sparse clone would then get all files of a large draft.

**Test.** `a_partial_clone_gets_an_open_drafts_files_from_a_gateway_that_has_never_listed_it` in `crates/cli/tests/e2e/git_gateway/review.rs`.
