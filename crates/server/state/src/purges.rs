//! Tombstones, and which nodes have erased their objects.
//!
//! Two checks keep a purge from taking an object that another file needs, although the state cannot
//! see which chunks a file has:
//!
//! - A purge names the position up to which its maker has searched the history. It is refused if a
//!   later file has one of its objects as its content, or has any chunks.
//! - A land or a save names the number of tombstones against which its proposer has checked every
//!   content and chunk. It is refused if there are more by now.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{ObjectId, Timestamp, Tombstone, Tombstones};
use trunkline_protocol::{AuditEntry, AuditKind, NewPurge, WrittenFile};

use crate::tables::{decode, read};
use crate::transaction::Transaction;
use crate::{
    Command, KeyRange, Outcome, Refusal, Reply, StateInfo, Table, Tables, TokenId, audit, backlog,
    returned_chunks, staged_contents, tokens, uploads, written_files,
};

/// From this level on, the state may hold tombstones.
pub const PURGE_FEATURE_LEVEL: u32 = 5;

/// Every land waits while a purge is applied, so a purge that lags further than this is refused.
const UNCHECKED_ROWS_MAX: u64 = 20_000;

const TOMBSTONE_PREFIX: &[u8] = b"purged/n";
const OBJECT_PREFIX: &[u8] = b"purged/o";
const REPORT_PREFIX: &[u8] = b"erased/";

/// All that there is to erase, or all that a node has erased.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct PurgeTotals {
    /// How many tombstones, counted in the order of the log.
    #[n(0)]
    pub tombstones: u64,
    /// How many entries have brought a purged object into the log after its tombstone.
    #[n(1)]
    pub late_entries: u64,
}

/// What a node has confirmed.
#[derive(Debug, Clone, Encode, Decode)]
pub struct ErasureReport {
    /// The node's token.
    #[n(0)]
    pub token: TokenId,
    /// What the node has erased.
    #[n(1)]
    pub erased: PurgeTotals,
}

impl StateInfo {
    /// How many tombstones there are, once there is one.
    pub fn tombstone_count(&self) -> Option<u64> {
        self.purges.map(|totals| totals.tombstones)
    }
}

/// Every tombstone, in the order of the log.
pub fn tombstones(tables: &dyn Tables) -> io::Result<Vec<Tombstone>> {
    let rows = tables.scan(Table::Metadata, &KeyRange::prefix(TOMBSTONE_PREFIX));
    rows.map(|row| decode(&row?.1)).collect()
}

/// What each node has erased, by the name on its token. A node whose token is revoked has been retired.
pub fn erasure_reports(tables: &dyn Tables) -> io::Result<BTreeMap<String, PurgeTotals>> {
    let mut reports = BTreeMap::new();
    for row in tables.scan(Table::Metadata, &KeyRange::prefix(REPORT_PREFIX)) {
        let ErasureReport { token, erased } = decode(&row?.1)?;
        if !tokens::is_revoked(tables, &token)? {
            reports.insert(token.name, erased);
        }
    }
    Ok(reports)
}

pub(crate) fn record_report(
    state: &mut Transaction<'_>,
    mut report: ErasureReport,
) -> io::Result<()> {
    let key = [REPORT_PREFIX, blake3::hash(report.token.name.as_bytes()).as_bytes()].concat();
    if let Some(earlier) = read::<ErasureReport>(state, Table::Metadata, &key)? {
        report.erased = report.erased.max(earlier.erased);
        report.token.serial = report.token.serial.max(earlier.token.serial);
    }
    state.put(Table::Metadata, &key, &report);
    Ok(())
}

fn object_key(id: ObjectId) -> Vec<u8> {
    [OBJECT_PREFIX, &id.0].concat()
}

fn is_purged(tables: &dyn Tables, id: ObjectId) -> io::Result<bool> {
    Ok(tables.get(Table::Metadata, &object_key(id))?.is_some())
}

pub(crate) fn purge(
    state: &mut Transaction<'_>,
    token: &TokenId,
    time: Timestamp,
    NewPurge { tombstone, reason, checked, earlier_count }: NewPurge,
) -> io::Result<Reply> {
    if tokens::is_revoked(state, token)? {
        return Ok(Err(Refusal::TokenRevoked));
    } else if is_purged(state, tombstone.content.into())? {
        return Ok(Ok(Outcome::Done));
    }
    let objects = BTreeSet::from_iter(tombstone.objects());
    let may_need = |WrittenFile { file, .. }: &WrittenFile| {
        file.is_chunked() || objects.contains(&file.content.into())
    };
    let later = written_files(state, &state.info, checked, UNCHECKED_ROWS_MAX, may_need)?;
    if !later.is_complete
        || !later.files.is_empty()
        || later.next.branch != checked.branch
        || earlier_count != state.info.tombstone_count().unwrap_or(0)
    {
        return Ok(Err(Refusal::PurgeOutdated));
    }
    let (content, path) = (tombstone.purged_content().to_string(), tombstone.path.to_string());
    let kind = AuditKind::Purged { content, path, reason };
    audit::append(state, AuditEntry { time, by: token.actor_name(), kind });
    add(state, &tombstone).map(|()| Ok(Outcome::Done))
}

/// Adds a tombstone or a waiver without any check, unless the state has it.
pub(crate) fn add(state: &mut Transaction<'_>, tombstone: &Tombstone) -> io::Result<()> {
    let earlier = tombstones(state)?;
    if earlier.iter().any(|known| known.content == tombstone.content) {
        return Ok(());
    }
    let all = Tombstones::from_iter(earlier.into_iter().chain([tombstone.clone()]));
    let totals = state.info.purges.get_or_insert_default();
    totals.tombstones += 1;
    let key = [TOMBSTONE_PREFIX, &totals.tombstones.to_be_bytes()].concat();
    state.put(Table::Metadata, &key, tombstone);
    state.info.revocations_version += 1;
    for id in tombstone.objects() {
        if !all.covers(id) && is_purged(state, id)? {
            returned_chunks::strike(state, id);
        }
        state.set(Table::Metadata, &object_key(id), all.covers(id).then(Bytes::new));
        if all.covers(id) {
            drop_object(state, id);
        }
    }
    Ok(())
}

/// Batches and uploads go on listing the object. Their readers skip an object that is gone.
pub(crate) fn drop_object(state: &mut Transaction<'_>, id: ObjectId) {
    state.set(Table::Contents, &backlog::content_key(id), None);
    uploads::forget(state, id);
    staged_contents::forget(state, id);
}

/// The purged objects that a command carries, because it was on its way when they were purged. Each
/// replica must then erase its log again, whether or not the command is refused.
pub(crate) fn note_late_objects(
    state: &mut Transaction<'_>,
    command: &Command,
) -> io::Result<Vec<ObjectId>> {
    let Some(count) = state.info.tombstone_count() else { return Ok(Vec::new()) };
    let carried: Vec<ObjectId> = match command {
        Command::Land { land, .. } if land.tombstone_count == Some(count) => Vec::new(),
        Command::Land { objects, .. } | Command::FinishLand { objects, .. } => {
            objects.iter().map(|object| object.id).collect()
        }
        Command::Upload(objects)
        | Command::NamedUpload(objects)
        | Command::StagedUpload(objects) => objects.iter().map(|object| object.id).collect(),
        _ => Vec::new(),
    };
    let mut late = Vec::new();
    for id in carried {
        late.extend(is_purged(state, id)?.then_some(id));
    }
    state.info.purges.get_or_insert_default().late_entries += u64::from(!late.is_empty());
    Ok(late)
}
