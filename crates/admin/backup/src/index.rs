//! The index of a backup, which names its segments, and the two files that hold it.
//!
//! A write to a bucket can arrive long after it was given up, and two backups can run at once. So
//! no index is ever overwritten. Each is stored as `index/LAND-EVENT-WEEK-CHECKSUM`, the furthest
//! one counts, and an index is deleted only after a further one is durable.
//!
//! `backup.json` holds a second copy, which counts if the first is damaged. The earliest backups have
//! only that file.

use std::fmt;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use trunkline_model::{ContentId, EventNumber, Seq};
use trunkline_state::Week;
use trunkline_store::BlobStore;

use crate::chain::ChainEnd;
use crate::drafts::{DraftIndex, hash_of};
use crate::releases::ReleaseSegment;
use crate::segments::Segment;
use crate::{Backup, BackupError};

/// The newest format that this program writes. It also reads every earlier one. Format 2 numbered the fields
/// of changesets, 3 added drafts, 4 added renewals of versions and voided votes, and 5 added branches and tags.
///
/// Unknown fields in the index and in changesets are skipped, so only a change that older programs
/// must not ignore needs a new number.
pub(crate) const FORMAT: u32 = 5;
/// A backup keeps this format until it has a branch or a tag, so that 0.1.0 can restore it.
pub(crate) const FORMAT_WITHOUT_RELEASES: u32 = 4;

/// The checksum is the first field of the JSON text, and covers all the bytes after that field.
const CHECKSUM_OPENING: &str = r#"{"checksum":""#;
/// Each attempt but the last finds that a running backup has just deleted the listed index.
const LOAD_ATTEMPTS_MAX: usize = 8;

/// A running backup saves its index whenever that has grown by one part in this many.
const GROWTH_PARTS: usize = 32;

/// Whether a running backup should save an index of `segments`, if the stored one has `saved`.
///
/// Each save writes the whole index. Saving in ever longer steps keeps the sum of those writes in
/// proportion to the history, and an interrupted run still repeats only a small part of its work.
pub(crate) fn is_save_due(saved: usize, segments: usize) -> bool {
    segments >= saved + saved.div_ceil(GROWTH_PARTS)
}

/// An index is saved only after everything that it names is durable, so an interrupted run leaves
/// a complete backup of an earlier number.
pub(crate) struct Index {
    /// Tells this backup from an earlier one in the same place. Release 0.1.0 leaves it out.
    pub(crate) created_at_us: Option<u64>,
    pub(crate) segments: Vec<Segment>,
    pub(crate) drafts: DraftIndex,
    pub(crate) releases: Vec<ReleaseSegment>,
}

#[derive(Serialize, Deserialize)]
struct IndexFields {
    format: u32,
    segments: Vec<Segment>,
    /// Absent before format 3.
    #[serde(default)]
    drafts: Option<DraftIndex>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    releases: Vec<ReleaseSegment>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    created_at_us: Option<u64>,
}

/// How far an index has come. Lands count first, because an index that holds a land also holds
/// every event of drafts from before that land.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    land: Seq,
    event: EventNumber,
    week: Week,
    /// A name has this number after the week, unless it is 0.
    release_event: u64,
}

/// The name of a file in the folder `index`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct IndexName {
    position: Position,
    checksum: ContentId,
}

impl IndexName {
    fn parse(name: &str) -> Option<Self> {
        let (land, event, week, release_event, checksum) = match Vec::from_iter(name.split('-'))[..]
        {
            [land, event, week, checksum] => (land, event, week, 0, checksum),
            [land, event, week, release, checksum] => {
                (land, event, week, release.parse().ok()?, checksum)
            }
            _ => return None,
        };
        let (land, event, week) = (land.parse().ok()?, event.parse().ok()?, week.parse().ok()?);
        Some(IndexName {
            position: Position { land, event, week, release_event },
            checksum: checksum.parse().ok()?,
        })
    }

    async fn list(store: &BlobStore) -> Result<Vec<Self>, BackupError> {
        let names = store.list_named(Backup::INDEX_FOLDER).await?;
        Ok(names.iter().filter_map(|name| IndexName::parse(name)).collect())
    }
}

impl fmt::Display for IndexName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Position { land, event, week, release_event } = self.position;
        let release = if release_event == 0 { String::new() } else { format!("-{release_event}") };
        write!(f, "{}/{land}-{event}-{week}{release}-{}", Backup::INDEX_FOLDER, self.checksum)
    }
}

/// An index as it was read. One that an older program wrote has no checksum.
struct IndexCopy {
    index: Index,
    checksum: Option<ContentId>,
}

impl IndexCopy {
    fn parse(name: &str, text: &[u8]) -> Result<Self, BackupError> {
        let checksum = match text.strip_prefix(CHECKSUM_OPENING.as_bytes()) {
            Some(rest) => Some(verify_checksum(rest).ok_or_else(|| wrong_checksum(name))?),
            None => None,
        };
        let malformed = |cause| damaged(name, cause);
        let value: serde_json::Value = serde_json::from_slice(text).map_err(malformed)?;
        let format = u32::deserialize(&value["format"]).map_err(malformed)?;
        if !(1..=FORMAT).contains(&format) {
            return Err(BackupError::Format(format));
        }
        let IndexFields { segments, drafts, releases, created_at_us, .. } =
            IndexFields::deserialize(value).map_err(malformed)?;
        if format > 2 && drafts.is_none() {
            return Err(damaged(name, "it lacks the list of drafts"));
        }
        Ok(IndexCopy {
            index: Index { created_at_us, segments, drafts: drafts.unwrap_or_default(), releases },
            checksum,
        })
    }

    fn name(&self) -> Option<IndexName> {
        Some(IndexName { position: self.index.position(), checksum: self.checksum? })
    }
}

/// `text` starts with the checksum's digits. Gives the checksum if it matches.
fn verify_checksum(text: &[u8]) -> Option<ContentId> {
    let (checksum, covered) = str::from_utf8(text).ok()?.split_once("\",")?;
    checksum.parse().ok().filter(|checksum| *checksum == hash_of(covered.as_bytes()))
}

fn damaged(name: &str, why: impl fmt::Display) -> BackupError {
    BackupError::Damaged(format!("{name} is damaged: {why}"))
}

fn wrong_checksum(name: &str) -> BackupError {
    damaged(name, "it does not match its checksum")
}

impl Index {
    /// The index of a backup that begins now.
    pub(crate) fn empty() -> Self {
        Index {
            created_at_us: UNIX_EPOCH.elapsed().ok().map(|time| time.as_micros() as u64),
            segments: Vec::new(),
            drafts: DraftIndex::default(),
            releases: Vec::new(),
        }
    }

    pub(crate) fn tip(&self) -> ChainEnd {
        self.segments.last().map_or(ChainEnd::ROOT, |segment| segment.through)
    }

    pub(crate) fn release_event_count(&self) -> u64 {
        self.releases.last().map_or(0, |segment| segment.through)
    }

    /// The segments of lands and of drafts together.
    pub(crate) fn segment_count(&self) -> usize {
        self.segments.len() + self.drafts.segments.len()
    }

    fn position(&self) -> Position {
        // An index without drafts is stored without its week.
        let week = if self.drafts.segments.is_empty() { 0 } else { self.drafts.week };
        Position {
            land: self.tip().seq,
            event: self.drafts.last_event(),
            week,
            release_event: self.release_event_count(),
        }
    }

    /// Reads the furthest index. If only one of its two copies is sound, it also says what is wrong
    /// with the other.
    pub(crate) async fn load(store: &BlobStore) -> Result<(Index, Option<String>), BackupError> {
        let furthest = read_furthest(store).await?;
        let second = store.get_named(Backup::INDEX).await?;
        let second = second.map(|text| IndexCopy::parse(Backup::INDEX, &text)).transpose();
        let Some((name, first)) = furthest else {
            return Ok((second?.ok_or(BackupError::NoBackup)?.index, None));
        };
        match (first, second) {
            (Ok(_), Err(newer @ BackupError::Format(_))) => Err(newer),
            // A run that was interrupted between its two writes leaves the second copy further.
            (Ok(_), Ok(Some(second))) if second.index.position() > name.position => {
                Ok((second.index, None))
            }
            (Ok(first), second) => Ok((first, second.err().map(|error| error.to_string()))),
            (Err(BackupError::Damaged(why)), Ok(Some(second)))
                if second.name().is_some_and(|other| other.position >= name.position) =>
            {
                Ok((second.index, Some(why)))
            }
            (Err(error), _) => Err(error),
        }
    }

    /// Stores both copies durably, and deletes the indexes that are not as far.
    pub(crate) async fn save(&self, store: &BlobStore) -> Result<(), BackupError> {
        // A week without drafts would be compared with that of another cluster, and mean nothing.
        let drafts = DraftIndex { week: self.position().week, ..self.drafts.clone() };
        let segments = self.segments.clone();
        let fields = IndexFields {
            format: if self.releases.is_empty() && !drafts.has_queue_events {
                FORMAT_WITHOUT_RELEASES
            } else {
                FORMAT
            },
            segments,
            drafts: Some(drafts),
            releases: self.releases.clone(),
            created_at_us: self.created_at_us,
        };
        let fields = serde_json::to_string(&fields).expect("the index serialises into memory");
        let covered = fields.strip_prefix('{').expect("a struct is a JSON object");
        let name = IndexName { position: self.position(), checksum: hash_of(covered.as_bytes()) };
        let text = format!("{CHECKSUM_OPENING}{}\",{covered}", name.checksum);
        // This copy comes first, because it marks a new folder as a backup.
        store.put_named(Backup::INDEX, text.clone().into()).await?;
        store.put_named(&name.to_string(), text.into()).await?;
        for other in IndexName::list(store).await?.into_iter().filter(|other| *other < name) {
            // A bucket may forbid deletions. An index that stays only takes space.
            if store.delete_named(&other.to_string()).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}

/// The furthest name in the folder `index`, with its index or the reason why that cannot be used.
async fn read_furthest(
    store: &BlobStore,
) -> Result<Option<(IndexName, Result<Index, BackupError>)>, BackupError> {
    for _ in 0..LOAD_ATTEMPTS_MAX {
        let Some(name) = IndexName::list(store).await?.into_iter().max() else { return Ok(None) };
        let key = name.to_string();
        let Some(text) = store.get_named(&key).await? else { continue };
        let index = IndexCopy::parse(&key, &text).and_then(|copy| {
            (copy.name() == Some(name)).then_some(copy.index).ok_or_else(|| wrong_checksum(&key))
        });
        return Ok(Some((name, index)));
    }
    let reason = "it lists an index of the backup that it then does not have";
    Err(trunkline_store::Error::Unavailable(reason.into()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_saves_of_a_long_run_grow_with_the_history_and_leave_little_to_repeat() {
        let (mut saved, mut written) = (0, 0);
        for segments in 1..=75_000 {
            if is_save_due(saved, segments) {
                (saved, written) = (segments, written + segments);
            }
            assert!(written <= 33 * segments, "{written} entries were written for {segments}");
            assert!(segments - saved <= segments / 32, "only {saved} of {segments} are saved");
        }
    }
}
