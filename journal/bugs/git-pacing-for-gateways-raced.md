# Pacing writers for the Git gateways raced with the log, and refused stacks for ever

**How it showed.** One token could make `/trunk.git` unavailable to everybody in three ways: with one land of many gigabytes, by editing a very large folder through a replica that lagged, and by
filling such a folder while its edits were on their way to the log. A stack that could never land was refused as `overloaded`.

**Cause.** Every fetch waited for the trunk's head, so a gateway's backlog was an outage. A replica tried to prevent the backlog by estimating a land's cost before the log had ordered that land.

**Fix.** The estimate is deleted, and a gateway that is behind serves its newest commit. [Decision 123](../123-a-gateway-that-is-behind.md) has the design and its cost.

**Tests.** `git_gateway::behind` in the end-to-end tests, and `lands_are_not_paced_for_a_git_gateway` in `crates/server/node`.

**Attempt to break it.** With a stuck gateway, a second `git pull --rebase` said "Already up to date" and nothing else, because the clone already had the branch that tells the lag. That branch now gets a new name
in every listing, which the test `behind` checks. Full, shallow and mirror clones warned, and a fetch waited for a draft of the caller's that somebody else had submitted.

One more gap was found by reading. The gateway that lists a late head remembers that in its own memory. If another gateway sends the pack of a fetch of `main` alone, the warning is missing, although the head still never goes back.
Warning whenever the wanted commit is not the newest would warn in every busy repository, so the promise names this exception. On one replica, a fetch of a new commit also needs the blob store, because it writes to the log.
