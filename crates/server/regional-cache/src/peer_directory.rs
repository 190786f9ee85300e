//! Knows which node caches have fetched which objects, and directs others to them. See journal entry 177.
//!
//! All of it is a hint that lives in bounded memory. Node caches meet only others whose tokens have the
//! same name, so no reader can mislead another's machines.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::time::Instant;
use trunkline_protocol::{FindPeersCall, PEER_OFFER_LIFETIME, PeerOffer, PeerReferral, PeerTicket};

/// The samples of 3 million files, five times over, take about 170 MB.
const SAMPLES_MAX: usize = 500_000;
const MACHINES_MAX: usize = 16_384;
const CERTIFICATE_BYTES_MAX: usize = 1024;
/// Enough to spread the load for one object, and to outlast machines that have gone.
const HOLDERS_MAX: usize = 8;
/// A caller asks its peers one after another.
const PEERS_IN_ANSWER: usize = 4;
/// A machine that was named to a caller counts as that much busier, and half as much after this time.
const LOAD_HALF_LIFE: Duration = Duration::from_millis(250);
/// About how long a download takes once its sources are ready, and how long a peer takes to serve one.
const DOWNLOAD_TIME: Duration = Duration::from_secs(1);
const SERVING_TIME: Duration = Duration::from_millis(100);

pub(crate) struct PeerDirectory {
    hasher: std::hash::RandomState,
    tables: Mutex<Tables>,
}

/// Each key is a keyed hash that includes the token's name.
struct Tables {
    machines: Cache<u64, Machine>,
    holders: Cache<u64, Vec<Download>>,
}

struct Machine {
    newest_offer: PeerOffer,
    offered_at: Instant,
    load: f64,
    load_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Download {
    machine: u64,
    number: u64,
    /// When it will probably have ended. Without this, a burst forms long chains of waiting downloads.
    ready_at: Instant,
}

impl Machine {
    /// The machine's clock shows this or more, because its offer took some time to arrive.
    fn clock_ms(&self, now: Instant) -> u64 {
        self.newest_offer.clock_ms.saturating_add((now - self.offered_at).as_millis() as u64)
    }

    fn referral(&self, offer: u64, now: Instant) -> PeerReferral {
        let PeerOffer { address, certificate, key, .. } = self.newest_offer.clone();
        let ticket = PeerTicket::sign(&key, self.clock_ms(now));
        PeerReferral { address, certificate, ticket, offer }
    }

    fn load(&self, now: Instant) -> f64 {
        self.load / (now - self.load_at).div_duration_f64(LOAD_HALF_LIFE).exp2()
    }
}

impl PeerDirectory {
    pub(crate) fn new() -> Self {
        let tables =
            Tables { machines: Cache::new(MACHINES_MAX), holders: Cache::new(SAMPLES_MAX) };
        PeerDirectory { hasher: Default::default(), tables: Mutex::new(tables) }
    }

    /// Records the caller's offer, and gives earlier offers that together cover most of its samples.
    /// It also renews the expiring referrals.
    pub(crate) fn find(
        &self,
        token_name: &str,
        FindPeersCall { mut own, samples, expiring }: FindPeersCall,
    ) -> Vec<PeerReferral> {
        if own.certificate.len() > CERTIFICATE_BYTES_MAX {
            return Vec::new();
        }
        let samples = samples.iter().take(FindPeersCall::SAMPLES_MAX);
        let keys = Vec::from_iter(samples.map(|sample| self.hasher.hash_one((token_name, sample))));
        let machine = self.hasher.hash_one((token_name, &own.certificate));
        let (mut tables, now) = (self.tables.lock(), Instant::now());
        let (sources_ready_at, mut referrals): (Vec<_>, Vec<_>) =
            tables.choose(machine, &keys, now).into_iter().unzip();
        let ready_at = sources_ready_at.into_iter().fold(now, Instant::max) + DOWNLOAD_TIME;
        let download = Download { machine, number: own.number, ready_at };

        referrals.extend(expiring.iter().take(PEERS_IN_ANSWER).filter_map(|old| {
            let peer =
                tables.machines.peek(&self.hasher.hash_one((token_name, &old.certificate)))?;
            Some(peer.referral(old.offer, now))
        }));

        let known = tables.machines.peek(&download.machine);
        let load = known.map_or(0.0, |known| known.load(now));
        // An offer that was slow to arrive must not shorten the life of the tickets.
        own.clock_ms = own.clock_ms.max(known.map_or(0, |known| known.clock_ms(now)));
        tables.machines.insert(
            download.machine,
            Machine { newest_offer: own, offered_at: now, load, load_at: now },
        );
        // All samples of a download replace the same position, so that neighbours keep the same holders.
        // The older half stays, because it is ready first.
        let position =
            HOLDERS_MAX / 2 + self.hasher.hash_one(download) as usize % (HOLDERS_MAX / 2);
        for key in keys {
            let mut holders = tables.live_holders(key, download.machine, now);
            match holders.len() {
                HOLDERS_MAX => holders[position] = download,
                _ => holders.push(download),
            }
            tables.holders.insert(key, holders);
        }
        referrals
    }
}

impl Tables {
    fn live_holders(&self, key: u64, except_machine: u64, now: Instant) -> Vec<Download> {
        let is_live = |holder: &Download| {
            let machine =
                self.machines.peek(&holder.machine).filter(|_| holder.machine != except_machine);
            machine.is_some_and(|machine| now - machine.offered_at < PEER_OFFER_LIFETIME)
        };
        self.holders.get(&key).into_iter().flatten().copied().filter(is_live).collect()
    }

    /// Takes the download that covers most of the samples that are left, for the wait that it costs, again and again.
    fn choose(&mut self, caller: u64, keys: &[u64], now: Instant) -> Vec<(Instant, PeerReferral)> {
        let mut uncovered =
            Vec::from_iter(keys.iter().map(|key| self.live_holders(*key, caller, now)));
        let next = || {
            let mut covered = HashMap::<Download, f64>::default();
            uncovered
                .iter()
                .flatten()
                .for_each(|holder| *covered.entry(*holder).or_default() += 1.0);
            let scores = covered.into_iter().filter_map(|(holder, count)| {
                let wait = (holder.ready_at - now).div_duration_f64(SERVING_TIME);
                Some((
                    holder,
                    count / (1.0 + wait + self.machines.peek(&holder.machine)?.load(now)),
                ))
            });
            let (best, _) = scores.max_by(|one, other| one.1.total_cmp(&other.1))?;
            uncovered.retain(|holders| !holders.contains(&best));
            let mut machine = self.machines.get_mut(&best.machine)?;
            (machine.load, machine.load_at) = (machine.load(now) + 1.0, now);
            Some((best.ready_at, machine.referral(best.number, now)))
        };
        std::iter::from_fn(next).take(PEERS_IN_ANSWER).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Machines are named by their ports.
    fn find(
        directory: &PeerDirectory,
        token_name: &str,
        port: u16,
        samples: Range<u64>,
    ) -> Vec<u16> {
        let (address, certificate) = (([127, 0, 0, 1], port).into(), port.to_le_bytes().into());
        let own = PeerOffer { address, certificate, key: [0; 32], number: 1, clock_ms: 0 };
        let call = FindPeersCall { own, samples: samples.collect(), expiring: Vec::new() };
        directory.find(token_name, call).iter().map(|referral| referral.address.port()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_gets_the_recent_offers_of_its_own_token_name_that_cover_its_samples() {
        let directory = PeerDirectory::new();
        assert!(find(&directory, "ci", 1, 0..10).is_empty());
        assert!(find(&directory, "ci", 1, 0..10).is_empty());
        assert!(find(&directory, "ci", 2, 10..30).is_empty());
        assert!(find(&directory, "stranger", 9, 0..40).is_empty());
        assert_eq!(find(&directory, "ci", 3, 0..40), [2, 1]);
        let sources = Vec::from_iter((10..30).flat_map(|port| find(&directory, "ci", port, 0..10)));
        assert_eq!(sources[..8], [1; 8], "the first machine is ready soonest");
        assert!(sources.iter().any(|port| *port != 1), "it has become busy");
        tokio::time::advance(PEER_OFFER_LIFETIME).await;
        assert!(find(&directory, "ci", 5, 0..40).is_empty());
    }
}
