//! The cache of objects: contents, chunk lists and tree nodes.
//!
//! A hit in memory costs a lookup and a reference count. Hits on the disk are read a batch at a time, as
//! the caller takes them. Concurrent misses for an object are merged, and
//! fetched in batches by tasks that no caller can cancel. A fetch is charged to the caller who asked
//! first, on the cache that the caller asked. Between nodes a fetch travels under the cache's token,
//! because it may serve many callers.

mod download;
mod fetch;
mod local;
mod origin;
mod peers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::vec;

use futures::{FutureExt, StreamExt, stream};
use metrics::counter;
use tokio::time::timeout;
use trunkline_admission::{Budget, Permit};
use trunkline_model::{Object, ObjectId};
use trunkline_protocol::{Error, ErrorCode, Result, Stream};
use trunkline_store::{FetchReceiver, SingleFlight, StoredObject};

use crate::limits::{LENDING_READ_TIMEOUT, RESPONSE_BATCH_BYTES};
use fetch::FetchContext;
pub(crate) use local::LocalObjects;
pub(crate) use origin::Origin;
pub(crate) use peers::{KeyRole, Peers};

/// Why objects are wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A client waits for them.
    Client,
    /// Another cache waits for them. It believes that this cache owns them, so no third cache is
    /// asked.
    Peer,
    /// Their owner lacks them, and takes only the objects that this cache holds.
    LocalOnly,
    /// The feed or their owner has announced them.
    Prefetch,
    /// This cache is warming up, or loading a tree.
    Background,
    /// A search node is reading a large part of the trunk, once. The cache passes the objects on and
    /// does not keep them, because they would push out what jobs read.
    Indexing,
}

impl Purpose {
    fn keeps_objects(self) -> bool {
        self != Purpose::Indexing
    }

    /// If no caller waits, the standby is fetching the same objects, and need not be told of them.
    fn has_waiting_caller(self) -> bool {
        matches!(self, Purpose::Client | Purpose::Peer)
    }
}

pub(crate) struct ObjectCache {
    pub(crate) local: LocalObjects,
    pub(crate) peers: Peers,
    origin: Origin,
    in_flight: SingleFlight<ObjectId, Object>,
}

impl ObjectCache {
    pub(crate) fn new(local: LocalObjects, peers: Peers, origin: Origin) -> Self {
        let in_flight = SingleFlight::new(|object: &Object| object.packed().len());
        ObjectCache { local, peers, origin, in_flight }
    }

    /// Streams each object once, hits first. If some objects are unavailable, the error comes after
    /// all the hits, and after all the objects that were being fetched at the time.
    pub(crate) fn get(
        self: &Arc<Self>,
        ids: Vec<ObjectId>,
        purpose: Purpose,
        budget: Budget,
    ) -> Stream<Vec<Object>> {
        let response = ObjectResponse {
            objects: self.clone(),
            purpose,
            budget,
            unchecked: ids.into(),
            unfetched: Vec::new(),
            not_in_memory: Vec::new(),
            on_disk: vec::IntoIter::default(),
            misses: None,
            failure: None,
        };
        stream::unfold(
            response,
            |mut response| async move { Some((response.next().await?, response)) },
        )
        .boxed()
    }

    /// Makes sure that the cache holds these objects.
    pub(crate) async fn load(
        self: &Arc<Self>,
        mut ids: Vec<ObjectId>,
        purpose: Purpose,
    ) -> Result<()> {
        ids.retain(|id| !self.local.holds(*id) && !self.local.is_erased(*id));
        let permit = Budget::unlimited().fetches(ids.len()).await;
        let mut receiver = self.start_fetch(ids, purpose, permit);
        while receiver.next().await.transpose()?.is_some() {}
        Ok(())
    }

    fn start_fetch(
        self: &Arc<Self>,
        ids: Vec<ObjectId>,
        purpose: Purpose,
        mut permit: Permit,
    ) -> FetchReceiver<ObjectId, Object> {
        let (claim, receiver) = self.in_flight.join(ids);
        if !claim.is_empty() {
            // Waiting for a fetch that someone else has started costs nothing.
            let context = FetchContext::new(purpose, permit.split(claim.len()));
            tokio::spawn(self.clone().fetch(claim, context));
        }
        receiver
    }
}

/// The progress of one request. It holds ids rather than objects, so a slow reader pins little
/// memory.
struct ObjectResponse {
    objects: Arc<ObjectCache>,
    purpose: Purpose,
    budget: Budget,
    /// Ids that have not been looked up yet, or that must be looked up again.
    unchecked: VecDeque<ObjectId>,
    not_in_memory: Vec<ObjectId>,
    on_disk: vec::IntoIter<StoredObject>,
    /// Misses that wait for the caller's share of fetches.
    unfetched: Vec<ObjectId>,
    misses: Option<FetchReceiver<ObjectId, Object>>,
    failure: Option<Error>,
}

impl ObjectResponse {
    async fn next(&mut self) -> Option<Result<Vec<Object>>> {
        loop {
            let hits = self.next_hits();
            if !hits.is_empty() {
                return Some(Ok(hits));
            }
            if self.on_disk.len() > 0 {
                let objects = self.next_from_disk().await;
                if !objects.is_empty() {
                    return Some(Ok(objects));
                }
            } else if let Some(misses) = &mut self.misses {
                match misses.next().await {
                    Some(Ok(objects)) => return Some(Ok(objects)),
                    Some(Err(error)) => drop(self.failure.get_or_insert(error)),
                    None => self.unchecked.extend(self.misses.take()?.into_skipped()),
                }
            } else if self.is_missing_objects() && !self.unfetched.is_empty() {
                // The request has failed, so fetching the rest would be a waste.
                self.unfetched.clear();
            } else if !self.unfetched.is_empty() {
                let permit = self.budget.fetches(self.unfetched.len()).await;
                self.start_fetch(permit);
            } else if self.not_in_memory.is_empty() {
                return self.failure.take().map(Err);
            } else {
                self.look_up_on_disk();
            }
        }
    }

    /// The misses are fetched at once if the caller's budget allows, so that they travel while the disk
    /// is read.
    fn look_up_on_disk(&mut self) {
        let (local, mut on_disk, mut misses) = (&self.objects.local, Vec::new(), Vec::new());
        for id in std::mem::take(&mut self.not_in_memory) {
            match local.find_on_disk(id) {
                Some(stored) => on_disk.push(stored),
                None => misses.push(id),
            }
        }
        self.on_disk = on_disk.into_iter();
        if misses.is_empty() {
            return;
        }
        if self.purpose == Purpose::LocalOnly {
            self.failure = Some(Error::not_found("this cache does not hold them all"));
            return;
        }
        self.unfetched = misses;
        if let Some(permit) = self.budget.fetches(self.unfetched.len()).now_or_never() {
            self.start_fetch(permit);
        }
    }

    /// Fetches as many of the misses as the permit allows.
    fn start_fetch(&mut self, permit: Permit) {
        let mut ids: Vec<_> = self.unfetched.drain(..permit.amount()).collect();
        // Another caller may have fetched some of them while this one waited for its permit.
        self.unchecked.extend(ids.extract_if(.., |id| self.objects.local.holds(*id)));
        self.misses = Some(self.objects.start_fetch(ids, self.purpose, permit));
    }

    fn is_missing_objects(&self) -> bool {
        self.failure.as_ref().is_some_and(|failure| failure.code == ErrorCode::NotFound)
    }

    /// Reads one batch. A copy that turns out to be damaged is looked up again, and is then a miss.
    async fn next_from_disk(&mut self) -> Vec<Object> {
        let (mut wanted, mut bytes) = (Vec::new(), 0);
        while bytes < RESPONSE_BATCH_BYTES
            && let Some(stored) = self.on_disk.next()
        {
            bytes += stored.bytes();
            wanted.push(stored);
        }
        let read = self.objects.local.load_from_disk(wanted, self.purpose.keeps_objects());
        let batch = match self.purpose {
            Purpose::LocalOnly => timeout(LENDING_READ_TIMEOUT, read).await,
            _ => Ok(read.await),
        };
        let Ok(batch) = batch else {
            self.on_disk = vec::IntoIter::default();
            self.failure = Some(Error::not_found("this cache's disk is too slow"));
            return Vec::new();
        };
        self.unchecked.extend(batch.lost);
        batch.objects
    }

    /// Looks each id up only when its object can be sent, because a lookup costs more than encrypting
    /// the object.
    fn next_hits(&mut self) -> Vec<Object> {
        let (mut batch, mut bytes) = (Vec::with_capacity(self.unchecked.len().min(512)), 0);
        let misses_before = self.not_in_memory.len();
        while bytes < RESPONSE_BATCH_BYTES
            && let Some(id) = self.unchecked.pop_front()
        {
            match self.objects.local.get_from_memory(id) {
                Some(object) => {
                    bytes += object.packed().len();
                    batch.push(object);
                }
                None => self.not_in_memory.push(id),
            }
        }
        if self.purpose.has_waiting_caller() {
            let miss_count = self.not_in_memory.len() - misses_before;
            counter!("trunkline_cache_hits_total").increment(batch.len() as u64);
            counter!("trunkline_cache_misses_total").increment(miss_count as u64);
        }
        batch
    }
}
