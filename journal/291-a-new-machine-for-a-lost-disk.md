# A new machine for a lost disk

Without a leader, `replace-replica` lets a machine at a new address answer surveys for a lost disk. The operator's word names that disk by its id.

## The problem

A restarted replica that finds no leader must hear from every voter. An empty disk answers for a voter only at the voter's address, which shows that the old disk is no longer there.
So [the first remedy of the guide failed](bugs/ops-lost-replica-cannot-return-on-a-new-machine.md) unless the new machine took over the old address.

## The options

| Option | Verdict |
|---|---|
| Any empty disk of the member's name answers | Rejected. A replica that is being moved would answer for an old machine that is only cut off |
| The new configuration gives up the old address | Rejected. The guide to regions moves replicas back later, and a forgotten machine would then answer for a live disk |
| The new configuration gives up the old disk's id | Chosen. A disk that starts empty never takes an earlier id. A new trunk does count ids afresh, so `accept-data-loss` clears the setting |
| The peers' configurations hold the word | Rejected. They would have to restart, and the one replica that still remembers its promises would forget them |

## Why it is safe

The new machine says exactly what an empty disk at the old address would say. It gets no vote by that: a majority of the old voters must still elect a leader, and the new machine must catch up.
If the operator is wrong and the old machine runs unseen, Raft alone still keeps every land, unless another replica's disk was also put back from a copy. The command refuses while any replica reaches the old machine.

The peers learn the new address from the request `Introduce`. It only adds an address to ask, so it needs no feature level.
