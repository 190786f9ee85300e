# After a loss, `git-url` printed a URL that an older gateway did not know

Tier 3. Cases: `git-url-fails-on-an-older-gateway-after-a-loss`.

**How it showed.** A cluster that had accepted a loss was upgraded, apart from its Git gateway. Git got 404 for the URL that `git-url` printed.

**Cause.** After a loss or a restore, the URL names the history in its path, and a gateway of commit a0f6f1e has no such route.

**Fix.** `git-url` asks the gateway for that path, and prints the plain path if the answer is 404. A gateway that does not answer gets the path with the history.

**Test.** `git_url_names_the_history_unless_the_gateway_says_that_it_knows_no_such_path` in `crates/cli/tests/e2e/git_gateway/node.rs`, which failed against a binary without the fix. The case held with a real older gateway.

**Attempt to break it.** An independent review read the fix, and found no fault. A false 404 only yields the plain path, which an upgraded gateway refuses to serve.

**Cost.** After a loss or a restore, `git-url` makes one more request, and waits up to 5 s for a silent gateway. A clone with the plain path needs a new URL once its gateway is upgraded, as all older clones do.
