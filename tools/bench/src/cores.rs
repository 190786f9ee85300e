//! Sets of cores, and the CPU time that cores and processes have used.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

/// The unit of times in /proc, on every Linux.
pub(crate) const TICKS_PER_S: f64 = 100.0;

/// Some cores, written as `taskset` takes them: `0-3,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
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

    /// How long these cores have been busy, whatever ran there.
    pub fn busy_s(&self) -> f64 {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks = stat.lines().filter_map(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            let core = fields.first()?.strip_prefix("cpu")?.parse().ok()?;
            // User, nice, system, interrupt and soft interrupt time.
            let busy =
                [1, 2, 3, 6, 7].into_iter().map(|column| fields.get(column)?.parse::<f64>().ok());
            busy.sum::<Option<f64>>().filter(|_| self.0.contains(&core))
        });
        ticks.sum::<f64>() / TICKS_PER_S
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
