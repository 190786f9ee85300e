//! Where the node cache fetches what it lacks.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use trunkline_client::Client;
use trunkline_model::ObjectId;
use trunkline_node_cache::{Upstream, count_download};
use trunkline_peers::Peers;
use trunkline_protocol::{Error, ObjectRequester, PackedObject, Stream};

/// The regional caches, and the peers if this node cache has any.
pub(super) struct Sources {
    pub client: Client,
    pub requester: ObjectRequester,
    pub peers: Option<Arc<Peers>>,
}

impl Upstream for Sources {
    fn objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        from_region(self.client.objects(ids, self.requester))
    }

    fn objects_from_anywhere(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        let (client, requester) = (self.client.clone(), self.requester);
        let fetch_rest = move |ids| from_region(client.objects(ids, requester));
        match &self.peers {
            Some(peers) => peers.fetch(self.client.clone(), requester, ids, fetch_rest),
            None => fetch_rest(ids),
        }
    }
}

fn from_region(batches: Stream<Vec<PackedObject>>) -> Stream<Vec<PackedObject>> {
    batches
        .inspect_ok(|batch| _ = count_download("region", batch))
        .map_err(Error::of_landed_object)
        .boxed()
}
