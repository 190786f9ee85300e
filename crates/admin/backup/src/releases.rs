//! The release branches and tags in a backup: every event, with the changeset of each land on a branch.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{
    BranchNumber, ContentId, FileEntry, Mode, ReleaseEvent, Seq, codec, pack_content,
};
use trunkline_protocol::ObjectRequester;
use trunkline_state::ReleaseHistoryEntry;

use crate::contents::{Files, ObjectSource, StoreArea, copy, files_of};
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

/// A cluster's branches and tags, and the head of its trunk, at one moment.
pub(crate) struct ClusterReleases {
    pub(crate) head: Seq,
    pub(crate) events: Vec<ReleaseEvent>,
    /// For each number on a branch: how many events it needs, and the newest trunk number that those name.
    needs: HashMap<Seq, (u64, Seq)>,
    /// How many events are needed by the numbers that have been [admitted](Self::admit).
    admitted_count: AtomicU64,
}

impl ClusterReleases {
    pub(crate) async fn read(client: &Client) -> Result<Self, BackupError> {
        let (events, head) = client.release_events(0).await?;
        let (mut needs, mut trunk, mut branch) = (HashMap::new(), Seq::ZERO, BranchNumber(0));
        for (event, count) in events.iter().zip(1..) {
            match event {
                ReleaseEvent::BranchCreated(_, base) => {
                    (trunk, branch) = (trunk.max(*base), BranchNumber(branch.0 + 1));
                    needs.insert(branch.at(0), (count, trunk));
                }
                ReleaseEvent::Landed(seq, _) => drop(needs.insert(*seq, (count, trunk))),
                ReleaseEvent::TagCreated(tag) if !tag.at.is_on_branch() => {
                    trunk = trunk.max(tag.at)
                }
                _ => {}
            }
        }
        Ok(ClusterReleases { head, events, needs, admitted_count: AtomicU64::new(0) })
    }

    /// Whether a backup that has the trunk up to `trunk` can hold a record that names `seq`. If so,
    /// [`Self::admitted_count`] covers `seq` from now on.
    pub(crate) fn admit(&self, seq: Seq, trunk: Seq) -> bool {
        let (count, needed) = self.needs.get(&seq).copied().unwrap_or((0, seq));
        if needed <= trunk {
            self.admitted_count.fetch_max(count, Ordering::Relaxed);
        }
        needed <= trunk
    }

    /// An index that is saved on the way holds exactly this many events. With more, it could hold
    /// the land of a draft that it shows as open.
    pub(crate) fn admitted_count(&self) -> u64 {
        self.admitted_count.load(Ordering::Relaxed)
    }

    fn hash_through(&self, count: u64) -> Option<ContentId> {
        self.events.get(..count as usize).map(|events| hash_of(&codec::encode(&events)))
    }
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

pub(crate) fn files_in(entries: &[ReleaseHistoryEntry]) -> Files {
    entries.iter().flat_map(|entry| files_of(entry.changeset.as_slice())).collect()
}

impl Backup {
    pub(crate) fn check_same_releases(&self, cluster: &ClusterReleases) -> Result<(), BackupError> {
        match self.index.releases.last() {
            Some(last) if cluster.hash_through(last.through) != Some(last.events_hash) => {
                Err(BackupError::OtherReleases)
            }
            _ => Ok(()),
        }
    }

    /// Adds the cluster's events up to the number `through`.
    pub(crate) async fn add_releases(
        &mut self,
        client: &Client,
        cluster: &ClusterReleases,
        through: u64,
        on_object: &(dyn Fn() + Sync),
    ) -> Result<(), BackupError> {
        let source = ObjectSource::Cluster(client, ObjectRequester::Client);
        while self.index.release_event_count() < through {
            let held = self.index.release_event_count();
            let batch =
                next_batch(client, &cluster.events[held as usize..through as usize]).await?;
            copy(&files_in(&batch), source, StoreArea::permanent(&self.store), on_object).await?;
            let (entries, objects) = pack_content(&codec::encode(&batch), Mode::File);
            self.store.put_all(objects).await?;
            let through = held + batch.len() as u64;
            let events_hash =
                cluster.hash_through(through).expect("the batch came from these events");
            self.index.releases.push(ReleaseSegment { through, events_hash, entries });
        }
        Ok(())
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
