//! Reads the lists of voided votes and check results in backups of formats 4 to 6.
//!
//! They matter only for a landed draft whose last event has no [standing](trunkline_state::DraftStanding).
//! Each list is a file named `voided/TRUNK-rREVOCATIONS-CHECKSUM`. A restore heeds every list that it
//! finds, and the index names those without which a restore must fail.

use std::collections::{BTreeSet, HashSet};

use trunkline_model::{ContentId, DraftEvent};
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::drafts::{event_hash, event_identity, hash_of};

const FOLDER: &str = "voided";

/// The hashes by which a list may name an event.
pub(crate) fn hashes_of(event: &DraftEvent) -> [ContentId; 2] {
    [event_hash(event), event_identity(event)]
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
