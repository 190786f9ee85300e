# Every TLS handshake took a second round trip, and used P-384

Tier 3.

**How it showed.** In a profile of 5,000 writers that connected at once, arithmetic for P-384 was the largest item at both ends, although [X25519 had been put first](../048-what-a-job-costs-the-regional-caches.md).

**Cause.** As a server, rustls ignores both ends' order, and takes the strongest curve that they share. It refused the client's share for X25519, and asked for another.

**Fix.** Listeners no longer offer P-384 for the key exchange. Every client of TLS 1.3 must support P-256. Our client still offers P-384, for proxies that insist on it.

**Test.** Every handshake in the tests of the crate `auth` must finish without a retry.
