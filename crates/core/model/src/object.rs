//! Objects: immutable bytes named by their hash, in the packed form that every tier stores and
//! sends.
//!
//! The packed form is a kind byte, the plain (uncompressed) length as four little-endian bytes, and
//! the payload. The payload is compressed with zstd if it is shorter than the plain length. The id
//! covers the plain bytes, so it does not depend on the version of the compressor.

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Mutex;

use bytes::Bytes;

use crate::id::Domain;
use crate::{ObjectId, encode_as};

/// The largest blob. A larger file is cut into chunks.
pub const BLOB_BYTES_MAX: usize = 1 << 20;
/// The largest object of any kind, packed. A chunk list of this size describes about 200 GiB.
pub const OBJECT_BYTES_MAX: usize = 16 << 20;
/// What the packed form adds to bytes that do not compress.
pub const PACKED_HEADER_BYTES: usize = 5;

thread_local! {
    // Making a zstd context costs more than packing a typical source file.
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// How much time to spend on making a blob small. The choice changes neither its id nor its format.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Compression {
    /// For a land, which a writer and its CI jobs wait for.
    Fast,
    /// For an import, whose contents are packed once and then fetched by every machine. It takes
    /// about three times as long, and makes source code 8% smaller.
    Dense,
}

impl Compression {
    fn zstd_level(self) -> i32 {
        match self {
            Self::Fast => 3,
            Self::Dense => 7,
        }
    }

    fn compress(self, plain: &[u8]) -> Option<Vec<u8>> {
        /// A compressor takes a few MiB of memory, and a server packs on hundreds of threads.
        /// Compressors are therefore pooled, and a pool grows only to the number in use at once.
        static IDLE: [Mutex<Vec<zstd::bulk::Compressor<'static>>>; 2] =
            [const { Mutex::new(Vec::new()) }; 2];
        let pool = &IDLE[self as usize];
        let idle = pool.lock().ok()?.pop();
        let mut zstd = idle.or_else(|| zstd::bulk::Compressor::new(self.zstd_level()).ok())?;
        let compressed = zstd.compress(plain).ok();
        pool.lock().ok()?.push(zstd);
        compressed
    }
}

/// What an object holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ObjectKind {
    /// A small file, or one chunk of a large one.
    Blob = 1,
    /// The chunks of a large file.
    ChunkList = 2,
    /// A tree node.
    Tree = 3,
}

encode_as!(ObjectKind, |kind| *kind as u8, |byte: u8| {
    ObjectKind::from_byte(byte).ok_or("an object has an unknown kind")
});

impl ObjectKind {
    fn from_byte(byte: u8) -> Option<Self> {
        [Self::Blob, Self::ChunkList, Self::Tree].into_iter().find(|kind| *kind as u8 == byte)
    }

    pub(crate) fn plain_bytes_max(self) -> usize {
        match self {
            Self::Blob => BLOB_BYTES_MAX,
            Self::ChunkList | Self::Tree => OBJECT_BYTES_MAX - PACKED_HEADER_BYTES,
        }
    }

    /// The id of an object of this kind with these plain bytes.
    pub fn id_of(self, plain: &[u8]) -> ObjectId {
        let domain = match self {
            Self::Blob => Domain::Blob,
            Self::ChunkList => Domain::ChunkList,
            Self::Tree => Domain::Tree,
        };
        ObjectId(domain.hash(plain))
    }
}

/// Bytes that are not the object that they were said to be.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("object {id} is damaged: {reason}")]
pub struct DamagedObject {
    /// What the bytes should have been.
    pub id: ObjectId,
    /// What is wrong with them.
    pub reason: &'static str,
}

/// An object in its packed form, known to match its id. Cloning is cheap.
#[derive(Clone)]
pub struct Object {
    id: ObjectId,
    kind: ObjectKind,
    packed: Bytes,
}

/// An object's plain bytes, known to match its id.
#[derive(Debug, Clone)]
pub struct UnpackedObject {
    /// The hash of `plain`.
    pub id: ObjectId,
    /// What `plain` encodes.
    pub kind: ObjectKind,
    /// The bytes.
    pub plain: Bytes,
}

impl Object {
    /// Hashes and compresses. The caller keeps within the kind's size limit.
    pub(crate) fn pack(kind: ObjectKind, plain: &[u8], compression: Compression) -> Self {
        assert!(plain.len() <= kind.plain_bytes_max(), "{kind:?} of {} bytes", plain.len());
        // Trees and chunk lists are mostly hashes, which do not compress.
        let compressed = (kind == ObjectKind::Blob)
            .then(|| compression.compress(plain))
            .flatten()
            .filter(|compressed| compressed.len() < plain.len());
        let length = (plain.len() as u32).to_le_bytes();
        let packed = [&[kind as u8][..], &length, compressed.as_deref().unwrap_or(plain)].concat();
        Object { id: kind.id_of(plain), kind, packed: packed.into() }
    }

    /// The tree node that has these plain bytes, which must be within the size limit of an object.
    pub fn tree_node(plain: &[u8]) -> Self {
        Self::pack(ObjectKind::Tree, plain, Compression::Fast)
    }

    /// Checks packed bytes from a network or a disk.
    pub fn verify(id: ObjectId, packed: Bytes) -> Result<Self, DamagedObject> {
        let (kind, _) = open_verified(id, &packed)?;
        Ok(Object { id, kind, packed })
    }

    /// The id of packed bytes, if they are a whole object.
    pub fn identify(packed: &[u8]) -> Option<ObjectId> {
        open(packed).ok().map(|(kind, plain)| kind.id_of(&plain))
    }

    /// Takes back the packed bytes of an object that this node has verified before. The caller has
    /// shown by a checksum, which also covers the id, that they are unchanged.
    pub fn from_intact_copy(id: ObjectId, packed: Bytes) -> Option<Self> {
        let (kind, ..) = parts(&packed).ok()?;
        Some(Object { id, kind, packed })
    }

    /// The hash of the plain bytes.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// What the plain bytes encode.
    pub fn kind(&self) -> ObjectKind {
        self.kind
    }

    /// The form to store and send.
    pub fn packed(&self) -> &Bytes {
        &self.packed
    }

    /// How many plain bytes there are, without unpacking them.
    pub fn plain_len(&self) -> usize {
        header(&self.packed).expect("the header was verified").1
    }

    /// Decompresses.
    pub fn unpack(&self) -> UnpackedObject {
        let (_, plain) = open(&self.packed).expect("the payload was verified");
        UnpackedObject { id: self.id, kind: self.kind, plain: share(plain, &self.packed) }
    }
}

impl std::fmt::Debug for Object {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} {:?} of {} bytes", self.kind, self.id, self.plain_len())
    }
}

impl UnpackedObject {
    /// Verifies and decompresses in one pass.
    pub fn verify(id: ObjectId, packed: &Bytes) -> Result<Self, DamagedObject> {
        let (kind, plain) = open_verified(id, packed)?;
        Ok(UnpackedObject { id, kind, plain: share(plain, packed) })
    }

    /// The plain length that the header of `packed` states. Nothing is verified or decompressed.
    pub fn stated_len(packed: &[u8]) -> Option<usize> {
        header(packed).ok().map(|(_, length)| length)
    }

    /// Like [`Self::verify`], but appends the plain bytes to `buffer`. After an error, the appended
    /// bytes must not be used.
    pub fn verify_onto(
        id: ObjectId,
        packed: &[u8],
        buffer: &mut Vec<u8>,
    ) -> Result<ObjectKind, DamagedObject> {
        let start = buffer.len();
        let kind = Self::unpack_verified_onto(id, packed, buffer)?;
        if kind.id_of(&buffer[start..]) != id {
            return Err(DamagedObject { id, reason: "its bytes do not match its hash" });
        }
        Ok(kind)
    }

    /// Like [`Self::verify_onto`] without the hash, for packed bytes that have passed it before.
    pub fn unpack_verified_onto(
        id: ObjectId,
        packed: &[u8],
        buffer: &mut Vec<u8>,
    ) -> Result<ObjectKind, DamagedObject> {
        let damaged = |reason| DamagedObject { id, reason };
        let (kind, length, payload) = parts(packed).map_err(damaged)?;
        let start = buffer.len();
        if payload.len() == length {
            buffer.extend_from_slice(payload);
        } else {
            // zstd writes only into the spare capacity, which does not need to be zeroed.
            buffer.reserve(length);
            let mut end = std::io::Cursor::new(&mut *buffer);
            end.set_position(start as u64);
            let written =
                DECOMPRESSOR.with_borrow_mut(|z| z.decompress_to_buffer(payload, &mut end));
            if written.ok() != Some(length) {
                return Err(damaged("it does not decompress"));
            }
        }
        Ok(kind)
    }
}

fn share(plain: Cow<'_, [u8]>, packed: &Bytes) -> Bytes {
    match plain {
        Cow::Borrowed(payload) => packed.slice_ref(payload),
        Cow::Owned(decompressed) => decompressed.into(),
    }
}

fn header(packed: &[u8]) -> Result<(ObjectKind, usize), &'static str> {
    let [kind, length @ ..] =
        *packed.first_chunk::<PACKED_HEADER_BYTES>().ok_or("it is truncated")?;
    let kind = ObjectKind::from_byte(kind).ok_or("its kind is unknown")?;
    Ok((kind, u32::from_le_bytes(length) as usize))
}

/// The kind, the plain length and the payload, which is compressed if it is shorter.
fn parts(packed: &[u8]) -> Result<(ObjectKind, usize, &[u8]), &'static str> {
    let (kind, length) = header(packed)?;
    let payload = &packed[PACKED_HEADER_BYTES..];
    // Checking the length before allocating defends against a decompression bomb.
    if length > kind.plain_bytes_max() || payload.len() > length {
        return Err("it is larger than allowed");
    }
    if payload.len() < length && kind != ObjectKind::Blob {
        return Err("it is truncated");
    }
    Ok((kind, length, payload))
}

fn open(packed: &[u8]) -> Result<(ObjectKind, Cow<'_, [u8]>), &'static str> {
    let (kind, length, payload) = parts(packed)?;
    if payload.len() == length {
        return Ok((kind, Cow::Borrowed(payload)));
    }
    match DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(payload, length)) {
        Ok(plain) if plain.len() == length => Ok((kind, Cow::Owned(plain))),
        _ => Err("it does not decompress"),
    }
}

fn open_verified(
    id: ObjectId,
    packed: &[u8],
) -> Result<(ObjectKind, Cow<'_, [u8]>), DamagedObject> {
    let (kind, plain) = open(packed).map_err(|reason| DamagedObject { id, reason })?;
    if kind.id_of(&plain) != id {
        return Err(DamagedObject { id, reason: "its bytes do not match its hash" });
    }
    Ok((kind, plain))
}
