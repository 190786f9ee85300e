# A stack that could never land was told to retry (open)

Tier 3. Cases: `git-too-long-stack-is-told-to-retry`.

**How it showed.** A stack changed a folder of 20,000 long names in 420 commits, which passes the limit on Git trees. `land` asked for fewer commits, but exited 75. A script that retries on that code never ends. P130 promises `too_large`.

**Cause.** One replica [cannot know that no other copy of the request will land](git-copy-of-a-long-stack-is-refused-while-it-lands.md), so it gives no verdict.

**Fix.** None has been built. Only the log can give the same verdict to every copy, and it does not know the sizes of folders. Three other ways were considered, and none was built. The tree at the request's base is the same for every copy, but every stack would then need that tree before it is accepted, so no stack could land while a replica derives its data again. The command could exit 1, but it cannot know whether a cache or an earlier run has sent another copy. Without the limit, the retry would succeed, but one stack could stall `/trunk.git` for as long as its writer likes.

**Test.** The case shows the bug, and is expected to fail. `a_token_may_change_a_very_large_folder_only_as_fast_as_a_git_gateway_follows` once demanded `too_large` for such a stack, and the case now holds that demand.

**Attempt to break it.** There is no fix to break. Somebody else read the argument, and found no small fix either.

**Cost.** None.

**Ended in 0.2.0,** when [the pacing was deleted](git-pacing-for-gateways-raced.md).
