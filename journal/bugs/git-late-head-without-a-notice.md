# A script could take a late Git head for the head

Tier 2.

**How it showed.** A gateway that was behind served an older head without a word to `git fetch --quiet` in a clone that had that commit, to `git ls-remote` with a pattern,
and to a fetch of `main` alone whose two requests a load balancer sent to different gateways.

**Cause.** Git filters refs on the client, so these requests look like those that show the notice. Only the gateway that had listed a late head knew to warn with its pack.

**Fix.** A notice's name ends with the late ref's name, so no pattern can separate the two. One notice has an invalid name, which Git skips and reports at any verbosity.
A gateway warns with the pack of every commit that is older than the head, unless it has itself listed that commit as the head.

**Options that lost.** Making every late head a commit that was never offered would force a pack, but a gateway that hashes one huge land would then serve nobody, and `ls-remote` asks for no pack.
Making `ls-remote` wait for the head fails in protocol version 0, where it looks like a fetch.

**What has no fix.** Git exits 0, as [the decision](../123-a-gateway-that-is-behind.md) intends. A job that needs a certain land must name its commit.
A fetch can still go back between a gateway of 0.1.0 and a newer one that is behind. The old gateway records nothing, and asks for the head as any client does, so the newer one would have to wait for every head, which is the outage that the decision ended.
The changelog therefore says to upgrade all gateways together. Between gateways of 0.2.0, the replicas' record prevents it.

**Tests.** `it_offers_its_newest_commit_and_says_so_but_never_goes_back_or_omits_the_callers_land` and `a_gateway_warns_of_a_late_head_that_another_gateway_listed` in `crates/cli/tests/e2e/git_gateway/behind.rs`.
