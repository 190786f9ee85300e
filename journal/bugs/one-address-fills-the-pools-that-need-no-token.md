# One address could fill the pools that need no token

Tier 2. It has no case.

**Who found it.** A review of the faults that the project's own documents admit.

**How it showed.** With 4,340 unfinished sign-ins from one address, a sign-in from another got `429`. After 300 silent connections, a node cache turned away a peer that had a valid ticket. A flood of connections also closed other people's connections that had shown no token yet.

**Cause.** Each of these pools was one counter for all callers.

**Fix.** Sign-ins and a peer's connections now use `FairPool`, with the address as the caller. An IPv6 network of 64 bits counts as one address. A connection is displaced only if its address holds more than half as many as the average address.

Each further address can take half of what is left, so about a dozen still fill a pool. The steps that wait for an identity provider have small pools of their own on a replica, which does not know the address behind a cache. Those are unchanged.

The documents also said that two tokens can fill a pool. They cannot, as `greedy_callers_leave_room_for_a_newcomer_and_give_everything_back` shows.

**Cost.** The pool of sign-ins has 4,096 places instead of 2,048, so that a load balancer keeps its rate. One address gets 128 connections to a peer instead of 256.

**Test.** `one_address_cannot_fill_the_pool_of_sign_ins`, `one_address_cannot_take_all_connections_of_a_peer` and `a_flood_of_connections_without_a_token_displaces_only_those_of_its_own_address`. All failed without the fix.
