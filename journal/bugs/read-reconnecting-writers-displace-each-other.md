# Writers that reconnected at once displaced each other

**How it showed.** After the caches restarted, most of 23,000 writers had not landed after 60 s.

**Why.** TLS handshakes shared 2,048 places with connections that send requests without a token, and were closed after 500 ms to make room for the next.

**The fix** is in [journal 154](../154-a-storm-of-connections.md). The test is `a_crowd_of_slow_clients_needs_no_anonymous_place_until_each_sends_its_request`.
