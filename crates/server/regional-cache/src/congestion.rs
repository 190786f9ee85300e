//! Detects that this cache's own network link is congested.
//!
//! A full link queues packets, so a small request takes longer than its usual round trip. A busy
//! replica, a busy peer or a congested link between regions delays requests too. Each probe
//! therefore goes to one replica and one peer, and only a delay of both counts.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use trunkline_client::Client;

use crate::limits::{QUEUEING_DELAY_MAX, ROUND_TRIP_DRIFT};

/// A node at the other end of the link.
pub(crate) trait ProbedNode: Send + Sync + 'static {
    fn is_reachable(&self) -> bool;

    /// Sends a small request, and returns whether it was answered.
    fn ping(&self) -> impl Future<Output = bool> + Send;
}

/// The client must be for one node.
impl ProbedNode for Client {
    fn is_reachable(&self) -> bool {
        !self.is_cut_off()
    }

    async fn ping(&self) -> bool {
        self.status().await.is_ok()
    }
}

pub(crate) struct CongestionProbe<N = Client> {
    /// The replicas and the peers. The members of each group are probed alternately.
    groups: [Vec<Arc<ProbeTarget<N>>>; 2],
}

struct ProbeTarget<N> {
    node: N,
    /// The shortest round trip, and when it was measured.
    shortest: Mutex<Option<(Duration, Instant)>>,
}

impl<N: ProbedNode> CongestionProbe<N> {
    pub(crate) fn new(replicas: Vec<N>, peers: Vec<N>) -> Self {
        let target = |node| Arc::new(ProbeTarget { node, shortest: Mutex::default() });
        let groups = [replicas, peers].map(|group| group.into_iter().map(target).collect());
        CongestionProbe { groups }
    }

    /// Returns false if no node can be reached, because nothing is known then.
    pub(crate) async fn is_congested(&mut self) -> bool {
        let mut probes = FuturesUnordered::new();
        for group in &mut self.groups {
            if let Some(at) = group.iter().position(|target| target.node.is_reachable()) {
                probes.push(group[at].clone().is_delayed());
                group.rotate_left(at + 1);
            }
        }
        let mut is_congested = false;
        while let Some(is_delayed) = probes.next().await {
            is_congested = is_delayed;
            if !is_delayed {
                break;
            }
        }
        is_congested
    }
}

impl<N: ProbedNode> ProbeTarget<N> {
    /// An old measurement counts for less and less, in case the route has become longer.
    fn usual_round_trip(&self) -> Option<Duration> {
        self.shortest.lock().map(|(time, when)| time + when.elapsed().mul_f64(ROUND_TRIP_DRIFT))
    }

    async fn is_delayed(self: Arc<Self>) -> bool {
        let usual = self.usual_round_trip();
        // A late request continues, because servers treat many cancelled requests as an attack.
        let request = tokio::spawn(async move {
            let started = Instant::now();
            let is_answered = self.node.ping().await;
            if is_answered && self.usual_round_trip().is_none_or(|usual| started.elapsed() < usual)
            {
                *self.shortest.lock() = Some((started.elapsed(), Instant::now()));
            }
        });
        match usual {
            Some(usual) => timeout(usual + QUEUEING_DELAY_MAX, request).await.is_err(),
            None => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// A node's round trip in milliseconds, or `None` once it is known to be down.
    type RoundTrip = Arc<Mutex<Option<u64>>>;

    impl ProbedNode for RoundTrip {
        fn is_reachable(&self) -> bool {
            self.lock().is_some()
        }

        async fn ping(&self) -> bool {
            let round_trip_ms = self.lock().expect("a node that is down is not probed");
            sleep(Duration::from_millis(round_trip_ms)).await;
            true
        }
    }

    /// A cache in a far region, with one replica and one peer.
    struct FarCache {
        probe: CongestionProbe<RoundTrip>,
        nodes: [RoundTrip; 2],
    }

    impl FarCache {
        async fn idle() -> Self {
            let nodes = [(); 2].map(|()| RoundTrip::default());
            let probe = CongestionProbe::new(vec![nodes[0].clone()], vec![nodes[1].clone()]);
            let mut cache = FarCache { probe, nodes };
            for _ in 0..3 {
                assert!(!cache.is_congested_with(Some(40), Some(1)).await);
            }
            cache
        }

        async fn is_congested_with(
            &mut self,
            replica_ms: Option<u64>,
            peer_ms: Option<u64>,
        ) -> bool {
            (*self.nodes[0].lock(), *self.nodes[1].lock()) = (replica_ms, peer_ms);
            let is_congested = self.probe.is_congested().await;
            sleep(Duration::from_millis(200)).await;
            is_congested
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_delay_to_both_a_replica_and_a_peer_is_congestion() {
        let mut cache = FarCache::idle().await;
        assert!(cache.is_congested_with(Some(60), Some(21)).await);
        assert!(!cache.is_congested_with(Some(45), Some(6)).await);
        assert!(!cache.is_congested_with(Some(150), Some(1)).await);
        assert!(!cache.is_congested_with(Some(40), Some(150)).await);
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_are_down_are_left_out() {
        let mut cache = FarCache::idle().await;
        assert!(cache.is_congested_with(Some(60), None).await);
        assert!(!cache.is_congested_with(Some(40), None).await);
        assert!(!cache.is_congested_with(None, None).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_delay_that_outlasts_any_burst_counts_as_a_longer_route() {
        let mut cache = FarCache::idle().await;
        sleep(Duration::from_secs(15)).await;
        assert!(cache.is_congested_with(Some(70), Some(31)).await);
        sleep(Duration::from_secs(60)).await;
        assert!(!cache.is_congested_with(Some(70), Some(31)).await);
    }
}
