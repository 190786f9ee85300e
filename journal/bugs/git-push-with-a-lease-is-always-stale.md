# A push with a lease is always stale (open)

**How it showed.** `git push --force-with-lease` failed with "stale info" right after a fetch.

**Cause.** The gateway hides `main` from a push, so Git compares its lease with a missing branch. Git decides that alone, and never sends the lease.

**Why it is open.** If the gateway listed `main`, Git would refuse every plain push that is behind the head. Listing the commit that the token fetched last would do the same to each token's older clones.
The guide now names the refusal, and the form `--force-with-lease=main:`, which works.
