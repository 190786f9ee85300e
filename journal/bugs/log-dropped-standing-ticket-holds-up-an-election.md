# A standing ticket that its holder had dropped held up an election

Tier 3.

**Who found it.** Seed 700580 of the simulation, at commit a4104467.

**How it showed.** The third replica returned. Two seconds later the leader crashed, and the blob store fell silent. The other two elected nobody until the store was back.

**Cause.** The leader had dropped the follower's standing ticket. The follower took its refusal for a passing failure, asked again, and paused once more before it withdrew the ticket. By then neither the holder nor the store could take the withdrawal, so the follower could vote in no later term.

**Fix.** A refusal ends the ticket at once. That shortens the window from 3 s to the 1 s between two renewals. Some window must remain, because the follower cannot know that the ticket is void until somebody tells it.

**Cost.** None.

**Test.** `a_ticket_that_its_holder_has_dropped_soon_stops_holding_up_elections` in the simulation. It failed before the fix.
