//! Notices that this process is starved: its machine lets it run only now and then.
//!
//! A thread that does nothing but sleep wakes on time however busy the process is, because the
//! scheduler favours sleepers. It wakes late only if the whole process was held up, by a hypervisor,
//! by swapping or by more important programs. So load is never taken for starvation, and a loaded
//! cluster does not pass its work around. See journal/153-slow-machines.md.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::sync::watch;

const TICK: Duration = Duration::from_millis(20);
/// A container's CPU quota holds up a busy process for less than this, which is the quota's period.
const STALL_MIN: Duration = Duration::from_millis(120);
/// The process counts as starved for this long after the last sign of it.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

/// Tells whether this process is starved. The first call starts the thread that finds out.
pub fn starvation() -> &'static watch::Receiver<bool> {
    static IS_STARVED: LazyLock<watch::Receiver<bool>> = LazyLock::new(|| {
        let (sender, receiver) = watch::channel(false);
        std::thread::spawn(move || watch_clock(&sender));
        receiver
    });
    &IS_STARVED
}

fn watch_clock(is_starved: &watch::Sender<bool>) -> ! {
    let mut stalls = Stalls::new(Instant::now());
    loop {
        std::thread::sleep(TICK);
        let verdict = stalls.record_wake(Instant::now());
        if is_starved.send_if_modified(|known| std::mem::replace(known, verdict) != verdict) {
            metrics::gauge!("trunkline_starved").set(u8::from(verdict));
        }
    }
}

struct Stalls {
    last_wake: Instant,
    last_stall_end: Option<Instant>,
    starved_until: Instant,
}

impl Stalls {
    fn new(now: Instant) -> Self {
        Stalls { last_wake: now, last_stall_end: None, starved_until: now }
    }

    /// Returns whether the process is starved. One stall is no sign of that, however long it is. Two
    /// are, if the process ran for less time between them than the second one took.
    fn record_wake(&mut self, now: Instant) -> bool {
        let fell_asleep = std::mem::replace(&mut self.last_wake, now);
        let slept = now - fell_asleep;
        if slept >= STALL_MIN
            && let Some(earlier_stall_end) = self.last_stall_end.replace(now)
            && fell_asleep - earlier_stall_end < slept.min(RECOVERY_TIME)
        {
            self.starved_until = now + RECOVERY_TIME;
        }
        now < self.starved_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after a process has alternately stalled and run for these times.
    fn is_starved_after(stalls_and_runs_ms: &[(u64, u32)]) -> bool {
        let mut now = Instant::now();
        let (mut stalls, mut verdict) = (Stalls::new(now), false);
        for &(stall_ms, run_ms) in stalls_and_runs_ms {
            let ticks = (0..run_ms / TICK.as_millis() as u32).map(|_| TICK);
            for sleep in [Duration::from_millis(stall_ms)].into_iter().chain(ticks) {
                now += sleep;
                verdict = stalls.record_wake(now);
            }
        }
        verdict
    }

    #[test]
    fn only_long_stalls_in_quick_succession_are_starvation() {
        assert!(is_starved_after(&[(290, 10); 2]));
        assert!(is_starved_after(&[(200, 100); 2]));
        assert!(!is_starved_after(&[(60_000, 100)]), "one pause");
        assert!(!is_starved_after(&[(200, 1000); 9]), "rare stalls");
        assert!(!is_starved_after(&[(95, 5); 99]), "a CPU quota");
        assert!(!is_starved_after(&[(290, 10), (290, 2100)]), "it has recovered");
    }
}
