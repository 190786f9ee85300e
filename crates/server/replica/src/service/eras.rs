//! Records each accepted loss of data in the blob store, which outlives the replicas.
//!
//! The survivor of a second loss may never have heard of the first. Its era must still be the later
//! one, because tokens' serials and the log's terms tell by the era which history was given up.
//! Each record is named after its era, and holds the survivor's name.
//!
//! Two overrides can find the same era free, and the blob store has no conditional put. So each first
//! stores a claim, `ERA.HASH` with the hash of its survivor's name, and then lists the claims. The one
//! whose claim came second sees both.

use bytes::Bytes;
use trunkline_consensus::Error;
use trunkline_model::TrunkId;
use trunkline_store::BlobStore;

/// Records and returns the era, of at least `lowest`, in which the cluster goes on from `survivor`.
///
/// An override that is repeated, or runs on two replicas at once, gets the same era each time. Two
/// survivors never get the same era.
pub(super) async fn claim(
    store: &BlobStore,
    trunk: TrunkId,
    lowest: u64,
    survivor: String,
) -> Result<u64, Error> {
    let failed = |cause| {
        Error::Unavailable(format!("the loss cannot be recorded in the blob store: {cause}"))
    };
    let (folder, survivor) = (format!("eras/{trunk}"), Bytes::from(survivor));
    let own = blake3::hash(&survivor).to_hex();
    let has_rival = |names: &[String], era: u64| {
        let mut claims = names.iter().filter_map(|name| name.strip_prefix(&format!("{era}.")));
        claims.any(|hash| hash != own.as_str())
    };
    let names = store.list_named(&folder).await.map_err(failed)?;
    let eras = names.iter().filter_map(|name| name.split('.').next()?.parse().ok());
    let mut era = eras.fold(lowest, u64::max);
    let holder = store.get_named(&format!("{folder}/{era}")).await.map_err(failed)?;
    if holder.is_some_and(|holder| holder != survivor) || has_rival(&names, era) {
        era += 1;
    }
    store.put_named(&format!("{folder}/{era}.{own}"), Bytes::new()).await.map_err(failed)?;
    if has_rival(&store.list_named(&folder).await.map_err(failed)?, era) {
        let cause = "another run of `accept-data-loss` has just chosen a different replica";
        return Err(Error::Unavailable(cause.into()));
    }
    store.put_named(&format!("{folder}/{era}"), survivor).await.map_err(failed)?;
    Ok(era)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn overrides_at_once_share_an_era_only_if_they_have_the_same_survivor() {
        let folder = tempfile::tempdir().unwrap();
        let config = trunkline_store::Config::Folder(folder.path().into());
        let store = BlobStore::open(&config).unwrap();
        for trunk in (0..4).map(|number| TrunkId([number; 16])) {
            let claim = |survivor: &str| claim(&store, trunk, 1, survivor.into());
            assert_eq!(tokio::join!(claim("a"), claim("a")), (Ok(1), Ok(1)));
            let (first, second) = tokio::join!(claim("b"), claim("c"));
            assert!(first.is_err() || first != second, "both got {first:?}");
            let repeated = claim("b").await.unwrap();
            assert!(second.ok() < Some(repeated) && first.ok() <= Some(repeated));
        }
    }
}
