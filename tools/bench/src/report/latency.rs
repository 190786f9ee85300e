//! Exact percentiles, in which a failure is infinitely slow.

use std::fmt;

use serde::{Serialize, Serializer};

/// A time in microseconds, or `None` for a failure.
pub type Took = Option<u64>;

/// Milliseconds. JSON has no infinity, so a failure is the text "inf", and "no samples" is null.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Millis(Option<f64>);

impl Serialize for Millis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Some(f64::INFINITY) => serializer.serialize_str("inf"),
            finite => finite.serialize(serializer),
        }
    }
}

impl fmt::Display for Millis {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(millis) => write!(formatter, "{millis:.1}"),
            None => formatter.write_str("-"),
        }
    }
}

/// The distribution of some times.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    /// How many times there are.
    pub count: usize,
    /// The median.
    pub p50_ms: Millis,
    /// The 90th percentile.
    pub p90_ms: Millis,
    /// The 99th percentile.
    pub p99_ms: Millis,
    /// The longest.
    pub worst_ms: Millis,
}

impl FromIterator<Took> for Latency {
    fn from_iter<I: IntoIterator<Item = Took>>(samples: I) -> Self {
        let millis = |took: Took| took.map_or(f64::INFINITY, |micros| micros as f64 / 1e3);
        let mut sorted: Vec<f64> = samples.into_iter().map(millis).collect();
        sorted.sort_unstable_by(f64::total_cmp);
        let count = sorted.len();
        let percentile = |percent: usize| {
            Millis((count * percent).div_ceil(100).checked_sub(1).map(|rank| sorted[rank]))
        };
        let [p50_ms, p90_ms, p99_ms, worst_ms] = [50, 90, 99, 100].map(percentile);
        Self { count, p50_ms, p90_ms, p99_ms, worst_ms }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { count, p50_ms, p99_ms, worst_ms, .. } = self;
        write!(formatter, "count={count} p50_ms={p50_ms} p99_ms={p99_ms} worst_ms={worst_ms}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_the_slowest_samples() {
        let with_failures = |failures: u64| -> Latency {
            (1..=100).map(|ms| (ms <= 100 - failures).then_some(ms * 1_000)).collect()
        };
        assert_eq!(with_failures(1).to_string(), "count=100 p50_ms=50.0 p99_ms=99.0 worst_ms=inf");
        assert_eq!(serde_json::to_value(with_failures(2)).unwrap()["p99_ms"], "inf");
        assert!(serde_json::to_value(Latency::from_iter([])).unwrap()["p99_ms"].is_null());
    }
}
