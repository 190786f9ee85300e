# Peers served a revoked token for a minute

## How it showed

Every other node stops serving a token within 5 s of its revocation, open downloads included. A caller that had asked for peers just before could read from them for 60 s, and go on with an open download for 20 s more.
The documents named this as an exception.

## Why

A regional cache handed out the peer's own secret. That secret had to last for as long as the peer was named to others.

## The fix

The cache now keeps the peer's key, and hands out a *ticket*: the present time, signed with that key. A peer ends its answer 4.9 s after that time.
The time is on the peer's own clock, which each offer reports, so no clocks must agree. A slow message can only shorten a ticket's life.
A caller that needs over 2.5 s gets new tickets for the same offers, and connects again.

The other design was that a peer asks the cluster about revocations. But the peer's own token may have expired by then, and it would need to learn who each caller is.

## A second bug

A peer that sent only heartbeats cost every download 20 s, because running out of time did not count as that peer's failure. Now it does.

The tests in `peers::misbehaving` speak the protocol themselves. They also send five kinds of lie through prewarming into a cache that is then restarted. No lie reached a job.
