//! Records each accepted loss of data in the blob store, which outlives the replicas.
//!
//! The survivor of a second loss may never have heard of the first. Its era must still be the later
//! one, because tokens' serials and the log's terms tell by the era which history was given up.
//! Each record is named after its era, and holds the survivor's name.

use bytes::Bytes;
use trunkline_consensus::Error;

use super::Replica;

/// Records and returns the era, of at least `lowest`, in which the cluster goes on from `survivor`.
///
/// An override that is repeated, or runs on two replicas at once, gets the same era each time.
pub(super) async fn claim(replica: &Replica, lowest: u64, survivor: String) -> Result<u64, Error> {
    let failed = |cause| {
        Error::Unavailable(format!("the loss cannot be recorded in the blob store: {cause}"))
    };
    let (folder, survivor) = (format!("eras/{}", replica.key.trunk()), Bytes::from(survivor));
    let names = replica.store.list_named(&folder).await.map_err(failed)?;
    let mut era = names.iter().filter_map(|name| name.parse().ok()).fold(lowest, u64::max);
    let holder = replica.store.get_named(&format!("{folder}/{era}")).await.map_err(failed)?;
    if holder.is_some_and(|holder| holder != survivor) {
        era += 1;
    }
    replica.store.put_named(&format!("{folder}/{era}"), survivor).await.map_err(failed)?;
    Ok(era)
}
