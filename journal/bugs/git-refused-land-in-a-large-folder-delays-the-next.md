# A refused stack in a very large folder got its token's next lands refused

Tier 3. It has no case.

**How it showed.** A long stack in a very large folder had a conflict. For most of a minute, the token's next land there was refused as `overloaded`.

**Cause.** [The pacing of large folders](git-one-token-stalls-the-trunk-repository.md) charged each attempt, even one that had a conflict or lacked a content. A gateway does no work for those.

**Fix.** A replica charges a land when it is about to propose it, and gives the charge back if the land is refused. The charge stays if the verdict is unknown, or if the writer hangs up after the proposal.

**Test.** `a_token_may_change_a_very_large_folder_only_as_fast_as_a_git_gateway_follows` in `crates/server/node/tests/replicas/validation.rs` has a new step, which failed without the fix.

**Attempt to break it.** An independent review saw the test fail without the refund. It sent one stack many times at once, and found that [a copy could get a final refusal](git-copy-of-a-long-stack-is-refused-while-it-lands.md), which is fixed. By reading, a charge is given back at most once, and never while its land may still be accepted.

**Cost.** A land that is refused for its pace may already have stored its large contents.
