//! Fetching objects, each from the cache that owns it.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashSet, HashSetExt};
use futures::stream::{self, BoxStream, SelectAll};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trunkline_model::ObjectId;
use trunkline_protocol::wire::{Frame, OBJECT_IDS_MAX, ObjectsCall};
use trunkline_protocol::{Error, ObjectRequester, PackedObject, Region, RequestId, Result, Stream};

use crate::Client;
use crate::client::RetryPolicy;
use crate::fallback::{usable_among, usual_count};
use crate::hedging::until_overtaken;
use crate::node::{ConnectionKind, Health, Node, PROBE_AFTER};
use crate::request::{ATTEMPT_TIMEOUT, EncodedCall, ResponseBody, bad_response};
use crate::retry::Backoff;

/// How long the list of a region's caches is used before it is asked for again.
const OWNERS_LIFETIME: Duration = Duration::from_secs(10);
/// How long to wait for an object from a node that answers probes: for the first node that is asked,
/// for the second, and for all later ones. Such
/// a node may have a stuck disk, or only a long queue for the blob store, so the timeout starts
/// short and grows.
const STALL_TIMEOUTS: [Duration; 3] =
    [Duration::from_secs(3), Duration::from_secs(9), Duration::from_secs(30)];
/// The most data that is taken to be queued ahead of an object, in the node's buffers and on the link.
const QUEUED_BYTES_MAX: u64 = 64 << 20;

/// The nodes to fetch from.
struct ObjectOwners {
    nodes: Arc<[Arc<Node>]>,
    /// `None` if the nodes do not divide the objects among themselves, as with replicas. One node is
    /// then asked for everything.
    region: Option<Region>,
}

/// The region's caches as last reported, and when they were asked for.
#[derive(Default)]
pub(crate) struct KnownOwners(Mutex<Option<(Instant, Arc<[String]>)>>);

impl Client {
    /// Fetches each object once from the cache that owns it, in batches and in any order. If an
    /// owner fails, its remaining objects are fetched from the next cache in rank.
    ///
    /// The objects are not verified, so that the caller can verify them on its own threads. The
    /// objects of a batch share one buffer, so copy an object before keeping it for long.
    pub fn objects(
        &self,
        ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        if ids.is_empty() {
            return stream::empty().boxed();
        }
        let (client, id) = (self.clone(), RequestId::current());
        let start = async move {
            let owners = client.owners(requester).await?;
            let backoff = Backoff::new(client.retry_policy(), usual_count(&owners.nodes));
            let failures = vec![0; owners.nodes.len()];
            let mut fetch = ObjectFetch {
                client,
                id,
                requester,
                owners,
                failures,
                backoff,
                parts: SelectAll::new(),
            };
            let stall_timeouts = match fetch.client.retry_policy() {
                RetryPolicy::Once => &STALL_TIMEOUTS[STALL_TIMEOUTS.len() - 1..],
                RetryPolicy::For(_) | RetryPolicy::Relaying(_) => &STALL_TIMEOUTS,
            };
            fetch.assign(ids, None, stall_timeouts);
            Ok::<_, Error>(stream::try_unfold(fetch, |mut fetch| async move {
                Ok(fetch.next_batch().await?.map(|batch| (batch, fetch)))
            }))
        };
        stream::once(start).try_flatten().boxed()
    }

    /// Tells a standby that these objects can be copied from their owner. See [`ObjectRequester::OwnerOffering`].
    pub async fn offer(&self, ids: Vec<ObjectId>) -> Result<()> {
        let encoded = EncodedCall::new(
            &ObjectsCall(ids, ObjectRequester::OwnerOffering),
            RequestId::current(),
        )?;
        self.exchange(&self.nodes[0], &encoded).await.map(drop)
    }

    /// Finds the region's caches and connects to them. Call it concurrently with a manifest
    /// request, so that the first fetch does not wait for those round trips.
    pub async fn connect_to_owners(&self) -> Result<()> {
        self.owners(ObjectRequester::Client)
            .await?
            .nodes
            .iter()
            .for_each(|node| node.dial(ConnectionKind::Bulk));
        Ok(())
    }

    async fn owners(&self, requester: ObjectRequester) -> Result<ObjectOwners> {
        let urls = match (self.retry_policy(), requester) {
            // A proxy connects only to the configured nodes.
            _ if self.shared.has_proxy() => Arc::default(),
            (RetryPolicy::For(_), ObjectRequester::Client | ObjectRequester::Prewarm) => {
                self.region_urls().await?
            }
            _ => Arc::default(),
        };
        if urls.is_empty() {
            return Ok(ObjectOwners { nodes: self.nodes.clone(), region: None });
        }
        let mut nodes = urls.iter().map(|url| self.shared.node(url)).collect::<Result<Vec<_>>>()?;
        // The configured nodes come last, for a client that cannot reach the caches by the names
        // that they use among themselves.
        let others = self.nodes.iter().filter(|node| !urls.iter().any(|url| url == node.url()));
        nodes.extend(others.cloned());
        Ok(ObjectOwners { nodes: nodes.into(), region: Some(Region::new(&urls)) })
    }

    pub(crate) async fn region_urls(&self) -> Result<Arc<[String]>> {
        if let Some((asked, urls)) = &mut *self.shared.owners.0.lock() {
            if asked.elapsed() > OWNERS_LIFETIME {
                *asked = Instant::now();
                let client = self.clone();
                tokio::spawn(async move { client.ask_for_region().await });
            }
            return Ok(urls.clone());
        }
        self.ask_for_region().await
    }

    async fn ask_for_region(&self) -> Result<Arc<[String]>> {
        let urls: Arc<[String]> = self.status().await?.serving_caches().into();
        *self.shared.owners.0.lock() = Some((Instant::now(), urls.clone()));
        Ok(urls)
    }
}

/// One call of [`Client::objects`].
struct ObjectFetch {
    client: Client,
    id: RequestId,
    requester: ObjectRequester,
    owners: ObjectOwners,
    /// How often each node has failed this fetch.
    failures: Vec<u32>,
    backoff: Backoff,
    parts: SelectAll<BoxStream<'static, Result<Vec<PackedObject>, FailedNodeFetch>>>,
}

/// What a node did not send, and why.
struct FailedNodeFetch {
    node: usize,
    missing: HashSet<ObjectId>,
    error: Error,
    has_stalled: bool,
    stall_timeouts: &'static [Duration],
}

impl ObjectFetch {
    async fn next_batch(&mut self) -> Result<Option<Vec<PackedObject>>> {
        // Time that the reader took over the last batch does not count against the deadline.
        self.backoff.reset();
        loop {
            match self.parts.next().await.transpose() {
                Ok(batch) => return Ok(batch),
                Err(FailedNodeFetch { node, missing, error, has_stalled, mut stall_timeouts }) => {
                    tracing::debug!(%error, missing = missing.len(), "a fetch broke off");
                    self.failures[node] += 1;
                    if has_stalled
                        && let [_, longer @ ..] = stall_timeouts
                        && !longer.is_empty()
                    {
                        stall_timeouts = longer;
                        self.backoff.reset();
                    }
                    let start_at = self.backoff.after(&error).ok_or(error)?;
                    self.assign(missing, Some(start_at), stall_timeouts);
                }
            }
        }
    }

    /// Distributes ids among the nodes with the best health and the fewest failures.
    fn assign(
        &mut self,
        ids: impl IntoIterator<Item = ObjectId>,
        start_at: Option<Instant>,
        stall_timeouts: &'static [Duration],
    ) {
        let ObjectOwners { nodes, region } = &self.owners;
        let is_usable = usable_among(&self.client.nodes);
        let record = |(node, failures): (&Arc<Node>, &u32)| {
            let health = match (node.health(), region) {
                // An owner that has lost its upstream can still serve what it holds.
                (Health::Unready, Some(_)) => Health::Good,
                (health, _) => health,
            };
            (!is_usable(node), health == Health::Down, *failures, health)
        };
        let records: Vec<_> = nodes.iter().zip(&self.failures).map(record).collect();
        let best = (0..nodes.len()).min_by_key(|at| records[*at]).expect("a client has a node");
        let usable = |at: usize| records[at] == records[best];
        // Only nodes that have not failed this fetch take over from a slow one, so it cannot go in circles.
        let may_hedge = matches!(self.client.retry_policy(), RetryPolicy::For(_));
        let rivals =
            nodes.iter().zip(&self.failures).filter(|(_, failures)| may_hedge && **failures == 0);
        let rivals: Arc<[_]> = rivals.map(|(node, _)| node.clone()).collect();
        let mut shares = vec![vec![]; nodes.len()];
        for id in ids {
            let owner = region.as_ref().and_then(|region| region.owner(id, usable));
            shares[owner.unwrap_or(best)].push(id);
        }
        for (at, share) in shares.into_iter().enumerate().filter(|(_, share)| !share.is_empty()) {
            let mut missing = HashSet::with_capacity(share.len());
            let part = NodeFetch {
                client: self.client.clone(),
                id: self.id.clone(),
                requester: self.requester,
                node: nodes[at].clone(),
                rivals: rivals.clone(),
                is_last_resort: self.failures[at] > 0,
                start_at,
                stall_timeouts,
                not_requested: share.into_iter().filter(|id| missing.insert(*id)).collect(),
                missing,
                awaited: 0,
                answer: None,
            };
            self.parts.push(part.into_stream(at));
        }
    }
}

/// One node's share of a fetch.
struct NodeFetch {
    client: Client,
    id: RequestId,
    requester: ObjectRequester,
    node: Arc<Node>,
    /// The nodes that may take over if this one is slow.
    rivals: Arc<[Arc<Node>]>,
    /// The node has failed this fetch before, and is asked again because no other is better.
    is_last_resort: bool,
    start_at: Option<Instant>,
    /// This node's stall timeout, followed by those of the nodes that would take over.
    stall_timeouts: &'static [Duration],
    /// In the caller's order.
    not_requested: Vec<ObjectId>,
    missing: HashSet<ObjectId>,
    /// How many objects the open response has yet to deliver.
    awaited: usize,
    answer: Option<ResponseBody>,
}

impl NodeFetch {
    fn into_stream(
        self,
        at: usize,
    ) -> BoxStream<'static, Result<Vec<PackedObject>, FailedNodeFetch>> {
        stream::try_unfold(self, move |mut part| async move {
            if part.missing.is_empty() {
                return Ok(None);
            }
            if let Some(when) = part.start_at.take() {
                sleep_until(when).await;
            }
            let (node, stall_timeouts) = (part.node.clone(), part.stall_timeouts);
            let (rivals, is_last_resort) = (part.rivals.clone(), part.is_last_resort);
            let is_worth_waiting = || is_last_resort && node.is_delivering();
            // On a slow link, another attempt would only throw away a partly received object.
            let until_down = async {
                node.until_health(Health::Down).await;
                while is_worth_waiting() {
                    node.until_health(Health::Down).await;
                }
            };
            let until_stalled = async {
                let (began, bytes_before) = (Instant::now(), node.delivered_bytes());
                _ = timeout(stall_timeouts[0], node.watch_bulk_connection()).await;
                // The data may be that of other fetches, so this wait has a limit too.
                let may_be_queued = || {
                    began.elapsed() < ATTEMPT_TIMEOUT
                        || node.delivered_bytes() - bytes_before < QUEUED_BYTES_MAX
                };
                while is_worth_waiting() && may_be_queued() {
                    sleep(PROBE_AFTER).await;
                }
            };
            let (batch, has_stalled) = tokio::select! {
                biased;
                batch = part.next_batch() => (batch, false),
                () = until_down => (Err(node.unresponsive()), false),
                () = until_overtaken(&node, &rivals) => (Err(node.unresponsive()), true),
                () = until_stalled => (Err(node.unresponsive()), true),
            };
            match batch {
                Ok(batch) => Ok(Some((batch, part))),
                Err(error) => Err(FailedNodeFetch {
                    node: at,
                    missing: part.missing,
                    error,
                    has_stalled,
                    stall_timeouts,
                }),
            }
        })
        .boxed()
    }

    async fn next_batch(&mut self) -> Result<Vec<PackedObject>> {
        let answer = match &mut self.answer {
            Some(answer) => answer,
            closed => {
                self.awaited = self.not_requested.len().min(OBJECT_IDS_MAX);
                let call =
                    ObjectsCall(self.not_requested.drain(..self.awaited).collect(), self.requester);
                let encoded = EncodedCall::new(&call, self.id.clone())?.on(ConnectionKind::Bulk);
                closed.insert(self.client.open(&self.node, &encoded).await?)
            }
        };
        let Frame::Objects(mut batch) = answer.frame().await? else {
            return Err(bad_response(&self.node, "it holds no objects"));
        };
        batch.retain(|object| self.missing.remove(&object.id));
        self.awaited = self.awaited.saturating_sub(batch.len());
        if let Some(answer) = self.answer.take_if(|_| self.awaited == 0) {
            answer.finish();
        }
        Ok(batch)
    }
}
