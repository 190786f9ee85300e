//! Contents that came through the log ahead of a land.
//!
//! An upload is durable once it is committed, so no land waits for the blob store. The upload is
//! *held* until an accepted land names one of its objects. The leader then copies the upload to the
//! blob store. An upload that no land names expires, and never gets a permanent key there.
//!
//! One object can be in many uploads, and the state keeps one copy of it. Two rules make that safe
//! without a reference count:
//!
//! - The copy is dropped when any of those uploads is stored and released, because the blob store
//!   then has it.
//! - Otherwise the copy is dropped when the newest of those uploads expires. Uploads expire strictly
//!   in order, and a named upload does not expire before it is stored, so no other upload needs it.

use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{Chunk, ObjectId};

use crate::limits::{EXPIRE_OBJECTS_MAX, LASTING_RECEIPT_BYTES_MIN};
use crate::returned_chunks::{ListNumber, without_struck};
use crate::tables::{damaged, read};
use crate::transaction::Transaction;
use crate::{
    InlineObject, KeyRange, RetainedBatch, StateInfo, Table, Tables, UploadNumber, UploadTotals,
    UploadedObject, Week, retained, staged_contents,
};

/// How far an upload has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum UploadStatus {
    /// No accepted land has named any of its objects.
    #[n(0)]
    Held,
    /// An accepted land or a draft needs it, and the blob store is not known to hold it.
    #[n(1)]
    Named,
    /// The blob store holds all of its objects.
    #[n(2)]
    Stored,
}

/// An upload that has not expired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct Upload {
    /// How far it has come.
    #[n(0)]
    pub status: UploadStatus,
    /// How many objects it lists.
    #[n(1)]
    pub object_count: u64,
    /// The packed size of those objects.
    #[n(2)]
    pub bytes: u64,
    /// The week of staging to which the objects go. Without one, they go to their permanent keys.
    #[n(3)]
    pub staged_in: Option<Week>,
}

/// A change to the uploads that the replicas hold. This is not part of the state.
#[derive(Debug)]
pub enum UploadEvent {
    /// An upload has arrived whose entry names its uploader.
    Arrived {
        /// The upload's number.
        number: UploadNumber,
        /// See [`EntryHeader::uploader`](crate::EntryHeader::uploader).
        uploader: u64,
        /// The packed size of its objects.
        bytes: u64,
    },
    /// An upload has been stored, or has expired.
    Dropped(UploadNumber),
}

/// The ids are a row of their own, so that a land does not read or write them.
#[derive(Encode, Decode)]
struct ObjectList(#[n(0)] Vec<ObjectId>);

/// What a land needs to know about an uploaded object, so that it does not have to read the object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct UploadReceipt {
    /// The newest upload that lists the object. `None` if no upload lists the object, and the blob
    /// store holds it for good.
    #[n(0)]
    pub upload: Option<UploadNumber>,
    /// The object's plain size, if the object is a blob.
    #[n(1)]
    pub blob_size: Option<u32>,
}

// The first bytes of keys in `Table::Pending`.
const UPLOAD: u8 = b's';
const OBJECT_LIST: u8 = b'l';
const NAMED: u8 = b'n';
const RECEIPT: u8 = b'r';
// The first byte of keys in `Table::Contents`.
const CONTENT: u8 = b'h';

fn upload_key(kind: u8, number: UploadNumber) -> Vec<u8> {
    [&[kind][..], &number.to_be_bytes()].concat()
}

fn object_key(kind: u8, id: ObjectId) -> Vec<u8> {
    [&[kind][..], &id.0].concat()
}

pub(crate) fn content_key(id: ObjectId) -> Vec<u8> {
    object_key(CONTENT, id)
}

impl Upload {
    /// Reads an upload. The result is `None` if the upload has expired or is still to come.
    pub fn read(tables: &dyn Tables, number: UploadNumber) -> io::Result<Option<Upload>> {
        read(tables, Table::Pending, &upload_key(UPLOAD, number))
    }

    /// The ids in an upload, or `None` as for [`Self::read`].
    pub fn objects(tables: &dyn Tables, number: UploadNumber) -> io::Result<Option<Vec<ObjectId>>> {
        let list = read(tables, Table::Pending, &upload_key(OBJECT_LIST, number))?;
        Ok(list.map(|ObjectList(ids)| ids))
    }

    /// The oldest uploads that are [named](UploadStatus::Named).
    pub fn oldest_named(tables: &dyn Tables, count_max: usize) -> io::Result<Vec<UploadNumber>> {
        let rows = tables.scan(Table::Pending, &KeyRange::prefix(&[NAMED])).take(count_max);
        let number = |key: Bytes| key.last_chunk().copied().map(u64::from_be_bytes);
        rows.map(|row| number(row?.0).ok_or_else(|| damaged("an upload's key is cut short")))
            .collect()
    }
}

impl UploadReceipt {
    /// The receipt for an object. A receipt expires with its upload, unless it is for a large blob
    /// that was stored.
    pub fn read(tables: &dyn Tables, id: ObjectId) -> io::Result<Option<UploadReceipt>> {
        read(tables, Table::Pending, &object_key(RECEIPT, id))
    }
}

/// Reads an uploaded object. If its upload has not expired and this gives `None`, the blob store
/// has the object.
pub fn uploaded_object(tables: &dyn Tables, id: ObjectId) -> io::Result<Option<InlineObject>> {
    let packed = tables.get(Table::Contents, &content_key(id))?;
    Ok(packed.map(|packed| InlineObject { id, packed }))
}

pub(crate) fn hold(
    state: &mut Transaction<'_>,
    objects: Vec<UploadedObject>,
    uploader: Option<u64>,
) -> UploadNumber {
    let number = list(state, &objects, uploader, None);
    for UploadedObject { id, packed, blob_size } in objects {
        let receipt = UploadReceipt { upload: Some(number), blob_size };
        state.put(Table::Pending, &object_key(RECEIPT, id), &receipt);
        state.set(Table::Contents, &content_key(id), Some(packed));
    }
    number
}

/// Drops an object's copy and its receipt.
pub(crate) fn forget(state: &mut Transaction<'_>, id: ObjectId) {
    state.set(Table::Pending, &object_key(RECEIPT, id), None);
    state.set(Table::Contents, &content_key(id), None);
}

/// Queues contents for the current week of staging.
pub(crate) fn stage(
    state: &mut Transaction<'_>,
    objects: Vec<UploadedObject>,
    uploader: Option<u64>,
) -> io::Result<UploadNumber> {
    let week = state.info.week();
    let number = list(state, &objects, uploader, Some(week));
    staged_contents::hold(state, objects, week);
    mark_named(state, &[number]).map(|()| number)
}

/// Gives an upload its number and its rows, apart from those of the contents.
fn list(
    state: &mut Transaction<'_>,
    objects: &[UploadedObject],
    uploader: Option<u64>,
    staged_in: Option<Week>,
) -> UploadNumber {
    let bytes = objects.iter().map(|object| object.packed.len() as u64).sum();
    let totals = &mut state.info.uploads;
    totals.last += 1;
    totals.unstored_bytes += bytes;
    let number = totals.last;
    state.upload_events.extend(uploader.map(|uploader| UploadEvent::Arrived {
        number,
        uploader,
        bytes,
    }));
    let upload =
        Upload { status: UploadStatus::Held, object_count: objects.len() as u64, bytes, staged_in };
    state.put(Table::Pending, &upload_key(UPLOAD, number), &upload);
    let list = ObjectList(objects.iter().map(|object| object.id).collect());
    state.put(Table::Pending, &upload_key(OBJECT_LIST, number), &list);
    number
}

fn exists(info: &StateInfo, number: UploadNumber) -> bool {
    info.uploads.expired_through < number && number <= info.uploads.last
}

pub(crate) fn all_exist(info: &StateInfo, numbers: &[UploadNumber]) -> bool {
    numbers.iter().all(|number| exists(info, *number))
}

fn read_existing(state: &Transaction<'_>, number: UploadNumber) -> io::Result<Upload> {
    Upload::read(state, number)?.ok_or_else(|| damaged(format!("upload {number} is lost")))
}

fn existing_objects(state: &Transaction<'_>, number: UploadNumber) -> io::Result<Vec<ObjectId>> {
    Upload::objects(state, number)?.ok_or_else(|| damaged(format!("upload {number} is lost")))
}

/// Records that an accepted land needs these uploads, all of which exist.
pub(crate) fn mark_named(state: &mut Transaction<'_>, numbers: &[UploadNumber]) -> io::Result<()> {
    for &number in numbers {
        let upload = read_existing(state, number)?;
        if upload.status == UploadStatus::Held {
            let named = Upload { status: UploadStatus::Named, ..upload };
            state.put(Table::Pending, &upload_key(UPLOAD, number), &named);
            state.set(Table::Pending, &upload_key(NAMED, number), Some(Bytes::new()));
            state.info.uploads.named_objects += upload.object_count;
            state.info.uploads.named_bytes += upload.bytes;
        }
    }
    Ok(())
}

/// Retains the contents of uploads that the blob store holds. Their receipts stay until they expire,
/// so that a land which names them later does not have to ask the blob store.
pub(crate) fn mark_stored(state: &mut Transaction<'_>, numbers: &[UploadNumber]) -> io::Result<()> {
    for &number in numbers {
        if !exists(&state.info, number) {
            continue;
        }
        let upload = read_existing(state, number)?;
        match upload.status {
            UploadStatus::Stored => continue,
            UploadStatus::Held => {}
            UploadStatus::Named => {
                state.set(Table::Pending, &upload_key(NAMED, number), None);
                state.info.uploads.named_objects -= upload.object_count;
                state.info.uploads.named_bytes -= upload.bytes;
            }
        }
        state.info.uploads.unstored_bytes -= upload.bytes;
        state.upload_events.push(UploadEvent::Dropped(number));
        let stored = Upload { status: UploadStatus::Stored, ..upload };
        state.put(Table::Pending, &upload_key(UPLOAD, number), &stored);
        let objects = existing_objects(state, number)?;
        let objects = without_struck(state, &state.info, ListNumber::Upload(number), objects)?;
        retained::retain(
            state,
            RetainedBatch {
                objects,
                bytes: upload.bytes,
                is_upload: true,
                staged_in: upload.staged_in,
            },
        );
    }
    Ok(())
}

/// Gives large blobs that were copied out of staging the receipts that an upload would have left.
pub(crate) fn add_lasting_receipts(state: &mut Transaction<'_>, blobs: &[Chunk]) -> io::Result<()> {
    for Chunk { blob, size } in blobs {
        // A receipt that names an upload must stay, because that upload's expiry drops the content.
        if *size >= LASTING_RECEIPT_BYTES_MIN && UploadReceipt::read(state, *blob)?.is_none() {
            let receipt = UploadReceipt { upload: None, blob_size: Some(*size) };
            state.put(Table::Pending, &object_key(RECEIPT, *blob), &receipt);
        }
    }
    Ok(())
}

/// Forgets the oldest uploads, up to `through` at most. It stops early at a named upload, and
/// after a bounded amount of work.
pub(crate) fn expire(state: &mut Transaction<'_>, through: UploadNumber) -> io::Result<()> {
    let UploadTotals { expired_through, last, .. } = state.info.uploads;
    let mut object_count = 0;
    for number in expired_through + 1..=through.min(last) {
        let upload = read_existing(state, number)?;
        if upload.status == UploadStatus::Named || object_count >= EXPIRE_OBJECTS_MAX {
            break;
        }
        let is_held = upload.status == UploadStatus::Held;
        for id in existing_objects(state, number)? {
            let receipt = UploadReceipt::read(state, id)?.filter(|it| it.upload == Some(number));
            let Some(receipt) = receipt else { continue };
            if !is_held && receipt.blob_size >= Some(LASTING_RECEIPT_BYTES_MIN) {
                let lasting = UploadReceipt { upload: None, ..receipt };
                state.put(Table::Pending, &object_key(RECEIPT, id), &lasting);
            } else {
                state.set(Table::Pending, &object_key(RECEIPT, id), None);
            }
            if is_held && !retained::has_marker(state, &content_key(id))? {
                state.set(Table::Contents, &content_key(id), None);
            }
        }
        state.set(Table::Pending, &upload_key(UPLOAD, number), None);
        state.set(Table::Pending, &upload_key(OBJECT_LIST, number), None);
        state.info.uploads.expired_through = number;
        if is_held {
            state.info.uploads.unstored_bytes -= upload.bytes;
            state.upload_events.push(UploadEvent::Dropped(number));
        }
        object_count += upload.object_count;
    }
    Ok(())
}
