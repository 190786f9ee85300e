//! Checks the tickets that admit callers to this node cache.

use std::time::Duration;

use tokio::time::Instant;
use trunkline_model::TrunkId;
use trunkline_protocol::{PeerKey, PeerTicket};

use crate::limits::TICKET_LIFETIME;

pub(crate) struct TicketChecker {
    secret: [u8; 32],
    started: Instant,
}

impl TicketChecker {
    pub fn new() -> Self {
        TicketChecker { secret: rand::random(), started: Instant::now() }
    }

    pub fn key_for(&self, trunk: TrunkId) -> PeerKey {
        blake3::keyed_hash(&self.secret, &trunk.0).into()
    }

    pub fn clock_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// For how much longer the ticket admits to this trunk's contents, if it does at all.
    pub fn time_left(&self, trunk: TrunkId, shown: PeerTicket) -> Option<Duration> {
        let genuine = PeerTicket::sign(&self.key_for(trunk), shown.issued_ms);
        // This type's comparison takes the same time wherever the bytes differ.
        let is_genuine = blake3::Hash::from_bytes(shown.signature) == genuine.signature;
        let age = Duration::from_millis(self.clock_ms().saturating_sub(shown.issued_ms));
        TICKET_LIFETIME.checked_sub(age).filter(|_| is_genuine)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_ticket_admits_to_one_trunk_of_one_peer_for_less_than_five_seconds() {
        let (checker, trunk) = (TicketChecker::new(), TrunkId([1; 16]));
        let ticket = PeerTicket::sign(&checker.key_for(trunk), checker.clock_ms());
        assert_eq!(checker.time_left(trunk, ticket), Some(TICKET_LIFETIME));
        assert_eq!(checker.time_left(TrunkId([2; 16]), ticket), None);
        assert_eq!(TicketChecker::new().time_left(trunk, ticket), None);
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(checker.time_left(trunk, ticket), None);
        assert_eq!(checker.time_left(trunk, PeerTicket { issued_ms: 5000, ..ticket }), None);
    }
}
