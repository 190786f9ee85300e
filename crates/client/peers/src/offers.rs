//! This node cache's offered downloads, and the secrets that admit peers.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use trunkline_model::TrunkId;
use trunkline_protocol::{PEER_OFFER_LIFETIME, PeerSecret};

/// A secret goes into new offers for this long.
const SECRET_RENEWAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Offers(Mutex<State>);

#[derive(Default)]
struct State {
    last_number: u64,
    /// Each is cancelled when its download ends.
    under_way: HashMap<u64, CancellationToken>,
    /// The oldest first.
    secrets: VecDeque<(Instant, TrunkId, PeerSecret)>,
}

impl Offers {
    /// Gives the new offer's number. The download counts as under way until the guard is dropped.
    pub fn begin(&self) -> (u64, DropGuard) {
        let (state, ended) = (&mut *self.0.lock(), CancellationToken::new());
        state.under_way.retain(|_, ended| !ended.is_cancelled());
        state.last_number += 1;
        state.under_way.insert(state.last_number, ended.clone());
        (state.last_number, ended.drop_guard())
    }

    pub async fn until_ended(&self, number: u64) {
        let ended = self.0.lock().under_way.get(&number).cloned();
        if let Some(ended) = ended {
            ended.cancelled().await;
        }
    }

    /// A secret that admits its holder to this trunk's contents, for at least an offer's lifetime.
    pub fn secret_for(&self, trunk: TrunkId) -> PeerSecret {
        let mut state = self.0.lock();
        let secrets = state.valid_secrets();
        let young =
            secrets.iter().find(|(made, of, _)| *of == trunk && made.elapsed() < SECRET_RENEWAL);
        young.map(|(.., secret)| *secret).unwrap_or_else(|| {
            let secret = rand::random();
            secrets.push_back((Instant::now(), trunk, secret));
            secret
        })
    }

    /// The trunk that this secret admits to.
    pub fn admit(&self, shown: PeerSecret) -> Option<TrunkId> {
        // This type's comparison takes the same time wherever the bytes differ.
        let shown = blake3::Hash::from_bytes(shown);
        self.0
            .lock()
            .valid_secrets()
            .iter()
            .find(|(.., secret)| shown == *secret)
            .map(|(_, trunk, _)| *trunk)
    }
}

impl State {
    fn valid_secrets(&mut self) -> &mut VecDeque<(Instant, TrunkId, PeerSecret)> {
        self.secrets.retain(|(made, ..)| made.elapsed() < SECRET_RENEWAL + PEER_OFFER_LIFETIME);
        &mut self.secrets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_secret_admits_to_one_trunk_and_for_a_minute() {
        let (offers, trunks) = (Offers::default(), [TrunkId([1; 16]), TrunkId([2; 16])]);
        let secrets = trunks.map(|trunk| offers.secret_for(trunk));
        assert_eq!(offers.admit([0; 32]), None);
        for _ in 0..60 {
            assert_eq!(secrets.map(|secret| offers.admit(secret)), trunks.map(Some));
            offers.secret_for(trunks[0]);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(secrets.map(|secret| offers.admit(secret)), [None; 2]);
    }
}
