//! Contents that came through the log on their way to the blob store's staging area.
//!
//! A draft's contents travel as a [`Command::StagedUpload`](crate::Command::StagedUpload). The leader
//! stores such an upload, and the replicas retain it, like one that a land has named. But its contents
//! have rows of their own, because dropping any other row means that the content has a permanent key.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::ObjectId;

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{InlineObject, Table, Tables, UploadedObject, Week};

/// Describes a staged content that the replicas hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct StagedReceipt {
    /// The newest week in which it was sent. The replicas hold it until that week's copy is read back.
    #[n(0)]
    pub week: Week,
    /// The object's plain size, if the object is a blob.
    #[n(1)]
    pub blob_size: Option<u32>,
}

/// The key of the receipt in `Table::Pending`, and of the content in `Table::Contents`.
fn key(id: ObjectId) -> Vec<u8> {
    [&b"w"[..], &id.0].concat()
}

impl StagedReceipt {
    /// The result is `None` unless the replicas hold the content.
    pub fn read(tables: &dyn Tables, id: ObjectId) -> io::Result<Option<StagedReceipt>> {
        read(tables, Table::Pending, &key(id))
    }
}

/// Reads a staged content, if the replicas still hold it.
pub fn staged_object(tables: &dyn Tables, id: ObjectId) -> io::Result<Option<InlineObject>> {
    Ok(tables.get(Table::Contents, &key(id))?.map(|packed| InlineObject { id, packed }))
}

pub(crate) fn hold(state: &mut Transaction<'_>, objects: Vec<UploadedObject>, week: Week) {
    for UploadedObject { id, packed, blob_size } in objects {
        state.put(Table::Pending, &key(id), &StagedReceipt { week, blob_size });
        state.set(Table::Contents, &key(id), Some(packed));
    }
}

pub(crate) fn forget(state: &mut Transaction<'_>, id: ObjectId) {
    state.set(Table::Pending, &key(id), None);
    state.set(Table::Contents, &key(id), None);
}

/// A content that was sent again in a later week stays, because a version may rely on that week's copy.
pub(crate) fn release(state: &mut Transaction<'_>, ids: &[ObjectId], week: Week) -> io::Result<()> {
    for &id in ids {
        if StagedReceipt::read(state, id)?.is_some_and(|receipt| receipt.week == week) {
            forget(state, id);
        }
    }
    Ok(())
}
