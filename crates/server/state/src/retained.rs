//! Contents that the blob store has acknowledged, and that the replicas keep for a while longer.
//!
//! Some stores acknowledge a put before they sync it. So a stored content keeps its row until the
//! leader has read it back, minutes later, and *releases* it. Retained contents do not count towards
//! the backlog or the uploads, so they take no room from lands.

use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::ObjectId;

use crate::feature_levels::RETENTION_FEATURE_LEVEL;
use crate::returned_chunks::{ListNumber, without_struck};
use crate::tables::{damaged, read};
use crate::transaction::Transaction;
use crate::{RetainedNumber, StateInfo, Table, Tables, Week, backlog, staged_contents, uploads};

/// The objects of one backlog batch or one upload.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct RetainedBatch {
    /// An object that is gone was released with an earlier batch.
    #[n(0)]
    pub objects: Vec<ObjectId>,
    /// The packed size of the objects.
    #[n(1)]
    pub bytes: u64,
    /// Tells under which keys the contents lie.
    #[n(2)]
    pub(crate) is_upload: bool,
    /// The week of staging that holds the objects, unless they have permanent keys.
    #[n(3)]
    pub staged_in: Option<Week>,
}

fn batch_key(number: RetainedNumber) -> Vec<u8> {
    [&b"k"[..], &number.to_be_bytes()].concat()
}

/// A content's row has a marker for as long as it is retained.
fn marker_key(content_key: &[u8]) -> Vec<u8> {
    [b"m", content_key].concat()
}

impl RetainedBatch {
    /// Reads a batch. The result is `None` once it has been released.
    pub fn read(
        tables: &dyn Tables,
        info: &StateInfo,
        number: RetainedNumber,
    ) -> io::Result<Option<RetainedBatch>> {
        let batch = read::<RetainedBatch>(tables, Table::Pending, &batch_key(number))?;
        let Some(batch) = batch else { return Ok(None) };
        let objects = without_struck(tables, info, ListNumber::Retained(number), batch.objects)?;
        Ok(Some(RetainedBatch { objects, ..batch }))
    }

    /// The keys of those contents that are stored for good.
    fn content_keys(&self) -> impl Iterator<Item = Vec<u8>> {
        let key = if self.is_upload { uploads::content_key } else { backlog::content_key };
        self.objects.iter().copied().filter(|_| self.staged_in.is_none()).map(key)
    }
}

/// Whether the blob store has acknowledged this object, and the replicas still keep it.
pub fn is_retained(tables: &dyn Tables, id: ObjectId) -> io::Result<bool> {
    Ok(has_marker(tables, &backlog::content_key(id))?
        || has_marker(tables, &uploads::content_key(id))?)
}

pub(crate) fn has_marker(tables: &dyn Tables, content_key: &[u8]) -> io::Result<bool> {
    Ok(tables.get(Table::Pending, &marker_key(content_key))?.is_some())
}

pub(crate) fn drop_markers(state: &mut Transaction<'_>, id: ObjectId) {
    for key in [backlog::content_key(id), uploads::content_key(id)] {
        state.set(Table::Pending, &marker_key(&key), None);
    }
}

/// Takes over a batch that the blob store has acknowledged.
pub(crate) fn retain(state: &mut Transaction<'_>, batch: RetainedBatch) {
    if state.info.feature_level < RETENTION_FEATURE_LEVEL {
        return batch.content_keys().for_each(|key| state.set(Table::Contents, &key, None));
    }
    let totals = state.info.retained.get_or_insert_default();
    totals.last += 1;
    totals.bytes += batch.bytes;
    let key = batch_key(totals.last);
    state.put(Table::Pending, &key, &batch);
    for key in batch.content_keys() {
        state.set(Table::Pending, &marker_key(&key), Some(Bytes::new()));
    }
}

pub(crate) fn release(
    state: &mut Transaction<'_>,
    through: RetainedNumber,
    is_mirrored: bool,
) -> io::Result<()> {
    let Some(mut totals) = state.info.retained else { return Ok(()) };
    for number in totals.released_through + 1..=through.min(totals.last) {
        let batch = RetainedBatch::read(state, &state.info, number)?;
        let batch = batch.ok_or_else(|| damaged(format!("retained batch {number} is lost")))?;
        for key in batch.content_keys() {
            state.set(Table::Contents, &key, None);
            state.set(Table::Pending, &marker_key(&key), None);
        }
        if let Some(week) = batch.staged_in {
            staged_contents::release(state, &batch.objects, week)?;
        }
        state.set(Table::Pending, &batch_key(number), None);
        totals.mirrored_after = is_mirrored.then_some(totals.last_single_copy());
        totals.released_through = number;
        totals.bytes -= batch.bytes;
    }
    state.info.retained = Some(totals);
    Ok(())
}
