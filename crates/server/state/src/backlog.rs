//! The queue of contents that came inline with accepted lands, and that the blob store still lacks.
//!
//! The contents are part of the replicated state until they have been stored and
//! [released](crate::RetainedBatch). So neither truncating the log nor catching up from a snapshot can lose one.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::ObjectId;

use crate::returned_chunks::{ListNumber, without_struck};
use crate::tables::{damaged, read};
use crate::transaction::Transaction;
use crate::{Backlog, BatchNumber, InlineObject, RetainedBatch, Table, Tables, TokenId, retained};

/// The contents that one land brought.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct BacklogBatch {
    /// Read these with [`backlog_object`]. An object that is gone was also in an earlier batch.
    #[n(0)]
    pub objects: Vec<ObjectId>,
    #[n(1)]
    bytes: u64,
}

/// A batch that has just joined the backlog. This is not part of the state.
#[derive(Debug)]
pub struct QueuedBatch {
    /// The name of the token that landed it, or of the limited administrator who created that token.
    pub account: String,
    /// The batch's number.
    pub number: BatchNumber,
    /// The packed size of its objects.
    pub bytes: u64,
}

fn batch_key(number: BatchNumber) -> Vec<u8> {
    [&b"u"[..], &number.to_be_bytes()].concat()
}

pub(crate) fn content_key(id: ObjectId) -> Vec<u8> {
    [&b"o"[..], &id.0].concat()
}

impl BacklogBatch {
    /// Reads a batch. The result is `None` once the blob store holds the batch.
    pub fn read(tables: &dyn Tables, number: BatchNumber) -> io::Result<Option<BacklogBatch>> {
        read(tables, Table::Pending, &batch_key(number))
    }
}

/// Reads a queued or retained object. If it came with an accepted land and this gives `None`, the blob store has it.
pub fn backlog_object(tables: &dyn Tables, id: ObjectId) -> io::Result<Option<InlineObject>> {
    Ok(tables.get(Table::Contents, &content_key(id))?.map(|packed| InlineObject { id, packed }))
}

pub(crate) fn queue(state: &mut Transaction<'_>, token: TokenId, objects: Vec<InlineObject>) {
    if objects.is_empty() {
        return;
    }
    let batch = BacklogBatch {
        objects: objects.iter().map(|object| object.id).collect(),
        bytes: objects.iter().map(|object| object.packed.len() as u64).sum(),
    };
    let backlog = &mut state.info.backlog;
    backlog.last += 1;
    backlog.objects += batch.objects.len() as u64;
    backlog.bytes += batch.bytes;
    let account = token.issuer.map_or(token.name, |issuer| issuer.name);
    state.queued_batches.push(QueuedBatch { account, number: backlog.last, bytes: batch.bytes });
    state.put(Table::Pending, &batch_key(state.info.backlog.last), &batch);
    for object in objects {
        state.set(Table::Contents, &content_key(object.id), Some(object.packed));
    }
}

pub(crate) fn mark_stored(state: &mut Transaction<'_>, stored: BatchNumber) -> io::Result<()> {
    let Backlog { stored_through, last, .. } = state.info.backlog;
    for number in stored_through + 1..=stored.min(last) {
        let batch = BacklogBatch::read(state, number)?;
        let batch = batch.ok_or_else(|| damaged(format!("backlog batch {number} is lost")))?;
        let BacklogBatch { objects, bytes } = batch;
        let object_count = objects.len() as u64;
        let objects = without_struck(state, &state.info, ListNumber::Backlog(number), objects)?;
        retained::retain(
            state,
            RetainedBatch { objects, bytes, is_upload: false, staged_in: None },
        );
        state.set(Table::Pending, &batch_key(number), None);
        let backlog = &mut state.info.backlog;
        backlog.stored_through = number;
        backlog.objects -= object_count;
        backlog.bytes -= bytes;
    }
    Ok(())
}
