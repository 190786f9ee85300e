//! The index of a backup, which names its segments, and the two files that hold it.
//!
//! A write to a bucket can arrive long after it was given up, and two backups can run at once. So
//! no index is ever overwritten. Each is stored as `index/POSITION-CHECKSUM`, the furthest
//! one counts, and an index is deleted only after a further one is durable.
//!
//! `backup.json` holds a second copy, which counts if the first is damaged. The earliest backups have
//! only that file.

use std::collections::BTreeSet;
use std::fmt;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use trunkline_model::{ContentId, EventNumber, Seq, TrunkId};
use trunkline_state::Week;
use trunkline_store::BlobStore;

use crate::admin_part::AdminPart;
use crate::chain::ChainEnd;
use crate::drafts::{DraftIndex, hash_of};
use crate::lost_files::{LostFile, LostFiles};
use crate::releases::ReleaseSegment;
use crate::segments::Segment;
use crate::{Backup, BackupError};

/// The newest format that this program writes. It also reads every earlier one. Format 2 numbered the fields
/// of changesets, 3 added drafts, 4 added renewals of versions and voided votes, and 5 added branches and tags.
/// In format 6, the index names every part of the backup, and the landed files that it lacks.
/// Format 7 belongs to one trunk, and lists no voided votes.
///
/// Unknown fields in the index and in changesets are skipped, so only a change that older programs
/// must not ignore needs a new number.
pub(crate) const FORMAT: u32 = 7;
/// From this format on, the index names the audit stream and the hooks.
const ADMIN_PART_FORMAT: u32 = 6;

/// The checksum is the first field of the JSON text, and covers all the bytes after that field.
const CHECKSUM_OPENING: &str = r#"{"checksum":""#;
/// Each attempt but the last finds that a running backup has just deleted the listed index.
const LOAD_ATTEMPTS_MAX: usize = 8;

/// An index is saved only after everything that it names is durable, so an interrupted run leaves
/// the backup as it was.
pub(crate) struct Index {
    format: u32,
    /// Rises with each run from format 6 on.
    generation: u64,
    /// Tells this backup from an earlier one in the same place. The earliest backups lack it.
    pub(crate) created_at_us: Option<u64>,
    pub(crate) segments: Vec<Segment>,
    pub(crate) drafts: DraftIndex,
    pub(crate) releases: Vec<ReleaseSegment>,
    pub(crate) lost: LostFiles,
    pub(crate) admin: AdminPart,
    pub(crate) voided_lists: BTreeSet<String>,
    /// The trunk to which the backup belongs, once a run has recorded one.
    pub(crate) trunk: Option<TrunkId>,
    /// How often the backup has gone from one trunk to another.
    pub(crate) take_overs: u64,
    /// How many events the trunk's audit stream had at the last run, if that is known.
    audit_end: Option<u64>,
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
    #[serde(default)]
    generation: u64,
    /// The landed files that the backup lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lost: Vec<LostFile>,
    #[serde(default)]
    admin: AdminPart,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    voided_lists: BTreeSet<String>,
    trunk: Option<TrunkId>,
    #[serde(default)]
    take_overs: u64,
    audit_end: Option<u64>,
    /// Formats 5 and 6 may have the trunk of the last run here.
    #[serde(skip_serializing)]
    last_revocation: Option<(TrunkId, u64)>,
    #[serde(skip_serializing)]
    names: Option<EarlierAuditEnd>,
}

/// The form in which formats 5 and 6 may have [`Index::audit_end`].
#[derive(Deserialize)]
struct EarlierAuditEnd {
    explained_by: Option<u64>,
}

/// How far an index has come. No number of a feed falls while the log grows, so the later of two
/// moments has the greater position.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    /// Comes first, so that no late run of the former trunk undoes a take-over.
    take_overs: u64,
    land: Seq,
    event: EventNumber,
    release_event: u64,
    week: Week,
    /// Lets the later run count if only an audit event, a repair or a hook's progress lies between two.
    generation: u64,
    /// Comes last, because a run with a `read` token cannot raise it.
    audit_event: u64,
}

/// The name of a file in the folder `index`. It leaves out the zeros with which a position ends after the week.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct IndexName {
    position: Position,
    checksum: ContentId,
}

impl IndexName {
    fn parse(name: &str) -> Option<Self> {
        let (numbers, checksum) = name.rsplit_once('-')?;
        let mut numbers: Vec<u64> =
            numbers.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        if (3..7).contains(&numbers.len()) {
            numbers.resize(7, 0);
        }
        let [land, event, week, release_event, audit_event, generation, take_overs] = numbers[..]
        else {
            return None;
        };
        let position = Position {
            land: Seq(land),
            event,
            week,
            release_event,
            audit_event,
            generation,
            take_overs,
        };
        Some(IndexName { position, checksum: checksum.parse().ok()? })
    }

    async fn list(store: &BlobStore) -> Result<Vec<Self>, BackupError> {
        let names = store.list_named(Backup::INDEX_FOLDER).await?;
        Ok(names.iter().filter_map(|name| IndexName::parse(name)).collect())
    }
}

impl fmt::Display for IndexName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Position { land, event, week, release_event, audit_event, generation, take_overs } =
            self.position;
        let rest = format!("-{release_event}-{audit_event}-{generation}-{take_overs}");
        let rest = rest.trim_end_matches("-0");
        write!(f, "{}/{land}-{event}-{week}{rest}-{}", Backup::INDEX_FOLDER, self.checksum)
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
        let IndexFields {
            format,
            segments,
            drafts,
            releases,
            created_at_us,
            generation,
            mut lost,
            mut admin,
            voided_lists,
            trunk,
            take_overs,
            audit_end,
            last_revocation,
            names,
        } = IndexFields::deserialize(value).map_err(malformed)?;
        if format > 2 && drafts.is_none() {
            return Err(damaged(name, "it lacks the list of drafts"));
        }
        let mut drafts = drafts.unwrap_or_default();
        lost.append(&mut drafts.lost);
        let lost = LostFiles(lost);
        let trunk = trunk.or(last_revocation.map(|(trunk, _)| trunk));
        admin.trunk = admin.trunk.or(trunk);
        let index = Index {
            format,
            generation,
            created_at_us,
            segments,
            drafts,
            releases,
            lost,
            admin,
            voided_lists,
            trunk,
            take_overs,
            audit_end: audit_end.or(names.and_then(|names| names.explained_by)),
        };
        Ok(IndexCopy { index, checksum })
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
            format: FORMAT,
            generation: 0,
            lost: LostFiles::default(),
            admin: AdminPart::default(),
            voided_lists: BTreeSet::new(),
            trunk: None,
            take_overs: 0,
            audit_end: None,
        }
    }

    pub(crate) fn tip(&self) -> ChainEnd {
        self.segments.last().map_or(ChainEnd::ROOT, |segment| segment.through)
    }

    pub(crate) fn release_event_count(&self) -> u64 {
        self.releases.last().map_or(0, |segment| segment.through)
    }

    /// Whether the backup holds every event that its trunk's audit stream had at the last run.
    pub(crate) fn has_whole_audit_stream(&self) -> bool {
        self.admin.trunk == self.trunk
            && self.audit_end.is_some_and(|end| end <= self.admin.last_audit_event())
    }

    fn position(&self) -> Position {
        // An index without drafts is stored without its week.
        let week = if self.drafts.segments.is_empty() { 0 } else { self.drafts.week };
        Position {
            take_overs: self.take_overs,
            land: self.tip().seq,
            event: self.drafts.last_event(),
            week,
            release_event: self.release_event_count(),
            audit_event: if self.format < ADMIN_PART_FORMAT {
                0
            } else {
                self.admin.last_audit_event()
            },
            generation: self.generation,
        }
    }

    /// Reads the furthest index. If only one of its two copies is sound, it also says what is wrong
    /// with the other.
    pub(crate) async fn load(store: &BlobStore) -> Result<(Index, Option<String>), BackupError> {
        let (mut index, mut damage) = Self::load_either_copy(store).await?;
        if index.format < ADMIN_PART_FORMAT {
            index.admin = AdminPart::from_listings(store).await?;
            index.admin.trunk = index.trunk;
        }
        // A run with a `read` token may have overtaken an administrator's run without knowing of it.
        let (held, take_overs) = (index.admin.last_audit_event(), index.take_overs);
        let is_newer = |IndexName { position, .. }: &IndexName| {
            position.audit_event > held && position.take_overs == take_overs
        };
        match read_best(store, |name| is_newer(name).then_some(name.position.audit_event)).await? {
            Some((_, Ok(other))) => index.admin = other.admin,
            Some((_, Err(BackupError::Damaged(why)))) => damage = Some(why),
            Some((_, Err(error))) => return Err(error),
            None => {}
        }
        Ok((index, damage))
    }

    async fn load_either_copy(store: &BlobStore) -> Result<(Index, Option<String>), BackupError> {
        let furthest = read_best(store, |name| Some(*name)).await?;
        let second = store.get_named(Backup::INDEX).await?;
        let second = second.map(|text| IndexCopy::parse(Backup::INDEX, &text)).transpose();
        let Some((name, first)) = furthest else {
            let IndexCopy { index, checksum } = second?.ok_or(BackupError::NoBackup)?;
            // A first run saves an empty index, and may have been interrupted between its two writes.
            let had_two = checksum.is_some() && index.position() > Index::empty().position();
            return Ok((index, had_two.then(|| format!("{}/* is missing", Backup::INDEX_FOLDER))));
        };
        match (first, second) {
            (Ok(_), Err(newer @ BackupError::Format(_))) => Err(newer),
            // A run that was interrupted between its two writes leaves the second copy further. Before
            // format 6, two runs can end at one position, and only the second copy tells which was later.
            (Ok(_), Ok(Some(second)))
                if second.index.position() > name.position
                    || second.name().is_some_and(|it| it.position == name.position) =>
            {
                Ok((second.index, None))
            }
            (Ok(first), Ok(None)) => Ok((first, Some(format!("{} is missing", Backup::INDEX)))),
            (Ok(first), second) => Ok((first, second.err().map(|error| error.to_string()))),
            (Err(BackupError::Damaged(why)), Ok(Some(second)))
                if second.name().is_some_and(|other| other.position >= name.position) =>
            {
                Ok((second.index, Some(why)))
            }
            (Err(error), _) => Err(error),
        }
    }

    /// Notes the end of a run, which has seen this many audit events in the cluster.
    pub(crate) fn finish_run(&mut self, audit_end: u64) {
        (self.format, self.audit_end) = (FORMAT, Some(audit_end));
        // Two runs that overlap start from one generation. The one that has seen the longer audit stream
        // must end with the higher one, whether or not its token may read that stream.
        self.generation = self.generation.saturating_add(audit_end).saturating_add(1);
    }

    /// Stores both copies durably, and deletes the indexes that are not as far.
    pub(crate) async fn save(&self, store: &BlobStore) -> Result<(), BackupError> {
        let (lost_of_drafts, lost): (_, Vec<_>) =
            self.lost.0.iter().cloned().partition(|it| it.week.is_some());
        // A week without drafts would be compared with that of another cluster, and mean nothing.
        let (week, segments) = (self.position().week, self.drafts.segments.clone());
        let fields = IndexFields {
            format: self.format,
            segments: self.segments.clone(),
            drafts: Some(DraftIndex { week, segments, lost: lost_of_drafts }),
            releases: self.releases.clone(),
            created_at_us: self.created_at_us,
            generation: self.generation,
            lost,
            admin: self.admin.clone(),
            voided_lists: self.voided_lists.clone(),
            trunk: self.trunk,
            take_overs: self.take_overs,
            audit_end: self.audit_end,
            last_revocation: None,
            names: None,
        };
        let fields = serde_json::to_string(&fields).expect("the index serialises into memory");
        let covered = fields.strip_prefix('{').expect("a struct is a JSON object");
        let name = IndexName { position: self.position(), checksum: hash_of(covered.as_bytes()) };
        let text = format!("{CHECKSUM_OPENING}{}\",{covered}", name.checksum);
        // This copy comes first, because it marks a new folder as a backup.
        store.put_named(Backup::INDEX, text.clone().into()).await?;
        store.put_named(&name.to_string(), text.into()).await?;
        let is_outdone = |other: &IndexName| {
            other.position.take_overs < name.position.take_overs
                || *other < name && other.position.audit_event <= name.position.audit_event
        };
        for other in IndexName::list(store).await?.into_iter().filter(is_outdone) {
            // A bucket may forbid deletions. An index that stays only takes space.
            if store.delete_named(&other.to_string()).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}

/// The name of the highest rank in the folder `index`, with its index or the reason why that cannot be
/// used. A name without a rank is passed over.
async fn read_best<R: Ord>(
    store: &BlobStore,
    rank: impl Fn(&IndexName) -> Option<R>,
) -> Result<Option<(IndexName, Result<Index, BackupError>)>, BackupError> {
    for _ in 0..LOAD_ATTEMPTS_MAX {
        let names = IndexName::list(store).await?.into_iter();
        let Some((_, name)) = names.filter_map(|name| Some((rank(&name)?, name))).max() else {
            return Ok(None);
        };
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
