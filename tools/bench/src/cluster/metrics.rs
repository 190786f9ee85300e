//! Adds up what a node's Prometheus metrics say over a run, across restarts of that node.

use std::collections::BTreeMap;

use crate::record::{Sample, Usage};

/// The metrics that the report is built on.
pub mod names {
    /// CPU time of a process.
    pub const CPU: &str = "process_cpu_seconds_total";
    /// The most memory that a process has held.
    pub const PEAK_MEMORY: &str = "process_peak_resident_bytes";
    /// Objects that a cache had.
    pub const HITS: &str = "trunkline_cache_hits_total";
    /// Objects that a cache lacked.
    pub const MISSES: &str = "trunkline_cache_misses_total";
    /// Objects that reached a cache, by `source` and `kind`.
    pub const UPSTREAM_OBJECTS: &str = "trunkline_cache_upstream_objects_total";
    /// Their bytes.
    pub const UPSTREAM_BYTES: &str = "trunkline_cache_upstream_bytes_total";
    /// Bytes on the wire. The replayer counts these itself.
    pub const SENT_BYTES: &str = "sent_bytes_total";
    /// 1 once a regional cache holds its share of the head.
    pub const WARM: &str = "trunkline_cache_warm";
    /// Objects that a replica sent.
    pub const SERVED_OBJECTS: &str = "trunkline_objects_served_total";
    /// Reads that a node sent to the blob store.
    pub const STORE_READS: &str = "trunkline_store_reads_total";
    /// What a replica has yet to write to the blob store.
    pub const BACKLOG: &str = "trunkline_write_behind_backlog";
    /// Tree data that a replica derived.
    pub const TREE_BYTES: &str = "trunkline_tree_bytes_total";
    /// Changes of leader that a replica saw.
    pub const ELECTIONS: &str = "trunkline_elections_total";
}

/// The sum of the series of one metric that have all of the given label values.
pub fn total(series: &BTreeMap<String, f64>, name: &str, values: &[&str]) -> Option<f64> {
    let chosen = series.iter().filter(|(key, _)| {
        let (metric, labels) = key.split_once('{').unwrap_or((key, ""));
        metric == name && values.iter().all(|value| labels.split('"').any(|it| it == *value))
    });
    chosen.map(|(_, value)| *value).reduce(|sum, value| sum + value)
}

/// What a node has yet to write to the blob store.
pub(super) fn backlog(text: &str) -> f64 {
    total(&parse(text), names::BACKLOG, &[]).unwrap_or(0.0)
}

/// Whether a regional cache holds its share of the head.
pub(super) fn is_warm(text: &str) -> bool {
    total(&parse(text), names::WARM, &[]) == Some(1.0)
}

/// Every series but the details of histograms.
fn parse(text: &str) -> BTreeMap<String, f64> {
    let is_detail = |line: &str| line.contains("_bucket{") || line.contains("quantile=");
    let lines = text.lines().filter(|line| !line.starts_with('#') && !is_detail(line));
    let series = lines.filter_map(|line| {
        let (key, value) = line.rsplit_once(' ')?;
        Some((key.to_owned(), value.parse().ok().filter(|value: &f64| value.is_finite())?))
    });
    series.collect()
}

fn is_counter(key: &str) -> bool {
    let metric = key.split('{').next().unwrap_or(key);
    ["_total", "_sum", "_count"].iter().any(|ending| metric.ends_with(ending))
}

/// One node's [`Usage`] in the making.
#[derive(Default)]
pub struct Tally {
    /// The sums so far.
    pub usage: Usage,
    last: BTreeMap<String, f64>,
    last_at_us: u64,
}

impl Tally {
    /// Counts from zero, until [`Tally::start_from`] says otherwise.
    pub fn new(role: &str, region: Option<usize>) -> Self {
        Self { usage: Usage { role: role.into(), region, ..Usage::default() }, ..Self::default() }
    }

    /// Leaves out all that happened before this reading.
    pub fn start_from(&mut self, text: &str, at_us: u64) {
        (self.last, self.last_at_us) = (parse(text), at_us);
    }

    /// Adds what happened since the last reading.
    pub fn add(&mut self, text: &str, at_us: u64) {
        let now = parse(text);
        let cpu = |series: &BTreeMap<_, _>| total(series, names::CPU, &[]).unwrap_or(0.0);
        if cpu(&now) < cpu(&self.last) {
            self.last.clear(); // The node restarted, and its counters with it.
        }
        for (key, &value) in &now {
            if is_counter(key) {
                let grown = (value - self.last.get(key).unwrap_or(&0.0)).max(0.0);
                *self.usage.counters.entry(key.clone()).or_default() += grown;
            } else {
                let peak = self.usage.peaks.entry(key.clone()).or_insert(value);
                *peak = peak.max(value);
            }
        }
        if self.last_at_us > 0 {
            let seconds = at_us.saturating_sub(self.last_at_us).max(1) as f64 / 1e6;
            let cores = (cpu(&now) - cpu(&self.last)) / seconds;
            self.usage.samples.push(Sample { at_us, cores, backlog: backlog(text) });
        }
        (self.last, self.last_at_us) = (now, at_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_growth_across_a_restart() {
        let reading = |cpu, store, gauge| {
            format!(
                "# HELP x\n{} {cpu}\nx_total{{source=\"store\"}} {store}\ng {gauge}\n",
                names::CPU
            )
        };
        let mut tally = Tally::new("cache", None);
        tally.start_from(&reading(5, 100, 0), 1_000_000);
        tally.add(&reading(7, 130, 9), 2_000_000);
        tally.add(&reading(1, 200, 4), 3_000_000);
        assert_eq!(total(&tally.usage.counters, "x_total", &["store"]), Some(230.0));
        assert_eq!(total(&tally.usage.counters, "x_total", &["peer"]), None);
        assert_eq!(total(&tally.usage.counters, names::CPU, &[]), Some(3.0));
        assert_eq!(tally.usage.peaks["g"], 9.0);
    }
}
