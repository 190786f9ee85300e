//! Sets of cores, and the CPU time that cores and processes have used.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use crate::control_group::ControlGroup;

/// The unit of times in /proc, on every Linux.
pub(crate) const TICKS_PER_S: f64 = 100.0;

/// Some cores, written as `taskset` takes them: `0-3,8`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cores(BTreeSet<u16>);

impl Cores {
    /// The cores that this process may use.
    pub fn own() -> Result<Self> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
        list.context("the kernel does not list this process's cores")?.parse()
    }

    /// The last `count` of these cores, if there are more than that.
    pub fn last(&self, count: usize) -> Option<Self> {
        (self.0.len() > count).then(|| Self(self.0.iter().rev().take(count).copied().collect()))
    }

    /// These cores without the others, if any are left.
    pub fn without(&self, others: &Self) -> Option<Self> {
        Some(Self(&self.0 - &others.0)).filter(|left| !left.0.is_empty())
    }

    /// Divides the cores into equal shares.
    pub fn divide(&self, shares: usize) -> Result<Vec<Self>> {
        let cores = Vec::from_iter(self.0.iter().copied());
        ensure!(
            cores.len().is_multiple_of(shares),
            "{shares} machines cannot share the cores {self} equally"
        );
        Ok(cores
            .chunks(cores.len() / shares)
            .map(|share| Self(share.iter().copied().collect()))
            .collect())
    }

    /// What these cores have done since the machine started, whatever ran there.
    pub fn times(&self) -> CoreTimes {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let of_core = |line: &str| {
            let mut fields = line.split_whitespace();
            let core = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
            let seconds = fields.map(|ticks| Some(ticks.parse::<f64>().ok()? / TICKS_PER_S));
            let [user, nice, kernel, idle, disk, hard, soft, stolen, ..] =
                seconds.collect::<Option<Vec<_>>>()?[..]
            else {
                return None;
            };
            self.0.contains(&core).then_some(CoreTimes {
                user_s: user + nice,
                kernel_s: kernel,
                interrupts_s: hard + soft,
                disk_s: disk,
                stolen_s: stolen,
                idle_s: idle,
            })
        };
        stat.lines().filter_map(of_core).sum()
    }
}

/// How some cores have spent their time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CoreTimes {
    /// In programs' own code.
    pub user_s: f64,
    /// In the kernel, for a program or in its own threads.
    pub kernel_s: f64,
    /// In hard and soft interrupts.
    pub interrupts_s: f64,
    /// Idle, while a program waited for a disk.
    pub disk_s: f64,
    /// Given to other virtual machines.
    pub stolen_s: f64,
    /// Idle otherwise.
    pub idle_s: f64,
}

impl CoreTimes {
    /// The time in which the cores ran something.
    pub fn busy_s(self) -> f64 {
        self.user_s + self.kernel_s + self.interrupts_s
    }

    /// All of the time.
    pub fn total_s(self) -> f64 {
        self.busy_s() + self.disk_s + self.stolen_s + self.idle_s
    }

    /// The time between an earlier reading and this one.
    pub fn since(self, earlier: Self) -> Self {
        self.combine(earlier, |now, before| now - before)
    }

    fn combine(self, other: Self, operation: fn(f64, f64) -> f64) -> Self {
        Self {
            user_s: operation(self.user_s, other.user_s),
            kernel_s: operation(self.kernel_s, other.kernel_s),
            interrupts_s: operation(self.interrupts_s, other.interrupts_s),
            disk_s: operation(self.disk_s, other.disk_s),
            stolen_s: operation(self.stolen_s, other.stolen_s),
            idle_s: operation(self.idle_s, other.idle_s),
        }
    }
}

impl std::iter::Sum for CoreTimes {
    fn sum<I: Iterator<Item = Self>>(times: I) -> Self {
        times.fold(Self::default(), |sum, next| sum.combine(next, |left, right| left + right))
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(list: &str) -> Result<Self> {
        let mut cores = BTreeSet::new();
        for part in list.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let numbers = first.trim().parse::<u16>().ok().zip(last.trim().parse().ok());
            let (first, last) =
                numbers.filter(|(first, last)| first <= last).context("write cores as in 0-3,8")?;
            cores.extend(first..=last);
        }
        Ok(Self(cores))
    }
}

impl fmt::Display for Cores {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(u16::to_string)).join(","))
    }
}

/// A command that runs on the given cores, as does everything that it starts.
pub fn command_on(cores: Option<&Cores>, program: impl AsRef<OsStr>) -> Command {
    let Some(cores) = cores else { return Command::new(program) };
    let mut command = Command::new("taskset");
    command.arg("-c").arg(cores.to_string()).arg(program);
    command
}

/// The share of a host that a CI machine's programs get.
#[derive(Clone, Debug, Default)]
pub struct Confinement {
    /// The cores that they may use, or `None` for all.
    pub cores: Option<Cores>,
    /// The group that limits their memory.
    pub group: Option<ControlGroup>,
}

impl Confinement {
    /// A command that is confined, as is everything that it starts.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let Some(group) = &self.group else { return command_on(self.cores.as_ref(), program) };
        let mut command = command_on(self.cores.as_ref(), "sh");
        command.args(["-c", r#"echo 0 >"$0" && exec "$@""#]).arg(group.entry_file()).arg(program);
        command
    }
}

/// The CPU seconds of a process, and those of its children that have ended.
pub fn cpu_seconds(pid: u32) -> (f64, f64) {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or("").split_whitespace();
    let ticks: Vec<f64> = fields.skip(11).take(4).filter_map(|field| field.parse().ok()).collect();
    match ticks[..] {
        [user, system, child_user, child_system] => {
            ((user + system) / TICKS_PER_S, (child_user + child_system) / TICKS_PER_S)
        }
        _ => (0.0, 0.0),
    }
}
