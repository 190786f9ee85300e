# A few addresses could shut all others out of signing in

**Tier** 2. **Found by** a reading of the code.

**How it showed.** While a slow provider held 64 wrong codes from one address, every other person's sign-in was refused as `overloaded`. Thirteen addresses could also hold the whole pool of sign-ins, which only a test of the pool itself has shown.

**Cause.** The codes had one limit for all callers. In the pool, each address may take half of what is left.

**Fix.** Codes wait for a place, and the address that holds the fewest goes first. A cache passes on fewer codes than a replica takes from it. Once the pool is empty, 4,096 further addresses get one place each.

The 128 places for requests that wait for an issuer's new key need no share. Whoever holds them makes the replica fetch the keys every second, and a token whose key is known does not wait.

**Cost.** One address can redeem 16 codes at once at each cache. The bodies of sign-ins can take 128 MiB on a node, which is twice as much as before.

**Test.** `wrong_codes_from_one_address_leave_room_for_a_sign_in_from_another` and `an_address_gets_a_place_although_a_thousand_others_hold_all_that_they_can`.
