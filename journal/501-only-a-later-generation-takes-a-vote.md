# 501. Only a later generation takes a running replica's vote

## What holds today

`add-replica` and `replace-replica` give a machine a later *generation* than every earlier machine of that name. The leader admits a machine in place of a running member only if its generation is later.
A machine of an equal generation waits, and its status names the replica that must stop first.

## The mistake

A machine that has been replaced may boot again. The leader has to tell it from a real successor, and twice it guessed from the disk.

| Attempt | What was left |
|---|---|
| [A machine that returns with a state gives way](bugs/log-replaced-machine-returns-and-ousts-its-successor.md) | The old machine booted with an empty disk, and looked like a successor |
| [Generations, with the disk deciding a tie](bugs/log-replaced-machine-with-a-new-disk-ousts-its-successor.md) | A machine that release 0.2.0 had replaced was tied with its successor, and [took the vote with an empty disk](bugs/log-machine-replaced-by-an-old-command-ousts-its-successor.md) |

The tie had to go to the empty disk, because `replace-replica` of 0.2.0 started just such a machine. No land was lost, but the vote went to a machine that the operator had given up.

## The rule

Commands of 0.2.0 [are refused](500-one-order-of-upgrade.md), so no real successor has an equal generation, and a tie now goes to the running member.

We did not refuse an equal generation while the member is down. The leader can only ask a running member for its generation, and a replica whose disk moves to a new address keeps its own.

## What it costs

An operator who moves a replica by editing the description, without `replace-replica`, must stop the old machine first.

The test is `an_empty_machine_of_the_same_generation_takes_no_vote_and_loses_no_land` in the simulation. Under the old rule the same schedule gave that machine the vote.
