# Mistakes that 0.2.0 accepted still guarded nothing

This covers `mix-old-token-with-an-empty-path-has-no-limit` and `mix-old-policy-key-after-groups-guards-nothing`.

**Found by** a review of the fixes that refuse these mistakes in new tokens and policies.

**How it showed.** After an upgrade, a token that was made with `--path ""` landed anywhere. A root policy with `owners` after `[groups]` let unreviewed changes land.

**Cause.** The checks ran only where a token or a policy is proposed.

**Fix.** An empty path allows nothing. The token still reads, and still lands in its other paths. With the role `admin`, it is no full administrator.
A stored policy that guards less than it says adds a need to every change beneath it, which names the mistake. An administrator needs nothing for `POLICY` files, and so can mend it.
That covers `owners`, `refuse_content` and `inputs` after `[groups]`, a list in one pattern of `files` or in an exception of `merge`, and `files` with only exceptions. A group named `owners` that any policy uses is no mistake.

Reading the misplaced key as it was meant was rejected: `owners` in the root also gives the right to approve in every folder beneath, and an upgrade should give nobody a right.

The other stored paths needed no change. A pattern in `inputs` [names nothing](draft-misspelt-input-guards-nothing.md). A pattern in a token or a hook matches no file, which allows and discloses nothing. Trust rules are checked at each start.

**Cost.** Such a policy stops the lands beneath it from the upgrade until it is mended. So does a pattern under `files` for a name that really has a comma.

**Tests.** `an_empty_path_in_an_old_token_allows_nothing`, and those in `policy/src/stored_mistakes.rs`.
