//! The drafts in a backup: every event for good, and the contents of versions until those expire.
//!
//! The contents are in the backup's own staging area, under the week of their version. So the backup
//! forgets an expired draft's contents as the cluster does.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{
    ContentId, DraftEvent, DraftEventKind, EventNumber, FileEntry, Mode, Seq, codec,
    identify_content,
};
use trunkline_protocol::ErrorCode;
use trunkline_state::{DraftHistoryEntry, Week, oldest_live_week};

use crate::BackupError;
use crate::contents::Files;

/// A batch ends at this weight. Each event and each path weighs 1.
const BATCH_WEIGHT: usize = 20_000;
/// Each version takes two calls. A few at once hide the round trips, and bound the memory of long
/// file lists.
const VERSIONS_AT_ONCE: usize = 16;

/// The part of a backup's index that is about drafts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DraftIndex {
    /// The cluster's week when the backup was last updated.
    pub(crate) week: Week,
    pub(crate) segments: Vec<DraftSegment>,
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
}

/// How far a cluster's drafts have come, as a quorum confirms it.
#[derive(Clone, Copy, Default)]
pub(crate) struct DraftsEnd {
    pub(crate) last_event: EventNumber,
    pub(crate) week: Week,
}

impl DraftsEnd {
    /// A cluster that is too old for drafts has none.
    pub(crate) async fn of_cluster(client: &Client) -> Result<Self, BackupError> {
        match client.draft_events(None).await {
            Ok(end) => Ok(DraftsEnd {
                last_event: end.next.saturating_sub(1),
                week: end.week.unwrap_or(0),
            }),
            Err(error) if error.code == ErrorCode::Unsupported => Ok(DraftsEnd::default()),
            Err(error) => Err(error.into()),
        }
    }
}

pub(crate) fn hash_of(bytes: &[u8]) -> ContentId {
    identify_content(bytes, Mode::File).expect("memory is readable").content
}

pub(crate) fn event_hash(event: &DraftEvent) -> ContentId {
    hash_of(&codec::encode(event))
}

/// Reads the next entries after the event `after`, at most up to the event `end`.
///
/// The batch ends early, and may be empty, at an event that needs a land after `head`. That event
/// and all later ones came after that land, so the lands and the events still show one moment.
pub(crate) async fn next_batch(
    client: &Client,
    after: EventNumber,
    end: EventNumber,
    head: Seq,
) -> Result<Vec<DraftHistoryEntry>, BackupError> {
    let complete = |event: DraftEvent| async move {
        if !matches!(event.kind, DraftEventKind::Saved | DraftEventKind::Rebased) {
            return Ok(DraftHistoryEntry { event, version: None, changes: Vec::new() });
        }
        let (version, changes) = futures::try_join!(
            client.draft_version(event.version),
            client.draft_changes(event.version)
        )?;
        Ok(DraftHistoryEntry { event, version: Some(version), changes })
    };
    let events = match end.saturating_sub(after) {
        0 => stream::empty().boxed(),
        count => client.draft_feed(Some(after + 1)).take(count as usize).boxed(),
    };
    let mut entries = events.map_ok(complete).try_buffered(VERSIONS_AT_ONCE);
    let (mut batch, mut weight) = (Vec::new(), 0);
    while weight < BATCH_WEIGHT
        && let Some(entry) = entries.try_next().await?.filter(|entry| newest_land_of(entry) <= head)
    {
        weight += (1 + entry.changes.len()).max(codec::encoded_len(&entry) / 200);
        batch.push(entry);
    }
    Ok(batch)
}

fn newest_land_of(entry: &DraftHistoryEntry) -> Seq {
    match entry.event.kind {
        DraftEventKind::Landed { seq, .. } => seq,
        _ => entry.version.as_ref().map_or(Seq::ZERO, |version| version.base),
    }
}

/// The files of the versions that have not expired in the week `now`, by the week of their version.
pub(crate) fn live_files(entries: &[DraftHistoryEntry], now: Week) -> BTreeMap<Week, Files> {
    let mut by_week = BTreeMap::<Week, Files>::new();
    for DraftHistoryEntry { version, changes, .. } in entries {
        let Some(version) = version.as_ref().filter(|it| it.week >= oldest_live_week(now)) else {
            continue;
        };
        let files = changes.iter().filter_map(|it| it.change.file);
        by_week
            .entry(version.week)
            .or_default()
            .extend(files.map(|file| (file.content.into(), file)));
    }
    by_week
}
