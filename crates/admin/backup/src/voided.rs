//! The votes and check results that revocations have voided, which a restore must not revive.
//!
//! Each list of voided events is a file named `voided/TRUNK-rREVOCATIONS-CHECKSUM`, which never changes.
//! An event stays void for good, so a restore heeds every list that it finds. The index names those
//! without which a restore must fail.

use std::collections::{BTreeSet, HashSet};

use trunkline_client::Client;
use trunkline_model::{ContentId, DraftEvent};
use trunkline_protocol::VoidedEvents;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::drafts::{event_hash, event_identity, hash_of};

const FOLDER: &str = "voided";

/// The voided events of one moment.
pub(crate) enum VoidedList {
    Empty,
    /// The backup has the list under this name.
    Stored(String),
    New(String, Vec<u8>),
}

impl VoidedList {
    /// Gives the name of the file. Call this only once the backup is known to hold this cluster's history.
    pub(crate) async fn store(self, store: &BlobStore) -> Result<Option<String>, BackupError> {
        match self {
            VoidedList::Empty => Ok(None),
            VoidedList::Stored(name) => Ok(Some(name)),
            VoidedList::New(name, hashes) => {
                store.put_named(&format!("{FOLDER}/{name}"), hashes.into()).await?;
                Ok(Some(name))
            }
        }
    }
}

/// The hashes by which a list may name an event. Release 0.2.0 knows only the first.
pub(crate) fn hashes_of(event: &DraftEvent) -> [ContentId; 2] {
    [event_hash(event), event_identity(event)]
}

/// The cluster's present list, and the last page that was read. The result is `None` if a token was
/// revoked between two pages.
///
/// A later vote hides a voided one from the list, and so does the draft's land. So the backup must hold
/// the events up to the last page's position.
pub(crate) async fn of_cluster(
    store: &BlobStore,
    client: &Client,
) -> Result<Option<(VoidedList, VoidedEvents)>, BackupError> {
    let stored = store.list_named(FOLDER).await?;
    let mut page = client.voided_events(None).await?;
    let version = page.revocations_version;
    let prefix = format!("{}-r{version}-", client.trunk());
    let is_current = |name: &String| name.starts_with(&prefix) && checksum_in(name).is_some();
    if let Some(name) = stored.into_iter().find(is_current) {
        return Ok(Some((VoidedList::Stored(name), page)));
    }
    let mut hashes = Vec::new();
    loop {
        hashes.extend(page.events.iter().flat_map(hashes_of).flat_map(|hash| hash.0));
        let Some(after) = page.next.take() else { break };
        page = client.voided_events(Some(after)).await?;
        if page.revocations_version != version {
            return Ok(None);
        }
    }
    if hashes.is_empty() {
        return Ok(Some((VoidedList::Empty, page)));
    }
    let name = format!("{prefix}{}", hash_of(&hashes));
    Ok(Some((VoidedList::New(name, hashes), page)))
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
