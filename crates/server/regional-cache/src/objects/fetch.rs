//! The path of a miss: the key's standby, and then its owner or the origin.
//!
//! Only a key's owner asks the standby and the origin. The standby holds what arrived while the
//! owner was down or empty.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use metrics::{counter, gauge};
use trunkline_admission::Permit;
use trunkline_model::{Object, ObjectId};
use trunkline_protocol::{Error, ErrorCode, ObjectRequester};

use super::download::{Download, ObjectSource};
use super::peers::UsablePeers;
use super::{ObjectCache, Purpose};
use crate::limits::FETCH_BATCH_OBJECTS;

type Claim = trunkline_store::FetchClaim<ObjectId, Object>;

/// What all the tasks of one fetch share. The caller is charged until the last task has ended.
pub(super) struct FetchContext {
    purpose: Purpose,
    permit: Option<Permit>,
    not_found_count: AtomicUsize,
}

impl FetchContext {
    pub(super) fn new(purpose: Purpose, permit: Permit) -> Arc<Self> {
        Arc::new(FetchContext { purpose, permit: Some(permit), not_found_count: 0.into() })
    }

    fn fail(&self, claim: &mut Claim, error: &Error) {
        if error.code == ErrorCode::NotFound {
            self.not_found_count.fetch_add(claim.len(), Ordering::Relaxed);
        }
        claim.fail(error);
    }
}

impl Drop for FetchContext {
    fn drop(&mut self) {
        if let Some(permit) = self.permit.take() {
            permit.release_with_penalty(*self.not_found_count.get_mut());
        }
    }
}

impl ObjectCache {
    pub(super) async fn fetch(self: Arc<Self>, mut claim: Claim, context: Arc<FetchContext>) {
        // Some objects may have arrived between the miss and the claim.
        let ids = claim.keys();
        claim.deliver(ids.iter().filter_map(|id| Some((*id, self.local.get_from_memory(*id)?))));

        let usable = match context.purpose {
            Purpose::Peer => self.peers.only_this_cache(),
            _ => self.peers.alive(),
        };
        // A standby gets new contents from their owner, so it has none to lend.
        let mut borrowable = claim.keys();
        borrowable.retain(|id| {
            context.purpose != Purpose::Prefetch && self.peers.owner(*id, &usable).is_none()
        });
        for (standby, ids) in self.peers.group_by_standby(borrowable) {
            if self.peers.client(standby).is_cut_off() {
                continue;
            }
            for ids in ids.chunks(FETCH_BATCH_OBJECTS) {
                let (objects, usable, context) = (self.clone(), usable.clone(), context.clone());
                let mut part = claim.split_off(ids.iter().copied());
                tokio::spawn(async move {
                    let client = &objects.peers.client(standby);
                    let mut download = Download {
                        claim: &mut part,
                        local: &objects.local,
                        keeps: context.purpose.keeps_objects(),
                    };
                    let loan =
                        download.request(client, ObjectRequester::LocalOnly, ObjectSource::Peer);
                    // The standby usually lacks some of the objects, which is not a failure.
                    let _ = objects.peers.unless_starved(standby, loan).await;
                    objects.fetch_from_network(part, context, &usable);
                });
            }
        }
        self.fetch_from_network(claim, context, &usable);
        gauge!("trunkline_cache_memory_bytes").set(self.local.memory_bytes() as f64);
    }

    /// Starts a task for each batch of keys that have the same owner.
    fn fetch_from_network(
        self: &Arc<Self>,
        mut claim: Claim,
        context: Arc<FetchContext>,
        usable: &UsablePeers,
    ) {
        let mut by_owner: HashMap<_, Vec<_>> = HashMap::new();
        for id in claim.keys() {
            by_owner.entry(self.peers.owner(id, usable)).or_default().push(id);
        }
        for (owner, ids) in by_owner {
            for ids in ids.chunks(FETCH_BATCH_OBJECTS) {
                let (objects, context) = (self.clone(), context.clone());
                let part = claim.split_off(ids.iter().copied());
                match owner {
                    Some(peer) => {
                        let others = usable.without(peer);
                        tokio::spawn(objects.fetch_from_owner(peer, part, context, others))
                    }
                    None => tokio::spawn(objects.fetch_from_origin(part, context)),
                };
            }
        }
    }

    async fn fetch_from_owner(
        self: Arc<Self>,
        peer: usize,
        mut claim: Claim,
        context: Arc<FetchContext>,
        others: UsablePeers,
    ) {
        let mut download = Download {
            claim: &mut claim,
            local: &self.local,
            keeps: context.purpose.keeps_objects(),
        };
        let owner = &self.peers.client(peer);
        let attempts = async {
            let mut outcome =
                download.request(owner, ObjectRequester::Peer, ObjectSource::Peer).await;
            // One timeout may be a short stall of either machine, which is not worth a second read of
            // the origin.
            if outcome.is_err() && owner.is_cut_off() {
                outcome = download.request(owner, ObjectRequester::Peer, ObjectSource::Peer).await;
            }
            outcome
        };
        let Some(outcome) = self.peers.unless_starved(peer, attempts).await else {
            return self.fetch_from_network(claim, context, &others);
        };
        match outcome {
            Ok(()) => {}
            // Bypassing an owner that protects the origin would overload the origin.
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Overloaded) => {
                context.fail(&mut claim, &error);
            }
            Err(error) => {
                tracing::debug!(%error, "an owner failed; asking the next cache in rank");
                counter!("trunkline_cache_owner_failures_total").increment(1);
                let usable = match owner.is_cut_off() {
                    true => self.peers.give_up(peer, others).await,
                    false => others,
                };
                self.fetch_from_network(claim, context, &usable);
            }
        }
    }

    async fn fetch_from_origin(self: Arc<Self>, mut claim: Claim, context: Arc<FetchContext>) {
        let ids = claim.keys();
        match self
            .origin
            .complete(&mut Download {
                claim: &mut claim,
                local: &self.local,
                keeps: context.purpose.keeps_objects(),
            })
            .await
        {
            Err(error) => context.fail(&mut claim, &error),
            Ok(()) if context.purpose.has_waiting_caller() => self.offer_to_standbys(ids).await,
            Ok(()) => {}
        }
    }

    /// Each standby then fetches a copy from this cache when it has time. If a standby never does,
    /// the cost is one more read of the origin after this cache fails.
    async fn offer_to_standbys(&self, ids: Vec<ObjectId>) {
        let shares = self.peers.group_by_standby(ids);
        let offers = shares
            .into_iter()
            .map(|(standby, ids)| async move { self.peers.client(standby).offer(ids).await });
        futures::future::join_all(offers).await;
    }
}
