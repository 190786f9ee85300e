# An outage of the identity provider held up the queue

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** Behind three entries whose token had expired, the holder of an ordinary token waited 90 s.

**Cause.** The provider's failure counted as any other, for which an entry keeps its place for 30 s. The entry then joined again at once.

**Fix.** A submit waits 2 s for the provider's answer, and its entry leaves after failing for 2 s. It joins again only once the provider has vouched.

**Cost.** An entry loses its place if the provider is down or slow for a few seconds.

**Test.** `an_entry_stays_outside_the_queue_while_the_provider_is_down`.
