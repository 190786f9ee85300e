# `show` of a Git id failed as retryable for ever through a shared node cache

Tier 3. Cases: `job-show-of-a-git-id-is-retryable-for-ever`.

**How it showed.** The command exited 75 on a healthy cluster.

**Cause.** Only a Git gateway knows those ids, and the node cache opens tunnels only to its own nodes. It reported that refusal as retryable.

**Fix.** The client returns the final error `unsupported`, which says what to do instead. The ids of imported commits are still found.

**Test.** `a_git_id_gets_a_final_answer_through_the_shared_node_cache` in `crates/cli/tests/e2e/containers/mod.rs`. It failed without the fix.

**Attempt to break it.** An independent review only ran the case again, and it held.

**Cost.** None.
