# A token with too many open requests cut the responses of other tokens

Tier 3. It has no case.

**How it showed.** Ada left so many responses unread that she had no open request to spare. Her next request came on a connection that Bob also used, and the node closed that connection. Bob's requests failed with a retryable error.

**Cause.** A node resets the stream of such a request. Resets pile up in its memory if the client does not read, so it closed the connection too.

**Fix.** A connection that has carried several callers' tokens stays open while its client reads. The node counts the resets since it last had nothing to write, and charges them like open requests. It closes the connection only when 1,024 resets may be waiting.

**Test.** `a_token_with_too_many_open_requests_does_not_cut_a_connection_that_another_token_uses` in `crates/server/http/tests/server/overload.rs`. It failed with the exception for shared connections switched off. `resets_add_up_only_while_the_client_does_not_read` in `connection_state.rs` covers the count.

**Attempt to break it.** A review read the fix and found nothing. The test of the count failed when the count started again in every turn. The other test passed 10 times.

**Cost.** A shared connection whose client does not read may hold 1,024 resets. A link that stays full for that many resets counts as a client that does not read.
