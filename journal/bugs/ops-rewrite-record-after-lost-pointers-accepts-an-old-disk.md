# `rewrite-record` accepted an old disk after the pointers were lost

Tier 1.

**Who found it.** An independent test of [the fix for lost pointers](lost-record-and-pointer-go-unnoticed.md).

**How it showed.** A single replica on an older disk asked for `rewrite-record`, which promised to lose nothing. Afterwards the replica reused an acknowledged number. The first replica of a grown cluster did the same on a disk from before the growth, while its peers were silent.

**Cause.** The command compared the disk with the highest position that was left, although the lost pointers meant that higher ones might be gone.

**Fix.** If the best log has a sole voter, and a pointer or every position is lost, the command is refused. It says what an older disk would lose, and names `accept-data-loss`, which never reuses a number. A current disk and an older one look exactly alike then, so an operator who knows better can say `--disk-is-current`. See [the rule](../385-what-a-lost-pointer-may-hide.md).

**Cost.** A single replica whose blob store was replaced needs that option.

**Test.** `a_single_replica_that_nothing_can_check_needs_the_operators_word` in `crates/cli/tests/e2e/data_loss.rs`, and `an_older_disk_does_not_lead_alone_when_the_records_have_vanished` in the simulation.
