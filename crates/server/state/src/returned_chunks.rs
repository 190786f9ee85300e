//! Chunks that a waiver has let back in after a purge.
//!
//! A purge drops an object's rows, but batches and uploads go on listing the object. Their puts went
//! to a key that has been erased, so they prove nothing about the chunk once it has returned. Each
//! waiver therefore strikes its chunks from all lists that are older than the waiver. The lists can
//! be long, so the state does not rewrite them, and only records where each sequence stood.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::ObjectId;

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{BatchNumber, RetainedNumber, StateInfo, Table, Tables, UploadNumber, retained};

/// From this level on, a waiver strikes its chunks from the older lists.
const STRIKING_FEATURE_LEVEL: u32 = 6;

/// A list of objects, by its place in its sequence.
#[derive(Clone, Copy)]
pub(crate) enum ListNumber {
    Backlog(BatchNumber),
    Upload(UploadNumber),
    Retained(RetainedNumber),
}

/// The newest lists at the time of a chunk's latest waiver.
#[derive(Encode, Decode)]
struct StruckThrough {
    #[n(0)]
    backlog: BatchNumber,
    #[n(1)]
    upload: UploadNumber,
    #[n(2)]
    retained: RetainedNumber,
}

fn key(id: ObjectId) -> Vec<u8> {
    [&b"purged/r"[..], &id.0].concat()
}

/// Strikes a chunk from every list so far. The chunk has been purged until now, so it has no rows.
pub(crate) fn strike(state: &mut Transaction<'_>, id: ObjectId) {
    if state.info.feature_level < STRIKING_FEATURE_LEVEL {
        return;
    }
    let through = StruckThrough {
        backlog: state.info.backlog.last,
        upload: state.info.uploads.last,
        retained: state.info.retained().last,
    };
    state.put(Table::Metadata, &key(id), &through);
    retained::drop_markers(state, id);
}

/// The objects of a list, without those that have been struck from it.
pub(crate) fn without_struck(
    tables: &dyn Tables,
    info: &StateInfo,
    list: ListNumber,
    objects: Vec<ObjectId>,
) -> io::Result<Vec<ObjectId>> {
    if info.purges.is_none() {
        return Ok(objects);
    }
    let is_newer = |through: StruckThrough| match list {
        ListNumber::Backlog(number) => number > through.backlog,
        ListNumber::Upload(number) => number > through.upload,
        ListNumber::Retained(number) => number > through.retained,
    };
    let mut kept = Vec::new();
    for id in objects {
        kept.extend(read(tables, Table::Metadata, &key(id))?.is_none_or(is_newer).then_some(id));
    }
    Ok(kept)
}
