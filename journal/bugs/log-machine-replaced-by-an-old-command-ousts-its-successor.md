# A machine that a command of 0.2.0 replaced can oust its successor

[Decision 501](../501-only-a-later-generation-takes-a-vote.md) has ended this bug, and its case is deleted.

Tier 3. The case has this name.

**Who found it.** It was suspected from [the fix for newer commands](log-replaced-machine-with-a-new-disk-ousts-its-successor.md).

**How it shows.** The old machine boots with an empty disk, and takes the vote of its running successor.

**Cause.** The old command gives the successor no later generation.

**No land is lost.** The empty disk takes a new id, and catches up as a learner. It gets the vote through an ordinary change of members, exactly as a real successor does. `an_empty_machine_of_the_same_generation_takes_the_vote_and_loses_no_land` in the simulation checks that.

**Why it stays open.** The leader could refuse an empty machine of the same generation while the member runs. But `replace-replica` of 0.2.0 starts just such a machine, and keeps the old one running until the new one is ready. The leader gets the same request in both cases, so the refusal would stall every planned move by that command.
