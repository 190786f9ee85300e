# A rename could not land while the blob store was down (open)

Tier 3. Cases: `log-rename-waits-for-the-blob-store`.

**How it showed.** With the blob store unmounted, a `git push` of a rename, a `submit` of a renaming draft and a rename by an older command all failed with a retryable error. Lands and pushes of new contents went on, and so did `land` of a rename, a new mode and a moved symlink.

**Cause.** A replica [accepts no reused content unchecked](land-reuses-a-lost-content.md), and only `land` answered by sending the contents.

**Fix.** A Git gateway and the command `submit` now fetch the contents from the regional caches, upload them, and try again. A replica also asks for the contents when its own records do not know them yet.

Three kinds of change still wait for the blob store. The first names a content that no cache has. That cannot be fixed, because such a land cannot be told from one that names a lost content, and its writer might delete the last copy. The second comes from an older command, which does not send the contents. The third is a submit that waits, or that comes from the HTTP API or the web pages. A regional cache could send the contents for the last two kinds, which has not been tried.

**Test.** `a_rename_is_pushed_and_submitted_while_the_blob_store_is_down` in `crates/cli/tests/e2e/git_gateway/reused_contents.rs`, which failed against a binary without the fix. The case shows what remains.

**Attempt to break it.** An independent review read the fix, and ran its test and the case. Each content from a cache is checked against its id before it is sent. The review found no fault.

**Cost.** Such a push takes over 15 s, because the gateway first retries for that long. The uploads count against the token's quota.
