# An accepted loss overwrote the best state, because its log was damaged

Tier 1. Cases: `ops-accepted-data-loss-ignores-a-sound-state-beside-a-damaged-log`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A replica with a garbled log and a state at land 11 was neither chosen nor named. The new trunk had one land.

**Cause.** A disk that did not open reported no position, although the takeover can found a trunk without a log.

**Fix.** If the log is damaged or gone, the replica reports the position of its state. Beside a log that opens, it is the state that was found damaged, so that state does not count. The plan names every replica, with its head or with the reason why it is given up.

**Cost.** A replica that restarts after it has begun a new log, and before its snapshot has come, does not know why it began. Its old state is then named as given up, and is not compared.

**Test.** `a_sound_state_beside_a_damaged_or_lost_log_can_be_the_survivor` in `crates/cli/tests/e2e/data_loss.rs`.
