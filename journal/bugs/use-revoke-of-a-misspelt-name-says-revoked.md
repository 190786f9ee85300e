# `token revoke` reported success for a name that no token has

Tier 1. Cases: `use-revoke-of-a-misspelt-name-says-revoked`.

**How it showed.** `token revoke Ada` printed "Revoked the tokens of Ada.", and the token named `ada` still landed.

**Cause.** The command printed the same text whatever the name matched.

**Fix.** The command reads the list of tokens first. It says how many it has revoked, says plainly if there were none, and names the tokens that differ only in case or spaces. It always records the revocation and exits 0, because some tokens are not listed.

**Test.** `revoking_a_name_that_no_token_has_says_so` in `crates/cli/tests/e2e/access.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change, and checked that the list which it reads first needs no feature level, so a revocation still works during an upgrade. It found no fault.

**Cost.** A revocation first reads the whole list of tokens. Its JSON gains `token_count` and `similar_names`.
