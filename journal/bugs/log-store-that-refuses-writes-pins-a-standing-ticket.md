# A blob store that refused only writes pinned a standing ticket, and delayed the next

Tier 3. Cases: `log-store-that-refuses-writes-pins-a-standing-ticket`, `log-no-standing-ticket-long-after-the-store-is-back`.

**Who found it.** An independent test of standing tickets.

**How it showed.** Two running replicas took no land while the store was full. And a crash 25 s after such an outage stopped lands, because there was no ticket yet.

**Cause.** Renewals only read from the store, but a withdrawal must write. Each refused attempt to add a ticket doubled the wait before the next.

**Fix.** Before it issues a ticket, and every second while it has one, the owner withdraws a ticket that does not exist. After two failures it withdraws the real ticket through a holder. A refused write no longer lengthens the wait, and the wait shrinks while no ticket is needed. The answer to a snapshot now heeds the pledge like any other.

**Cost.** One empty write a second from each replica beside a dead minority. While the store takes no writes, a crash there stops lands.

**Test.** `a_blob_store_that_refuses_writes_soon_frees_the_owner_from_its_pledge` and `a_standing_ticket_is_issued_soon_after_the_blob_store_takes_writes_again` in the simulation. Both failed before the fix.
