//! The other caches of the region, and which of them owns a key.

use std::collections::HashMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::RwLock;
use tokio::time::{sleep, timeout};
use trunkline_admission::starvation;
use trunkline_client::Client;
use trunkline_model::ObjectId;
use trunkline_protocol::{Region, Result};

use crate::limits::{PEER_RETURN_WAIT, PEER_RETURNS_MAX};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Clients ask for the result only every 10 s.
const WARMING_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Peers {
    region: Region,
    urls: Vec<String>,
    /// One for each cache, this one included, in the region's order.
    clients: Vec<Client>,
    /// The peers that have failed a fetch twice, and have not answered since.
    is_down: RwLock<Vec<bool>>,
    /// The URLs of the peers that are still fetching their share of the head.
    warming: RwLock<Vec<String>>,
    borrowed_token: RwLock<Option<String>>,
    me: usize,
}

/// Why a cache should hold a key that no client has requested from it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyRole {
    Owner,
    Standby,
}

/// The caches that a fetch may still be routed to. This cache is always among them.
#[derive(Clone)]
pub(super) struct UsablePeers {
    is_usable: Vec<bool>,
    /// How often the fetch has gone back to a peer that it had given up.
    return_count: usize,
}

impl UsablePeers {
    fn new(is_usable: impl Iterator<Item = bool>) -> Self {
        UsablePeers { is_usable: is_usable.collect(), return_count: 0 }
    }

    pub(super) fn without(&self, peer: usize) -> Self {
        let mut others = self.clone();
        others.is_usable[peer] = false;
        others
    }

    fn given_up(&self) -> impl Iterator<Item = usize> {
        (0..self.is_usable.len()).filter(|at| !self.is_usable[*at])
    }
}

impl Peers {
    pub(crate) fn new(client: &Client, urls: &[String], me: usize) -> Result<Self> {
        let clients = urls.iter().map(|url| client.only(url)).collect::<Result<_>>()?;
        let is_down = RwLock::new(vec![false; urls.len()]);
        Ok(Peers {
            region: Region::new(urls),
            urls: urls.to_vec(),
            clients,
            is_down,
            warming: RwLock::default(),
            borrowed_token: RwLock::default(),
            me,
        })
    }

    pub(super) fn client(&self, peer: usize) -> Client {
        let (own, borrowed) = (&self.clients[peer], self.borrowed_token.read());
        borrowed
            .as_ref()
            .and_then(|token| own.with_token(token).ok())
            .unwrap_or_else(|| own.clone())
    }

    /// Makes fetches show this token. In a region that is cut off, the peers accept only offline
    /// tokens, so this cache uses that of its latest caller in place of its own.
    pub(crate) fn borrow_token(&self, token: Option<&str>) {
        if self.borrowed_token.read().as_deref() != token {
            *self.borrowed_token.write() = token.map(str::to_owned);
        }
    }

    /// A client for this cache itself.
    pub(crate) fn own(&self) -> &Client {
        &self.clients[self.me]
    }

    /// A client for each cache of the region except this one.
    pub(crate) fn others(&self) -> impl Iterator<Item = &Client> {
        self.clients.iter().enumerate().filter(|(at, _)| *at != self.me).map(|(_, client)| client)
    }

    /// Stops routing to a silent peer until it answers again. `others` are the peers that the fetch
    /// has left. Returns those that it may ask next.
    ///
    /// Two caches hold each key, so only the loss of a second cache sends reads to the origin. On a
    /// congested link, a second cache that seems silent is more often slow than lost. So a second
    /// peer counts as down only after a fetch has waited for one of the two.
    pub(super) async fn give_up(&self, peer: usize, others: UsablePeers) -> UsablePeers {
        if others.given_up().count() < 2 {
            // Another fetch may have given up another peer since this one began.
            let mut is_down = self.is_down.write();
            if !is_down.contains(&true) {
                is_down[peer] = true;
            }
        } else if let Some(usable) = self.wait_for_return(&others).await {
            return usable;
        } else {
            self.is_down.write()[peer] = true;
        }
        others
    }

    /// Waits for one of the peers that a fetch has given up to answer, and makes it usable again.
    async fn wait_for_return(&self, usable: &UsablePeers) -> Option<UsablePeers> {
        if usable.return_count == PEER_RETURNS_MAX {
            return None;
        }
        let ask = async |at: usize| self.clients[at].is_healthy(&self.urls[at]).await.then_some(at);
        let answers: FuturesUnordered<_> = usable.given_up().map(ask).collect();
        let mut returned = answers.filter_map(std::future::ready);
        let peer = timeout(PEER_RETURN_WAIT, returned.next()).await.ok()??;
        let mut usable = usable.clone();
        usable.is_usable[peer] = true;
        usable.return_count += 1;
        Some(usable)
    }

    /// A starved peer is left out like a dead one, unless another is out already. It prefetches
    /// nothing and its clients avoid it, so its keys are still read from the origin about once.
    pub(super) fn alive(&self) -> UsablePeers {
        let usable = UsablePeers::new(self.is_down.read().iter().map(|is_down| !is_down));
        match self.starved_peer() {
            Some(starved) => usable.without(starved),
            None => usable,
        }
    }

    fn starved_peer(&self) -> Option<usize> {
        if self.is_down.read().contains(&true) || *starvation().borrow() {
            return None;
        }
        (0..self.clients.len()).find(|at| *at != self.me && self.clients[*at].is_slow())
    }

    /// Waits for a request to `peer`, unless that peer is meanwhile left out for being starved.
    pub(super) async fn unless_starved<F: Future>(
        &self,
        peer: usize,
        request: F,
    ) -> Option<F::Output> {
        let mut request = std::pin::pin!(request);
        loop {
            let answer = timeout(CHECK_INTERVAL, &mut request).await.ok();
            if answer.is_some() || self.starved_peer() == Some(peer) {
                return answer;
            }
        }
    }

    pub(super) fn only_this_cache(&self) -> UsablePeers {
        UsablePeers::new((0..self.clients.len()).map(|at| at == self.me))
    }

    /// The peer to ask, or `None` if the key is this cache's. A cache asks only peers that rank
    /// above it, so two caches never wait for each other, even if they disagree on who is alive.
    pub(super) fn owner(&self, id: ObjectId, usable: &UsablePeers) -> Option<usize> {
        self.region.owner(id, |at| usable.is_usable[at]).filter(|owner| *owner != self.me)
    }

    /// Groups keys by the live peer that would own them if this cache failed.
    pub(super) fn group_by_standby(&self, ids: Vec<ObjectId>) -> HashMap<usize, Vec<ObjectId>> {
        let (alive, mut shares) = (self.alive(), HashMap::<_, Vec<_>>::new());
        for id in ids {
            if let Some(standby) = self.region.owner(id, |at| at != self.me && alive.is_usable[at])
            {
                shares.entry(standby).or_default().push(id);
            }
        }
        shares
    }

    /// This cache's role for the key while all caches are alive.
    pub(crate) fn role(&self, id: ObjectId) -> Option<KeyRole> {
        let ranks = self.region.ranking(id).into_iter().zip([KeyRole::Owner, KeyRole::Standby]);
        ranks.filter(|(cache, _)| *cache == self.me).map(|(_, role)| role).next()
    }

    /// Whether every peer would serve a request now.
    pub(crate) async fn are_ready(&self) -> bool {
        let statuses = join_all(self.others().map(Client::status)).await;
        statuses.into_iter().all(|status| status.is_ok_and(|status| status.ready))
    }

    pub(crate) fn warming(&self) -> Vec<String> {
        self.warming.read().clone()
    }

    /// Keeps asking the peers whether they are warming up.
    pub(crate) async fn watch_warming(&self) {
        let ask = async |peer: usize| {
            let status = timeout(WARMING_POLL_INTERVAL, self.clients[peer].status()).await.ok()?;
            status.ok()?.warming?.into_iter().find(|url| *url == self.urls[peer])
        };
        loop {
            let answers =
                join_all((0..self.urls.len()).filter(|peer| *peer != self.me).map(ask)).await;
            *self.warming.write() = answers.into_iter().flatten().collect();
            sleep(WARMING_POLL_INTERVAL).await;
        }
    }

    /// Resumes routing to peers once they answer.
    pub(crate) async fn watch(&self) {
        loop {
            for (client, is_down) in self.clients.iter().zip(self.is_down.write().iter_mut()) {
                *is_down = *is_down && client.is_cut_off();
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use trunkline_auth::SigningKey;
    use trunkline_client::Config;
    use trunkline_model::TrunkId;
    use trunkline_protocol::{Grant, Role};

    use super::*;

    #[tokio::test]
    async fn a_second_peer_counts_as_down_only_after_a_fetch_has_waited_for_both() {
        // Nothing listens on these ports.
        let urls = [1, 2, 3].map(|port| format!("http://127.0.0.1:{port}"));
        let grant = Grant { name: "ada".into(), role: Role::Read, paths: vec![], acts_for: None };
        let token = SigningKey::generate(TrunkId([1; 16])).sign(&grant, 1, 3600);
        let client = Client::new(Config::new(&urls.join(","), &token)).unwrap();
        let peers = Peers::new(&client, &urls, 2).unwrap();

        // Two fetches begin while all caches answer, and each gives up another peer.
        let at_the_start = peers.alive();
        peers.give_up(0, at_the_start.without(0)).await;
        let left = peers.give_up(1, at_the_start.without(1)).await;
        assert_eq!(peers.alive().is_usable, [false, true, true]);
        assert_eq!(left.is_usable, [true, false, true]);

        peers.give_up(1, peers.alive().without(1)).await;
        assert_eq!(peers.alive().is_usable, [false, false, true]);
    }
}
