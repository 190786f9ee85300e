//! The drafts in a backup: every event for good, and the contents of versions until those expire.
//!
//! The contents are in the backup's own staging area, under the week of their version. So the backup
//! forgets an expired draft's contents as the cluster does.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{
    Change, ContentId, DraftEvent, DraftEventKind, EventNumber, FileEntry, Layer, Mode, Seq, codec,
    identify_content,
};
use trunkline_state::{DraftHistoryEntry, Week, oldest_live_week};
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::contents::{Files, ObjectSource, StoreArea, copy};

/// A batch ends at this weight. Each event and each path weighs 1.
const BATCH_WEIGHT: usize = 20_000;
/// Each version takes two calls. A few at once hide the round trips, and bound the memory of long
/// file lists.
const VERSIONS_AT_ONCE: usize = 16;
/// How many files are copied at once while the lost ones among them are being identified.
pub(crate) const SINGLE_FILES_AT_ONCE: usize = 16;

/// The part of a backup's index that is about drafts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DraftIndex {
    /// The cluster's week when the backup was last updated.
    pub(crate) week: Week,
    pub(crate) segments: Vec<DraftSegment>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) lost: Vec<LostFile>,
    /// Whether a segment has events of the merge queue, which came with format 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_queue_events: bool,
}

/// A file of a draft whose content the cluster had lost before it could be copied. Each update
/// asks for the content again, until its version expires.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LostFile {
    /// The week of the file's version.
    pub(crate) week: Week,
    pub(crate) file: FileEntry,
    /// The path and the version, for the operator.
    pub(crate) name: String,
}

/// Consecutive entries, stored like a file's content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DraftSegment {
    pub(crate) through: EventNumber,
    /// The hash of the event with that number.
    pub(crate) last_event: ContentId,
    pub(crate) entries: FileEntry,
}

impl DraftIndex {
    pub(crate) fn last_event(&self) -> EventNumber {
        self.segments.last().map_or(0, |segment| segment.through)
    }

    /// Drops the lost files that the store has after all, or that have expired. The run that copied
    /// such a file need not have written the furthest index, because a repair makes no event.
    pub(crate) async fn forget_found(&mut self, store: &BlobStore) -> Result<(), BackupError> {
        let check = |lost: LostFile| async move {
            let area = StoreArea { store, week: Some(lost.week) };
            let files = Files::from([(lost.file.content.into(), lost.file)]);
            // A copy from an area to itself only reads the file, with all its chunks.
            match copy(&files, ObjectSource::Store(area), area, &|| ()).await {
                Err(BackupError::Damaged(_)) => Ok(Some(lost)),
                outcome => outcome.map(|()| None),
            }
        };
        let live = self.lost.iter().filter(|lost| lost.week >= oldest_live_week(self.week));
        let outcomes = stream::iter(Vec::from_iter(live.cloned())).map(check);
        let lacking: Vec<_> = outcomes.buffered(SINGLE_FILES_AT_ONCE).try_collect().await?;
        self.lost = lacking.into_iter().flatten().collect();
        Ok(())
    }

    /// The files of these entries that the backup must hold, by the week of their version.
    pub(crate) fn held_files(&self, entries: &[DraftHistoryEntry]) -> BTreeMap<Week, Files> {
        let mut by_week = live_files(entries, self.week);
        for LostFile { week, file, .. } in &self.lost {
            by_week.get_mut(week).and_then(|files| files.remove(&file.content.into()));
        }
        by_week
    }
}

/// How far a cluster's drafts have come, as a quorum confirms it.
#[derive(Clone, Copy, Default)]
pub(crate) struct DraftsEnd {
    pub(crate) last_event: EventNumber,
    pub(crate) week: Week,
}

impl DraftsEnd {
    pub(crate) async fn of_cluster(client: &Client) -> Result<Self, BackupError> {
        let end = client.draft_events(None).await?;
        Ok(DraftsEnd { last_event: end.next.saturating_sub(1), week: end.week.unwrap_or(0) })
    }
}

pub(crate) fn hash_of(bytes: &[u8]) -> ContentId {
    identify_content(bytes, Mode::File).expect("memory is readable").content
}

/// Reads a file whose name holds its checksum.
pub(crate) async fn read_checked<T: for<'a> minicbor::Decode<'a, ()>>(
    store: &trunkline_store::BlobStore,
    path: &str,
    checksum: ContentId,
) -> Result<T, BackupError> {
    let bytes = store.get_named(path).await?.unwrap_or_default();
    if hash_of(&bytes) != checksum {
        return Err(BackupError::Damaged(format!(
            "{path} is damaged: it does not match its checksum"
        )));
    }
    codec::decode(&bytes).map_err(|_| {
        BackupError::Damaged(format!("{path} holds an unknown kind of record; upgrade trunkline"))
    })
}

/// A renewal has the hash of a save, as in the indexes and lists that backups already hold.
pub(crate) fn event_hash(event: &DraftEvent) -> ContentId {
    let mut event = event.clone();
    if let DraftEventKind::Renewed { .. } = event.kind {
        event.kind = DraftEventKind::Saved;
    }
    hash_of(&codec::encode(&event))
}

/// Reads the next entries after the event `after`, at most up to `end`.
///
/// The batch ends early, and may be empty, at an event that needs a land for which `holds` is false.
/// That event
/// and all later ones came after that land, so the lands and the events still show one moment.
pub(crate) async fn next_batch(
    client: &Client,
    after: EventNumber,
    end: DraftsEnd,
    holds: &(dyn Fn(Seq) -> bool + Sync),
) -> Result<Vec<DraftHistoryEntry>, BackupError> {
    let complete = |event: DraftEvent| async move {
        use DraftEventKind::{Rebased, Renewed, Saved};
        if !matches!(event.kind, Saved | Rebased | Renewed { .. }) {
            return Ok(DraftHistoryEntry {
                event,
                version: None,
                changes: Vec::new(),
                is_void: None,
            });
        }
        let (mut version, changes) = futures::try_join!(
            client.draft_version(event.version),
            client.draft_changes(event.version)
        )?;
        // A restored cluster would not find contents under the week of a renewal after `end`.
        version.week = version.week.min(end.week);
        Ok(DraftHistoryEntry { event, version: Some(version), changes, is_void: None })
    };
    let events = match end.last_event.saturating_sub(after) {
        0 => stream::empty().boxed(),
        count => client.draft_feed(Some(after + 1)).take(count as usize).boxed(),
    };
    let mut entries = events.map_ok(complete).try_buffered(VERSIONS_AT_ONCE);
    let (mut batch, mut weight) = (Vec::new(), 0);
    while weight < BATCH_WEIGHT
        && let Some(entry) = entries.try_next().await?.filter(|entry| holds(newest_land_of(entry)))
    {
        weight += (1 + entry.changes.len()).max(codec::encoded_len(&entry) / 200);
        batch.push(entry);
    }
    Ok(batch)
}

fn newest_land_of(entry: &DraftHistoryEntry) -> Seq {
    match &entry.event.kind {
        DraftEventKind::Landed { seq, .. } => *seq,
        DraftEventKind::Candidate(candidate) => candidate.base,
        _ => entry.version.as_ref().map_or(Seq::ZERO, |version| version.base),
    }
}

/// The version or the candidate that an entry has made, with the week of its contents, and its changes.
pub(crate) fn staged_changes(entry: &DraftHistoryEntry) -> Option<(Layer, Week, Vec<&Change>)> {
    if let DraftEventKind::Candidate(candidate) = &entry.event.kind {
        return Some((
            Layer::Candidate(candidate.number),
            candidate.week,
            candidate.merged.iter().collect(),
        ));
    }
    let changes = entry.changes.iter().map(|edit| &edit.change);
    entry
        .version
        .as_ref()
        .map(|version| (Layer::Draft(version.number), version.week, changes.collect()))
}

/// The files of the versions and candidates that have not expired in the week `now`, by their weeks.
pub(crate) fn live_files(entries: &[DraftHistoryEntry], now: Week) -> BTreeMap<Week, Files> {
    let mut by_week = BTreeMap::<Week, Files>::new();
    for (_, week, changes) in entries.iter().filter_map(staged_changes) {
        if week >= oldest_live_week(now) {
            let files = changes.iter().filter_map(|change| change.file);
            by_week.entry(week).or_default().extend(files.map(|file| (file.content.into(), file)));
        }
    }
    by_week
}
