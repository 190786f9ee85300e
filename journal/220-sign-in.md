# 220. Sign-in, and revoking one token

## What holds today

- The replicas are the identity provider's only client. Commands and browsers carry a code, and an encrypted refresh token.
- A token from a sign-in or an exchange has a random serial number, and also the serial that the log gives out next. A renewed token keeps both.
- A name is bound to a subject, and the subject to that name. The bindings follow from [the audit stream](221-audit-stream-and-access-log.md).
- A revoked serial is a reserved name in the list of revocations.

## Problem

An administrator had to hand out 3,000 tokens that lasted a year, and could end one job's token only by ending all of its name.

## What the design on paper had missed

| Flaw | Change |
|---|---|
| A thief who holds the provider's refresh token can start a new sign-in after a revocation | The refresh token leaves the replicas only encrypted, together with the token that it renews |
| A thief could renew first, and so escape the revocation of a serial | Renewals keep the serial. They then need no write to the log either |
| Binding only names to subjects lets one person collect names, and approve their own drafts | A person keeps their first name |
| Nobody could move from a token to sign-in, since the token holds their name | `token bind`. Letting `token revoke` free the name was rejected, because a lost laptop would then open the name to anybody |
| With the log's *current* serial, a token that follows a revocation of its name is void at birth | It gets the *next* serial |
| A cache of 0.1.0 ignores a revoked serial, and upgrades may go in any order | Its feed widens the revocation to the name's older tokens. Tokens with random serials need protocol version 6 |
| A container with no route to the cluster cannot exchange, because a tunnel needs a token | The shared node cache forwards the exchange |
| A provider's error is `unavailable`, which marks a replica as unready for a cache's lands too | A cache has a separate client for sign-ins |
| A watch ended with its first token | Its expiry is a retryable error inside a stream |

`logout` does not revoke the token. Every revocation sends the whole list to every node and stays for good, so an ordinary user must not be able to cause one. `logout` ends the renewals instead.

## Libraries

`oauth2` runs the code flow, and `jsonwebtoken` checks the tokens of people and workloads alike. Its own backends would have added a second library for cryptography,
so a small adapter connects it to `ring`. `oauth2` refuses to revoke over plain HTTP on loopback, so that one request is written by hand.

## Speed

The target is a p99 of 100 ms at 1,000 exchanges per second. An exchange checks one signature and makes one, so we expected its new TLS connection to cost the most.
`trunkline-bench exchanges` ran on the same four cores as three replicas and two caches, while the machine's other cores were overloaded. The caches' CPU time includes one read with each new token.

| Commit | p99 of three runs | Caches' CPU per exchange | Replicas' CPU per exchange |
|---|---|---|---|
| 66c4c8a2 | 1,268, 71 and 5,418 ms | 1.9 to 2.5 ms | 0.42 ms |
| 5fbdbb47 | 22, 25 and 21 ms | 1.0 ms | 0.35 ms |

In a profile of the first commit, half of a cache's time went to the curve P-384. [That bug](bugs/tls-handshake-took-a-second-round-trip.md) was fixed between the two.
With the servers on two cores and the generator on one, the second commit fell behind, to a p99 of 5.5 s. We did not find out which side was the limit.

The second target is that the exchanges raise a burst's p99 by at most a tenth. **That was missed here.** With a burst of 200 jobs on those same four cores, the p99 was
185 and 205 ms alone, and 410 and 393 ms beside the exchanges, whose own p99 rose to 1,376 and 608 ms. Jobs, servers and the generator competed for the cores, so repeat this on separate machines.

## What is left

- A job's `login` opens a connection of its own unless the machine has a shared node cache. Sending it through a private node cache too would save that handshake.
- If the answer to a renewal is lost, and the provider rotates refresh tokens, the person must sign in again.
- Revoked serials never leave the list, although their tokens expire.
