//! What a whole machine used during a run: its CPU by program, its network and its disk. A node's
//! own metrics leave out the kernel and every other process, which may be where the bottleneck is.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::cores::TICKS_PER_S;
use crate::replay::now_us;

const SAMPLE_GAP_US: u64 = 1_000_000;
const SECTOR_BYTES: f64 = 512.0;

/// One machine's samples.
#[derive(Debug, Serialize, Deserialize)]
pub struct Load {
    /// What the machine does.
    pub role: String,
    /// Its region.
    pub region: usize,
    /// How many cores it has.
    pub cores: usize,
    /// One sample for each second.
    pub samples: Vec<LoadSample>,
}

/// What a machine used in one second.
#[derive(Debug, Serialize, Deserialize)]
pub struct LoadSample {
    /// The end of that second.
    pub at_us: u64,
    /// Rates by name: `cores`, `stolen_cores`, `sent_mb_s`, `received_mb_s`, `disk_written_mb_s`,
    /// and `cores.NAME` for each program whose process was running at the end of that second.
    pub rates: BTreeMap<String, f64>,
}

impl Load {
    /// Samples this machine until the given time since 1970.
    pub async fn watch(role: String, region: usize, until: Duration) -> Self {
        let (mut samples, mut last) = (Vec::new(), Totals::read());
        while last.at_us < until.as_micros() as u64 {
            // Whole seconds line the samples of all machines up with each other.
            let left_us = SAMPLE_GAP_US - now_us() % SAMPLE_GAP_US;
            tokio::time::sleep(Duration::from_micros(left_us)).await;
            let now = Totals::read();
            samples.push(now.since(&last));
            last = now;
        }
        let cores = std::thread::available_parallelism().map_or(0, usize::from);
        Self { role, region, cores, samples }
    }

    /// Reads a file of samples.
    pub fn read(path: &Path) -> Result<Self> {
        let read =
            || anyhow::Ok(serde_json::from_slice(&zstd::decode_all(fs::File::open(path)?)?)?);
        read().with_context(|| format!("reading {}", path.display()))
    }

    /// Writes the samples as JSON, compressed with zstd.
    pub fn write(&self, path: &Path) -> Result<()> {
        let packed = zstd::encode_all(&serde_json::to_vec(self)?[..], 9)?;
        fs::write(path, packed).with_context(|| format!("writing {}", path.display()))
    }
}

/// The kernel's counters at one moment.
struct Totals {
    at_us: u64,
    machine: [(&'static str, f64); 5],
    /// The program and the CPU seconds of each process.
    processes: HashMap<u32, (String, f64)>,
}

impl Totals {
    fn read() -> Self {
        let text = |path: &str| fs::read_to_string(path).unwrap_or_default();
        let column = |line: &str, index: usize| {
            line.split_whitespace().nth(index).and_then(|it| it.parse().ok()).unwrap_or(0.0)
        };
        let (stat, network, disks) =
            (text("/proc/stat"), text("/proc/net/dev"), text("/proc/diskstats"));
        let cpu_s = |index: usize| column(&stat, index) / TICKS_PER_S;
        // A tunnel's bytes also pass the interface below it, and a partition's also count for its
        // disk. So the busiest one stands for the machine.
        let interfaces = network.lines().filter_map(|line| line.split_once(':'));
        let interfaces = interfaces.filter(|(name, _)| name.trim() != "lo");
        let network_mb =
            |index| interfaces.clone().map(|(_, it)| column(it, index) / 1e6).fold(0.0, f64::max);
        let sectors = disks.lines().map(|line| column(line, 9)).fold(0.0, f64::max);
        let machine = [
            // User, nice, system, interrupt and soft interrupt time.
            ("cores", [1, 2, 3, 6, 7].into_iter().map(cpu_s).sum()),
            ("stolen_cores", cpu_s(8)),
            ("received_mb_s", network_mb(0)),
            ("sent_mb_s", network_mb(8)),
            ("disk_written_mb_s", sectors * SECTOR_BYTES / 1e6),
        ];
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let processes = entries.filter_map(|entry| {
            let pid = entry.file_name().to_str()?.parse().ok()?;
            let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
            let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
            // Kernel threads are named like `kworker/0:1`.
            let program = name.split('/').next()?.to_owned();
            Some((pid, (program, (column(fields, 11) + column(fields, 12)) / TICKS_PER_S)))
        });
        Self { at_us: now_us(), machine, processes: processes.collect() }
    }

    fn since(&self, earlier: &Self) -> LoadSample {
        let seconds = (self.at_us - earlier.at_us).max(1) as f64 / 1e6;
        let mut rates = BTreeMap::new();
        for ((name, now), (_, before)) in self.machine.iter().zip(&earlier.machine) {
            rates.insert((*name).to_owned(), (now - before) / seconds);
        }
        for (pid, (program, cpu_s)) in &self.processes {
            let used_s = cpu_s - earlier.processes.get(pid).map_or(0.0, |(_, cpu_s)| *cpu_s);
            if used_s > 0.0 {
                *rates.entry(format!("cores.{program}")).or_default() += used_s / seconds;
            }
        }
        LoadSample { at_us: self.at_us, rates }
    }
}
