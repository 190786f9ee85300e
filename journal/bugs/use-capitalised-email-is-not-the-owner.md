# An owner signed in under a spelling that owned nothing

**Found by** an independent test of faults that users of other systems have reported.

**How it showed.** A draft landed over the block of `Ada@Example.com`, whom the policy listed as `ada@example.com`.

**Cause.** A first sign-in ignored case, and policies do not.

**Fix.** Such a first sign-in is refused, with the advice to run `token bind`.

**Cost.** An administrator must act. A name that was bound earlier stays as it is.

**Test.** `an_address_must_be_verified_and_spelt_as_the_policy_has_it`.
