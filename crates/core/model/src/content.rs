//! A file's bytes as objects: one blob, or content-defined chunks and their list.

use std::io::{self, Read};

use bytes::Bytes;
use fastcdc::v2020::StreamCDC;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::id::encode;
use crate::{
    BLOB_BYTES_MAX, Compression, ContentId, FileEntry, Mode, Object, ObjectId, ObjectKind,
    UnpackedObject,
};

// Part of the format: other bounds would give large files other ids.
const CHUNK_BYTES_MIN: usize = 256 << 10;
const CHUNK_BYTES_MEAN: usize = 512 << 10;

/// One piece of a large file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Chunk {
    /// The blob that holds the chunk.
    #[n(0)]
    pub blob: ObjectId,
    /// The chunk's uncompressed size in bytes.
    #[n(1)]
    pub size: u32,
}

impl Chunk {
    /// The chunk, as if it were a file.
    pub fn as_file(self) -> FileEntry {
        FileEntry { content: ContentId(self.blob.0), size: self.size.into(), mode: Mode::File }
    }
}

/// The pieces of a large file, in order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct ChunkList(#[n(0)] pub Vec<Chunk>);

impl ChunkList {
    /// The most plain bytes that the list of a file of this size can have.
    pub fn bytes_max(file_bytes: u64) -> u64 {
        // An id with its length and a size, with room for the list's own length.
        const ITEM_BYTES: u64 = 40;
        ITEM_BYTES * file_bytes.div_ceil(CHUNK_BYTES_MIN as u64)
    }

    /// Checks that the plain bytes of a new chunk list hold no padding, so that the length of a
    /// list is bounded by the size of its file. It reads none of the chunks.
    ///
    /// The places at which the file was cut are not checked. A file that was cut at other places
    /// has another content id and the same bytes.
    pub fn validate(plain: &[u8]) -> Result<(), &'static str> {
        let list: ChunkList = postcard::from_bytes(plain).map_err(|_| "it is malformed")?;
        let [full @ .., last] = &list.0[..] else { return Err("it is empty") };
        let fits = |chunk: &Chunk, min| (min..=BLOB_BYTES_MAX).contains(&(chunk.size as usize));
        if !full.iter().all(|chunk| fits(chunk, CHUNK_BYTES_MIN)) || !fits(last, 1) {
            return Err("a chunk must have 256 KiB to 1 MiB, and only the last may be shorter");
        }
        if encode(&list) != plain {
            return Err("it is not in its shortest encoding");
        }
        Ok(())
    }
}

/// What a content id stands for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Content {
    /// All the bytes.
    Whole(Bytes),
    /// The blobs to fetch next.
    Chunked(ChunkList),
}

/// An object that does not match the file entry that names it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("content {id} does not fit its file: {reason}")]
pub struct WrongContent {
    /// The content that the entry names.
    pub id: ContentId,
    /// How they differ.
    pub reason: &'static str,
}

impl FileEntry {
    /// Whether the content id names a chunk list rather than a blob.
    pub fn is_chunked(&self) -> bool {
        self.size > BLOB_BYTES_MAX as u64
    }

    /// Reads the object that this entry names, checking its kind, its size and a symlink's target.
    pub fn open(&self, object: UnpackedObject) -> Result<Content, WrongContent> {
        let wrong = |reason| Err(WrongContent { id: self.content, reason });
        if object.id != self.content.into() {
            return wrong("it is another object");
        }
        let (size, content) = match (object.kind, self.is_chunked()) {
            (ObjectKind::Blob, false)
                if self.mode == Mode::Symlink && object.plain.contains(&0) =>
            {
                return wrong("a symlink's target may not contain NUL");
            }
            (ObjectKind::Blob, false) => (object.plain.len() as u64, Content::Whole(object.plain)),
            (ObjectKind::ChunkList, true) => match postcard::from_bytes::<ChunkList>(&object.plain)
            {
                Ok(list) => {
                    (list.0.iter().map(|chunk| u64::from(chunk.size)).sum(), Content::Chunked(list))
                }
                Err(_) => return wrong("its chunk list is malformed"),
            },
            _ => return wrong("it is the wrong kind of object for a file of that size"),
        };
        if size == self.size { Ok(content) } else { wrong("its size differs") }
    }
}

/// Packs bytes that are in memory. The object that the entry names comes last.
pub fn pack_content(bytes: &[u8], mode: Mode) -> (FileEntry, Vec<Object>) {
    let mut objects = Vec::new();
    let packed = pack_content_from(bytes, mode, |chunk| {
        objects.push(chunk);
        Ok(())
    });
    let (entry, named) = packed.expect("memory is readable, and smaller than the largest file");
    objects.push(named);
    (entry, objects)
}

/// Packs a file of any size. Returns its entry and the object that the entry names. The chunks of a
/// large file go to `on_chunk` as they are made, so that few are in memory at a time.
pub fn pack_content_from(
    reader: impl Read,
    mode: Mode,
    on_chunk: impl FnMut(Object) -> io::Result<()>,
) -> io::Result<(FileEntry, Object)> {
    pack_content_with(Compression::Fast, reader, mode, on_chunk)
}

/// Like [`pack_content_from`], with a choice of compression.
pub fn pack_content_with(
    compression: Compression,
    reader: impl Read,
    mode: Mode,
    mut on_chunk: impl FnMut(Object) -> io::Result<()>,
) -> io::Result<(FileEntry, Object)> {
    let mut last = None;
    let entry = split(reader, mode, |kind, plain| {
        // An object is known to be a chunk once another follows it.
        last.take().map_or(Ok(()), &mut on_chunk)?;
        Ok(last.insert(Object::pack(kind, plain, compression)).id())
    })?;
    Ok((entry, last.expect("every file has an object")))
}

/// The entry that [`pack_content_from`] would give, without the cost of compressing.
pub fn identify_content(reader: impl Read, mode: Mode) -> io::Result<FileEntry> {
    split(reader, mode, |kind, plain| Ok(kind.id_of(plain)))
}

fn split(
    mut reader: impl Read,
    mode: Mode,
    mut name: impl FnMut(ObjectKind, &[u8]) -> io::Result<ObjectId>,
) -> io::Result<FileEntry> {
    let mut start = Vec::with_capacity(16 << 10);
    reader.by_ref().take(BLOB_BYTES_MAX as u64 + 1).read_to_end(&mut start)?;
    if start.len() <= BLOB_BYTES_MAX {
        let id = name(ObjectKind::Blob, &start)?;
        return Ok(FileEntry { content: ContentId(id.0), size: start.len() as u64, mode });
    }
    let whole = start.as_slice().chain(reader);
    let (mut chunks, mut size) = (Vec::new(), 0);
    for chunk in StreamCDC::new(whole, CHUNK_BYTES_MIN, CHUNK_BYTES_MEAN, BLOB_BYTES_MAX) {
        let plain = chunk?.data;
        chunks.push(Chunk { blob: name(ObjectKind::Blob, &plain)?, size: plain.len() as u32 });
        size += plain.len() as u64;
    }
    let list = encode(&ChunkList(chunks));
    if list.len() > ObjectKind::ChunkList.plain_bytes_max() {
        return Err(io::Error::new(
            io::ErrorKind::FileTooLarge,
            "the file has too many chunks; split it",
        ));
    }
    Ok(FileEntry { content: ContentId(name(ObjectKind::ChunkList, &list)?.0), size, mode })
}
