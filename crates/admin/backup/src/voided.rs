//! The votes and check results that revocations have voided, which a restore must not revive.
//!
//! A revocation makes no event and no land, so it cannot move the index on. Each list of voided events
//! is therefore a file of its own, named `voided/TRUNK-rREVOCATIONS-CHECKSUM`, which never changes. An
//! event stays void for good, so a restore heeds all the lists.

use std::collections::HashSet;

use trunkline_client::Client;
use trunkline_model::ContentId;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::drafts::{event_hash, hash_of};

const FOLDER: &str = "voided";

/// Stores the cluster's present list, unless the backup has it. Tells whether anything can ever have
/// been voided, even if the list is empty now.
///
/// Call this before asking how far the events go. A later vote hides a voided one from the list, and
/// so does the draft's land. So the backup must hold that later event.
pub(crate) async fn update(store: &BlobStore, client: &Client) -> Result<bool, BackupError> {
    let mut page = client.voided_events(None).await?;
    // A restored cluster does not count the revocations of the cluster before it.
    let may_have_voided = page.revocations_version > 0 || client.rewound_history().await?.is_some();
    let prefix = format!("{}-r{}-", client.trunk(), page.revocations_version);
    if page.events.is_empty() && page.next.is_none()
        || store.list_named(FOLDER).await?.iter().any(|name| name.starts_with(&prefix))
    {
        return Ok(may_have_voided);
    }
    let mut hashes = Vec::new();
    loop {
        hashes.extend(page.events.iter().flat_map(|event| event_hash(event).0));
        let Some(after) = page.next else { break };
        page = client.voided_events(Some(after)).await?;
    }
    write(store, &prefix, hashes).await?;
    Ok(may_have_voided)
}

async fn write(store: &BlobStore, prefix: &str, hashes: Vec<u8>) -> Result<(), BackupError> {
    Ok(store.put_named(&format!("{FOLDER}/{prefix}{}", hash_of(&hashes)), hashes.into()).await?)
}

/// The hashes of all voided events.
pub(crate) async fn read(store: &BlobStore) -> Result<HashSet<ContentId>, BackupError> {
    let mut all = HashSet::new();
    for name in store.list_named(FOLDER).await? {
        // An interrupted write can leave a temporary file.
        let Some(Ok(checksum)) = name.rsplit('-').next().map(str::parse::<ContentId>) else {
            continue;
        };
        let list = store.get_named(&format!("{FOLDER}/{name}")).await?.unwrap_or_default();
        if hash_of(&list) != checksum {
            let why = format!("{FOLDER}/{name} is damaged: it does not match its checksum");
            return Err(BackupError::Damaged(why));
        }
        all.extend(list.as_chunks().0.iter().copied().map(ContentId));
    }
    Ok(all)
}
