# A crash beside a dead replica stopped lands (partly open)

Tier 3. Case: `log-crash-beside-a-dead-replica-stops-lands`, which kills both replicas at once and still shows the rest of the bug.

**Who found it.** The independent check of the promises.

**How it showed.** One replica of three was dead, and another crashed and restarted with its disk intact. Nothing landed until the dead one returned or an operator acted.

**Cause.** The restarted replica could not show that its disk was not an older copy, and only a clean stop left a ticket.

**Fix.** [A standing ticket](../316-standing-tickets.md), from about 10 s after the first replica died and while every blob store answers.

**Cost.** Each replica calls each other voter once a second. With a ticket it makes five small requests a second to each store.
A replica that loses the store and all its running peers at once cannot work with a returning replica until one of them is back.

**Tests.** `crashes.rs` in `tools/simulation`.

**A later attempt in code** let an old disk pass the guard, and was dropped. See [entry 356](../356-fewer-waits-for-the-blob-store.md).
