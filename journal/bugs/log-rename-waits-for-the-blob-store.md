# A rename could not land while the blob store was down (open)

Tier 3. Cases: `log-rename-waits-for-the-blob-store`.

**How it showed.** With the blob store unmounted, a `git push` of a rename, a `submit` of a renaming draft and a rename by an older command all failed with a retryable error. Lands and pushes of new contents went on, and so did `land` of a rename, a new mode and a moved symlink.

**Cause.** A replica [accepts no reused content unchecked](land-reuses-a-lost-content.md), and only `land` answered by sending the contents.

**Fix.** A Git gateway and the command `submit` now fetch the contents from the regional caches, upload them, and try again. A replica also asks for the contents when its own records do not know them yet.

Three kinds of change still wait for the blob store. The first names a content that no cache has. That cannot be fixed, because such a land cannot be told from one that names a lost content, and its writer might delete the last copy. The second comes from an older command, which does not send the contents. The third is a submit that waits, or that a program sends straight to a replica. A replica has no client for the caches, so it cannot ask them.

Since 0.3.0, a regional cache sends up to 16 MiB of contents for a submit from the HTTP API or the web pages. It asks itself with the caller's token, so purges, rights and the quota apply as for the command.
`a_rename_is_submitted_through_the_http_api_while_the_blob_store_is_down` failed without that. The case had a single replica, which accepts no change at all while the store is down. It now has three, and submits at a replica.

**Test.** `a_rename_is_pushed_and_submitted_while_the_blob_store_is_down` in `crates/cli/tests/e2e/git_gateway/reused_contents.rs`, which failed against a binary without the fix. The case shows what remains.

**Attempt to break it.** An independent review read the fix, and ran its test and the case. Each content from a cache is checked against its id before it is sent. The review found no fault.

**Cost.** Such a push takes over 15 s, because the gateway first retries for that long. The uploads count against the token's quota.
