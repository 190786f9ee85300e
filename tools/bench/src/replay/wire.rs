//! Counts the bytes that the regional caches on this machine send to their clients. It asks the
//! kernel, so manifests, framing and TLS count, whatever the product's own metrics leave out.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;
use tokio::sync::watch;

/// A connection that closes is counted up to its last reading. A node cache stays connected at least
/// while its job reads the files, which takes longer than this.
const READ_EVERY: Duration = Duration::from_millis(300);

pub struct WireMeter {
    ports: Vec<String>,
    /// For the two addresses of each connection: the bytes that it had sent at its last reading.
    last: HashMap<String, u64>,
}

impl WireMeter {
    /// Starts to count what is sent from the ports of these URLs.
    pub async fn start(urls: impl Iterator<Item = &String>) -> Result<Self> {
        let ports = urls.filter_map(|url| Some(format!("sport = :{}", url.rsplit_once(':')?.1)));
        let mut meter = Self { ports: ports.collect(), last: HashMap::new() };
        meter.newly_sent().await?;
        Ok(meter)
    }

    /// The bytes that were sent until `stop` changed.
    pub async fn sent_until(mut self, mut stop: watch::Receiver<bool>) -> Result<u64> {
        let mut sent = 0;
        loop {
            let is_last = tokio::time::timeout(READ_EVERY, stop.changed()).await.is_ok();
            sent += self.newly_sent().await?;
            if is_last {
                return Ok(sent);
            }
        }
    }

    async fn newly_sent(&mut self) -> Result<u64> {
        let mut command = Command::new("ss");
        command.args(["-tinHO", "state", "connected", &self.ports.join(" or ")]);
        let output = command.output().await.context("starting ss; install iproute2")?;
        ensure!(output.status.success(), "ss failed: {}", String::from_utf8_lossy(&output.stderr));
        let listing = String::from_utf8_lossy(&output.stdout);
        let now = HashMap::from_iter(listing.lines().filter_map(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            let sent = fields.iter().find_map(|field| field.strip_prefix("bytes_acked:"))?;
            Some((fields.get(3..5)?.join(" "), sent.parse::<u64>().ok()?))
        }));
        let before = std::mem::replace(&mut self.last, now);
        let growth = self.last.iter().map(|(addresses, &sent)| {
            // A smaller count belongs to a new connection between the same addresses.
            sent.checked_sub(before.get(addresses).copied().unwrap_or(0)).unwrap_or(sent)
        });
        Ok(growth.sum())
    }
}
