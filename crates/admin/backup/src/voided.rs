//! The votes and check results that revocations have voided, which a restore must not revive.
//!
//! Each list of voided events is a file named `voided/TRUNK-rREVOCATIONS-CHECKSUM`, which never changes.
//! An event stays void for good, so a restore heeds every list that it finds. The index names those
//! without which a restore must fail.

use std::collections::{BTreeSet, HashSet};

use trunkline_client::Client;
use trunkline_model::ContentId;
use trunkline_protocol::VoidedEvents;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::drafts::{event_hash, hash_of};

const FOLDER: &str = "voided";

/// Stores the cluster's present list, unless it is empty or the backup has it. Gives its name, and the
/// last page that was read. The result is `None` if a token was revoked between two pages.
///
/// A later vote hides a voided one from the list, and so does the draft's land. So the backup must hold
/// the events up to the last page's position.
pub(crate) async fn update(
    store: &BlobStore,
    client: &Client,
) -> Result<Option<(Option<String>, VoidedEvents)>, BackupError> {
    let stored = store.list_named(FOLDER).await?;
    let mut page = client.voided_events(None).await?;
    let version = page.revocations_version;
    let prefix = format!("{}-r{version}-", client.trunk());
    let is_current = |name: &String| name.starts_with(&prefix) && checksum_in(name).is_some();
    if let Some(name) = stored.into_iter().find(is_current) {
        return Ok(Some((Some(name), page)));
    }
    let mut hashes = Vec::new();
    loop {
        hashes.extend(page.events.iter().flat_map(|event| event_hash(event).0));
        let Some(after) = page.next.take() else { break };
        page = client.voided_events(Some(after)).await?;
        if page.revocations_version != version {
            return Ok(None);
        }
    }
    if hashes.is_empty() {
        return Ok(Some((None, page)));
    }
    let name = format!("{prefix}{}", hash_of(&hashes));
    store.put_named(&format!("{FOLDER}/{name}"), hashes.into()).await?;
    Ok(Some((Some(name), page)))
}

/// An interrupted write can leave a temporary file, whose name ends otherwise.
fn checksum_in(name: &str) -> Option<ContentId> {
    name.rsplit('-').next()?.parse().ok()
}

/// The hashes of all voided events.
pub(crate) async fn read(
    store: &BlobStore,
    required: &BTreeSet<String>,
) -> Result<HashSet<ContentId>, BackupError> {
    let (mut all, mut names) = (HashSet::new(), required.clone());
    names.extend(store.list_named(FOLDER).await?);
    for name in names {
        let Some(checksum) = checksum_in(&name) else { continue };
        let list = store.get_named(&format!("{FOLDER}/{name}")).await?.unwrap_or_default();
        if hash_of(&list) != checksum {
            let why = format!("{FOLDER}/{name} is missing, or does not match its checksum");
            return Err(BackupError::Damaged(why));
        }
        all.extend(list.as_chunks().0.iter().copied().map(ContentId));
    }
    Ok(all)
}
