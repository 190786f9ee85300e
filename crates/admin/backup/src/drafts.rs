//! The drafts in a backup: every event for good, and the contents of versions until those expire.
//!
//! The contents are in the backup's own staging area, under the week of their version. So the backup
//! forgets an expired draft's contents as the cluster does.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{
    ContentId, DraftEvent, DraftEventKind, EventNumber, FileEntry, Mode, codec, identify_content,
};
use trunkline_protocol::Draft;
use trunkline_state::{DraftHistoryEntry, DraftStanding, Week};

use crate::lost_files::LostFile;
use crate::segments::read_file;
use crate::{Backup, BackupError};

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
    /// The stored form of the drafts' part of [`Index::lost`](crate::index::Index::lost). Empty in memory.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) lost: Vec<LostFile>,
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
#[derive(Clone, Copy, Default, PartialEq)]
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

/// Reads a file whose name holds its checksum, if it exists.
pub(crate) async fn read_checked<T: for<'a> minicbor::Decode<'a, ()>>(
    store: &trunkline_store::BlobStore,
    path: &str,
    checksum: ContentId,
) -> Result<Option<T>, BackupError> {
    let Some(bytes) = store.get_named(path).await? else { return Ok(None) };
    if hash_of(&bytes) != checksum {
        return Err(BackupError::Damaged(format!(
            "{path} is damaged: it does not match its checksum"
        )));
    }
    codec::decode(&bytes).map(Some).map_err(|_| {
        BackupError::Damaged(format!("{path} holds an unknown kind of record; upgrade trunkline"))
    })
}

/// A renewal has the hash of a save, as in the indexes and lists that backups already hold.
pub(crate) fn event_hash(event: &DraftEvent) -> ContentId {
    hash_of(&codec::encode(&with_renewal_as_save(event)))
}

fn with_renewal_as_save(event: &DraftEvent) -> DraftEvent {
    let mut event = event.clone();
    if let DraftEventKind::Renewed { .. } = event.kind {
        event.kind = DraftEventKind::Saved;
    }
    event
}

/// Tells an event from all others, without the fields that a backup by an older program may lack.
pub(crate) fn event_identity(event: &DraftEvent) -> ContentId {
    let DraftEvent { number, draft, version, actor, time, kind, .. } = event;
    let (vote, result) = match kind {
        DraftEventKind::Voted { vote } => (Some(*vote), None),
        DraftEventKind::Checked(result) => (None, Some((&result.name, result.at, result.passed))),
        _ => (None, None),
    };
    hash_of(&codec::encode(&(number, draft, version, &actor.name, time, vote, result)))
}

/// Whether a backup's event is the cluster's, apart from the fields that its program did not know.
pub(crate) fn is_copy_of(stored: &DraftEvent, current: &DraftEvent) -> bool {
    let [stored, mut current] = [stored, current].map(with_renewal_as_save);
    current.is_by_administrator = stored.is_by_administrator.and(current.is_by_administrator);
    if stored.credential.is_none() || current.credential.is_none() {
        current.credential.clone_from(&stored.credential);
    }
    match (&stored.kind, &mut current.kind) {
        (DraftEventKind::Checked(old), DraftEventKind::Checked(new)) if old.guard.is_none() => {
            new.guard = None
        }
        (
            DraftEventKind::SubmitCancelled { cause: None, .. },
            DraftEventKind::SubmitCancelled { cause, .. },
        ) => *cause = None,
        _ => {}
    }
    stored == current
}

/// The cluster's events after the number `after`, up to the number `end`.
fn events_between(
    client: &Client,
    after: EventNumber,
    end: EventNumber,
) -> stream::BoxStream<'_, trunkline_protocol::Result<DraftEvent>> {
    match end.saturating_sub(after) {
        0 => stream::empty().boxed(),
        count => client.draft_feed(Some(after + 1)).take(count as usize).boxed(),
    }
}

/// Reads the next entries after the event `after`, at most up to `end`.
pub(crate) async fn next_batch(
    client: &Client,
    after: EventNumber,
    end: DraftsEnd,
) -> Result<Vec<DraftHistoryEntry>, BackupError> {
    let complete = |event: DraftEvent| async move {
        let (version, changes, is_void, standing) = Default::default();
        let mut entry = DraftHistoryEntry { event, version, changes, is_void, standing };
        match entry.event.kind {
            DraftEventKind::Saved | DraftEventKind::Rebased | DraftEventKind::Renewed { .. } => {
                let (mut version, changes) = futures::try_join!(
                    client.draft_version(entry.event.version),
                    client.draft_changes(entry.event.version)
                )?;
                // A restored cluster would not find contents under the week of a renewal after `end`.
                version.week = version.week.min(end.week);
                (entry.version, entry.changes) = (Some(version), changes);
            }
            DraftEventKind::Landed { .. } => {
                // A landed draft never changes again.
                let Draft { reviews, checks, ejected, .. } =
                    client.draft(entry.event.draft.clone()).await?;
                entry.standing = Some(DraftStanding { reviews, checks, ejection: ejected });
            }
            _ => {}
        }
        Ok(entry)
    };
    let events = events_between(client, after, end.last_event);
    let mut entries = events.map_ok(complete).try_buffered(VERSIONS_AT_ONCE);
    let (mut batch, mut weight) = (Vec::new(), 0);
    while weight < BATCH_WEIGHT
        && let Some(entry) = entries.try_next().await?
    {
        weight += (1 + entry.changes.len()).max(codec::encoded_len(&entry) / 200);
        batch.push(entry);
    }
    Ok(batch)
}

impl Backup {
    /// Reads a segment's entries, and checks that they lead from the event `after` to the end that
    /// the index records.
    pub(crate) async fn read_draft_segment(
        &self,
        after: EventNumber,
        segment: &DraftSegment,
    ) -> Result<Vec<DraftHistoryEntry>, BackupError> {
        let damaged = |why: String| {
            let first = after.saturating_add(1);
            BackupError::Damaged(format!(
                "events {first} to {} of the drafts: {why}",
                segment.through
            ))
        };
        let bytes = match read_file(&self.store, segment.entries).await {
            Err(BackupError::Damaged(why)) => return Err(damaged(why)),
            other => other?,
        };
        let entries: Vec<DraftHistoryEntry> =
            codec::decode(&bytes).map_err(|cause| damaged(cause.to_string()))?;
        let numbers = entries.iter().map(|entry| entry.event.number);
        let is_whole = numbers.eq(after.saturating_add(1)..=segment.through)
            && entries.last().is_some_and(|last| event_hash(&last.event) == segment.last_event);
        is_whole.then_some(entries).ok_or_else(|| damaged("the index differs".into()))
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::{
        Actor, ChangeId, CheckResult, Guard, Revision, Timestamp, VersionNumber,
    };

    use super::*;

    #[test]
    fn an_event_is_recognised_without_the_fields_that_an_older_program_has_dropped() {
        let event = |passed, guard: Option<Guard>| {
            let (version, is_by_administrator) = (VersionNumber(1), guard.as_ref().map(|_| true));
            let result = CheckResult {
                name: "test".into(),
                at: Revision::Draft(version),
                passed,
                link: None,
                guard,
            };
            let (draft, actor) =
                (ChangeId::new("fix").unwrap(), Actor { name: "ci".into(), acts_for: None });
            DraftEvent {
                number: 3,
                draft,
                version,
                actor,
                time: Timestamp(7),
                kind: DraftEventKind::Checked(result),
                is_by_administrator,
                credential: None,
            }
        };
        let current = event(true, Some(Guard::from_iter([])));
        for (stored, is_same) in [(event(true, None), true), (event(false, None), false)] {
            assert_eq!(is_copy_of(&stored, &current), is_same);
            assert_eq!(event_identity(&stored) == event_identity(&current), is_same);
        }
    }
}
