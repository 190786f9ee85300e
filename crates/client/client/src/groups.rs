//! Fetching many objects, as far as possible in blob groups.
//!
//! Each regional cache holds groups of all popular files, so one cache is asked for them. Whatever it
//! does not send, for whatever reason, then comes from the objects' owners.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use tokio::time::sleep;
use trunkline_model::ObjectId;
use trunkline_protocol::wire::{Frame, GroupsCall};
use trunkline_protocol::{ObjectRequester, PackedObject, RequestId, Result, Stream};

use crate::Client;
use crate::node::{ConnectionKind, Health, Node};
use crate::objects::STALL_TIMEOUTS;
use crate::request::{EncodedCall, ResponseBody};

/// For fewer objects, the saved bytes are not worth another round trip.
const GROUPED_IDS_MIN: usize = 256;

impl Client {
    /// Like [`Self::objects`], but an object's packed form may be a blob group that has it as a
    /// member. The members of one group are consecutive in one batch, and share the group's bytes.
    pub fn objects_or_groups(
        &self,
        ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        if ids.len() < GROUPED_IDS_MIN || self.shared.has_proxy() {
            return self.objects(ids, requester);
        }
        let (client, id) = (self.clone(), RequestId::current());
        let start = async move {
            let call = EncodedCall::new(&GroupsCall(ids.clone(), requester), id);
            let (Ok(call), Some(node)) = (call, client.cache_with_groups().await) else {
                return client.objects(ids, requester);
            };
            let (missing, call) = (HashSet::from_iter(ids.clone()), call.on(ConnectionKind::Bulk));
            let fetch = GroupFetch { client, node, call, requester, ids, missing, answer: None };
            let parts = stream::unfold(Some(fetch), async |fetch| {
                let mut fetch = fetch?;
                Some(match fetch.next_batch().await {
                    Some(batch) => (stream::iter([Ok(batch)]).boxed(), Some(fetch)),
                    None => (fetch.rest(), None),
                })
            });
            parts.flatten().boxed()
        };
        stream::once(start).flatten().boxed()
    }

    async fn cache_with_groups(&self) -> Option<Arc<Node>> {
        let urls = self.region_urls().await.ok()?;
        let nodes = urls.iter().filter_map(|url| self.shared.node(url).ok());
        nodes.filter(|node| node.health() == Health::Good).choose(&mut rand::rng())
    }
}

struct GroupFetch {
    client: Client,
    node: Arc<Node>,
    call: EncodedCall,
    requester: ObjectRequester,
    ids: Vec<ObjectId>,
    missing: HashSet<ObjectId>,
    answer: Option<ResponseBody>,
}

impl GroupFetch {
    /// Gives `None` when the cache has no more groups, has failed or has stalled.
    async fn next_batch(&mut self) -> Option<Vec<PackedObject>> {
        let node = self.node.clone();
        let frame = tokio::select! {
            biased;
            frame = self.next_frame() => frame.ok()??,
            () = node.until_health(Health::Down) => return None,
            () = sleep(STALL_TIMEOUTS[0]) => return None,
        };
        let Frame::Objects(groups) = frame else { return None };
        Some(PackedObject::take_wanted(groups, &mut self.missing))
    }

    async fn next_frame(&mut self) -> Result<Option<Frame>> {
        let answer = match &mut self.answer {
            Some(answer) => answer,
            closed => closed.insert(self.client.open(&self.node, &self.call).await?),
        };
        answer.frame_or_end().await
    }

    fn rest(mut self) -> Stream<Vec<PackedObject>> {
        self.ids.retain(|id| self.missing.contains(id));
        self.client.objects(self.ids, self.requester)
    }
}
