//! The release branches and tags in a backup: every event, with the changeset of each land on a branch.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{ContentId, FileEntry, ReleaseEvent, codec};
use trunkline_protocol::Error;
use trunkline_state::ReleaseHistoryEntry;

use crate::drafts::hash_of;
use crate::{Backup, BackupError};

/// A segment ends at this size.
const SEGMENT_BYTES: usize = 4 << 20;
/// Each land takes three calls. A few at once hide the round trips.
const LANDS_AT_ONCE: usize = 8;

/// Consecutive entries, stored like a file's content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReleaseSegment {
    pub(crate) through: u64,
    /// The hash of all events up to that number.
    events_hash: ContentId,
    entries: FileEntry,
}

impl ReleaseSegment {
    /// The segment that ends with the last of `events`, which begin with the first of all.
    pub(crate) fn new(events: &[ReleaseEvent], entries: FileEntry) -> Self {
        ReleaseSegment {
            through: events.len() as u64,
            events_hash: hash_of_events(events),
            entries,
        }
    }
}

fn hash_of_events(events: &[ReleaseEvent]) -> ContentId {
    hash_of(&codec::encode(&events))
}

/// The cluster's first `count` events.
pub(crate) async fn first_events(client: &Client, count: u64) -> Result<Vec<ReleaseEvent>, Error> {
    let (mut events, _) = client.release_events(0).await?;
    if (events.len() as u64) < count {
        return Err(Error::unavailable("a node lacks events of branches or tags; try again"));
    }
    events.truncate(count as usize);
    Ok(events)
}

/// Completes the first of these events, as many as make a segment.
pub(crate) async fn next_batch(
    client: &Client,
    events: &[ReleaseEvent],
) -> Result<Vec<ReleaseHistoryEntry>, BackupError> {
    let complete = |event: ReleaseEvent| async move {
        let ReleaseEvent::Landed(seq, id) = event else {
            return Ok(ReleaseHistoryEntry { event, changeset: None });
        };
        match client.changeset(seq).await? {
            changeset if changeset.id() == id => {
                Ok(ReleaseHistoryEntry { event, changeset: Some(changeset) })
            }
            _ => Err(BackupError::Damaged(format!(
                "land {} does not match its hash",
                client.revision_text(seq).await?
            ))),
        }
    };
    let mut entries = stream::iter(events.iter().cloned()).map(complete).buffered(LANDS_AT_ONCE);
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < SEGMENT_BYTES
        && let Some(entry) = entries.try_next().await?
    {
        bytes += codec::encoded_len(&entry);
        batch.push(entry);
    }
    Ok(batch)
}

impl Backup {
    pub(crate) fn check_same_releases(&self, events: &[ReleaseEvent]) -> Result<(), BackupError> {
        let is_same = self.index.releases.last().is_none_or(|last| {
            events.get(..last.through as usize).map(hash_of_events) == Some(last.events_hash)
        });
        is_same.then_some(()).ok_or(BackupError::OtherReleases)
    }

    pub(crate) async fn read_release_segment(
        &self,
        segment: &ReleaseSegment,
    ) -> Result<Vec<ReleaseHistoryEntry>, BackupError> {
        let damaged = |why| {
            BackupError::Damaged(format!(
                "the branches and tags up to event {}: {why}",
                segment.through
            ))
        };
        match crate::segments::read_file(&self.store, segment.entries).await {
            Err(BackupError::Damaged(why)) => Err(damaged(why)),
            bytes => codec::decode(&bytes?).map_err(|cause| damaged(cause.to_string())),
        }
    }
}
