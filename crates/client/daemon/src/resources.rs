//! What a daemon inherits from the command that happened to start it.
//!
//! That command may run under `ulimit`, `nice`, `taskset` or `setpriv`, and later jobs must not suffer for it.
//! The daemon lifts what it can. What it cannot lift, it compares with each later job, and it makes
//! way for a successor that is started by a job with more.

use minicbor::{Decode, Encode};
use rustix::process::{self, Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CapabilitySet, capabilities};

/// The most important comes first.
const LIMITS: [Resource; 6] = [
    Resource::Fsize,
    Resource::As,
    Resource::Data,
    Resource::Cpu,
    Resource::Nofile,
    Resource::Nproc,
];

/// What a process may use.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Resources {
    /// In the order of `LIMITS`.
    #[n(0)]
    hard_limits: Vec<u64>,
    /// Zero, or the negative of a positive nice value.
    #[n(1)]
    priority: i32,
    #[n(2)]
    cores: u32,
    #[n(3)]
    may_mount: bool,
}

impl Resources {
    /// This process's.
    pub fn own() -> Self {
        Resources {
            hard_limits: LIMITS.map(|it| getrlimit(it).maximum.unwrap_or(u64::MAX)).into(),
            priority: -process::getpriority_process(None).unwrap_or(0).max(0),
            cores: rustix::thread::sched_getaffinity(None).map_or(0, |cores| cores.count()),
            may_mount: may_mount(),
        }
    }

    /// Whether a daemon with these resources would be better than one with the `other`. The order is
    /// total, so two daemons never replace each other in turn.
    pub(crate) fn exceed(&self, other: &Resources) -> bool {
        (self.may_mount, &self.hard_limits, self.priority, self.cores)
            > (other.may_mount, &other.hard_limits, other.priority, other.cores)
    }
}

/// The capability counts only outside a user namespace, where one range maps all 2^32 - 1 user ids.
fn may_mount() -> bool {
    let maps_all_users = |map: String| map.split_whitespace().eq(["0", "0", "4294967295"]);
    capabilities(None).is_ok_and(|sets| sets.effective.contains(CapabilitySet::SYS_ADMIN))
        && std::fs::read_to_string("/proc/self/uid_map").map_or(true, maps_all_users)
}

/// Raises every soft limit to its hard limit.
pub(crate) fn raise_soft_limits() {
    for resource in LIMITS {
        let maximum = getrlimit(resource).maximum;
        let _ = setrlimit(resource, Rlimit { current: maximum, maximum });
    }
}
