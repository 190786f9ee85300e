# Reordered writes made replicas discard their state during an upgrade

**Found by** the independent check, with its rule that no node discards data without a fault. No release had the bug.

**How it showed.** During a rolling upgrade from 0.2.0, four of five replicas were rebuilt, seven times in all, because their state "differs from its peers'". No client noticed.

**Cause.** An audited command, such as `token create`, had begun to write its receipt last instead of first. The rows were equal, but the digest covers their order.

**Fix.** The receipt comes first again.

**Cost.** None.

**Test.** `old_and_new_replicas_agree_on_the_state_after_audited_commands`.
