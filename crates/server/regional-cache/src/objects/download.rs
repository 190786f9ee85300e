//! Receives the objects of one claim. Every object from the network enters the cache here.

use bytes::Bytes;
use futures::TryStreamExt;
use metrics::counter;
use trunkline_client::Client;
use trunkline_model::{Object, ObjectId, ObjectKind};
use trunkline_protocol::{Error, ObjectRequester, PackedObject, Result, Stream};
use trunkline_store::FetchClaim;

use super::LocalObjects;

/// Where objects came from.
#[derive(Clone, Copy)]
pub(super) enum ObjectSource {
    Store,
    Replica,
    Peer,
    /// A cache of another region.
    Region,
}

/// A claim whose objects are being received.
pub(super) struct Download<'a> {
    pub(super) claim: &'a mut FetchClaim<ObjectId, Object>,
    pub(super) local: &'a LocalObjects,
    /// Whether the cache stores the objects as well as delivering them.
    pub(super) keeps: bool,
}

impl Download<'_> {
    pub(super) fn missing(&self) -> Vec<ObjectId> {
        self.claim.keys()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.claim.is_empty()
    }

    /// Stores the objects, and then delivers them to the callers that wait for them.
    pub(super) fn accept(&mut self, objects: Vec<Object>, source: ObjectSource) {
        let source = match source {
            ObjectSource::Store => "store",
            ObjectSource::Replica => "replica",
            ObjectSource::Peer => "peer",
            ObjectSource::Region => "region",
        };
        for (kind, is_tree) in [("content", false), ("tree", true)] {
            let chosen = objects.iter().filter(|it| (it.kind() == ObjectKind::Tree) == is_tree);
            let bytes: usize = chosen.clone().map(|object| object.packed().len()).sum();
            let labels = [("source", source), ("kind", kind)];
            counter!("trunkline_cache_upstream_bytes_total", &labels).increment(bytes as u64);
            counter!("trunkline_cache_upstream_objects_total", &labels)
                .increment(chosen.count() as u64);
        }
        objects.iter().filter(|_| self.keeps).for_each(|object| self.local.insert(object));
        self.claim.deliver(objects.into_iter().map(|object| (object.id(), object)));
    }

    /// Asks one node for all missing objects. What the node sends is kept even if it then fails.
    pub(super) async fn request(
        &mut self,
        node: &Client,
        requester: ObjectRequester,
        source: ObjectSource,
    ) -> Result<()> {
        self.receive(node.objects(self.missing(), requester), source).await
    }

    /// Verifies and accepts objects until their stream ends.
    pub(super) async fn receive(
        &mut self,
        mut batches: Stream<Vec<PackedObject>>,
        source: ObjectSource,
    ) -> Result<()> {
        let mut outcome = Ok(());
        while let Some(batch) = batches.try_next().await? {
            let mut verified = Vec::with_capacity(batch.len());
            for sent in batch {
                match Object::verify(sent.id, Bytes::copy_from_slice(&sent.packed)) {
                    Ok(object) => verified.push(object),
                    Err(damage) => outcome = Err(Error::unavailable(format!("as sent, {damage}"))),
                }
            }
            self.accept(verified, source);
            // A fast stream is always ready, and verifying it would starve this thread's other tasks.
            tokio::task::yield_now().await;
        }
        outcome
    }
}
