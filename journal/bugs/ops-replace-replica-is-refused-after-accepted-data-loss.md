# `replace-replica` was refused where the guides call for it

Tier 3. Cases: `ops-replace-replica-is-refused-after-accepted-data-loss`, `ops-survivor-cannot-be-moved-while-a-region-is-lost`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** The command exited 75 after an accepted loss, and for a survivor of a lost region, although the cluster landed.

**Cause.** It wanted a majority of the described replicas to be ready without the replaced one.

**Fix.** It counts the voters. If the others are no majority, a replica that runs may still move to another machine, and the listed step says to stop the old one last. Emptying a disk that the majority needs is still refused.

**Cost.** Such a move first waits 10 s for the missing replicas.

**Test.** `the_missing_replicas_are_replaced_after_a_loss_of_data` and `a_replica_of_a_bare_majority_moves_while_its_old_machine_runs` in `crates/cli/tests/e2e/new_machines.rs`.
