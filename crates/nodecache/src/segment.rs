//! A segment: the plain bytes of many objects in one file, written once and never changed.
//!
//! The file holds the objects, then a [`Table`] of them, then the table's hash and length. Nothing
//! is synced, because nothing is believed: a segment that this process did not write, or whose
//! size or ctime has moved, is hashed again before the kernel may serve from it.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use trunkline_model::{ContentId, ObjectId, ObjectKind, TrunkId};
use trunkline_protocol::Result;

/// Files start at multiples of this in their segment, and are padded with zeros to the next.
pub const BLOCK_BYTES: u64 = 512;

/// Holds the format's version, so a segment of another version is simply dropped.
const TABLE_KEY: &[u8; 32] = b"trunkline v1 segment table......";
const FOOTER_BYTES: usize = blake3::OUT_LEN + size_of::<u32>();

/// Where one object lies.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub id: ObjectId,
    pub kind: ObjectKind,
    pub offset: u64,
    pub size: u32,
}

/// What a segment holds.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Table {
    pub trunk: TrunkId,
    /// Set if the slots are the chunks of this large file, in order and with no padding between.
    pub whole: Option<ContentId>,
    pub slots: Vec<Slot>,
}

impl Table {
    /// Where the last object ends.
    pub fn data_bytes(&self) -> u64 {
        self.slots.last().map_or(0, |last| last.offset + u64::from(last.size))
    }

    /// What follows the padded objects in the file.
    pub fn trailer(&self) -> Vec<u8> {
        let table = postcard::to_stdvec(self).expect("a table serialises into memory");
        let hash = blake3::keyed_hash(TABLE_KEY, &table);
        [&table[..], hash.as_bytes(), &(table.len() as u32).to_le_bytes()].concat()
    }

    fn read(file: &File, file_bytes: u64) -> io::Result<Table> {
        let before = |end: u64, bytes: usize| end.checked_sub(bytes as u64).ok_or_else(damaged);
        let (mut footer, footer_at) = ([0; FOOTER_BYTES], before(file_bytes, FOOTER_BYTES)?);
        file.read_exact_at(&mut footer, footer_at)?;
        let (hash, length) = footer.split_last_chunk().expect("the footer ends in a length");
        let length = u32::from_le_bytes(*length) as usize;
        let table_at = before(footer_at, length)?;
        let mut table = vec![0; length];
        file.read_exact_at(&mut table, table_at)?;
        if blake3::keyed_hash(TABLE_KEY, &table) != *hash {
            return Err(damaged());
        }
        postcard::from_bytes(&table).map_err(|_| damaged())
    }
}

/// What changes whenever anyone writes to a file or replaces it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stamp {
    inode: u64,
    size: u64,
    changed: (i64, i64),
}

impl From<Metadata> for Stamp {
    fn from(file: Metadata) -> Self {
        Stamp { inode: file.ino(), size: file.size(), changed: (file.ctime(), file.ctime_nsec()) }
    }
}

/// A segment that exists, or that a fetch is about to write.
#[derive(Debug)]
pub(crate) struct Segment {
    pub number: u64,
    pub path: PathBuf,
    /// Set once the file is complete or its fetch has failed.
    pub outcome: SetOnce<Result<Table>>,
    /// The file as it was when its bytes were last known to be right.
    verified: Mutex<Option<Stamp>>,
}

impl Segment {
    /// One that is yet to be written.
    pub fn planned(number: u64, path: PathBuf) -> Self {
        Segment { number, path, outcome: SetOnce::new(), verified: Mutex::new(None) }
    }

    /// One that an earlier process left, and its size. Only its table is checked.
    pub fn found(number: u64, path: PathBuf) -> io::Result<(Self, u64)> {
        let file = File::open(&path)?;
        let file_bytes = file.metadata()?.len();
        let outcome = SetOnce::from(Ok(Table::read(&file, file_bytes)?));
        Ok((Segment { outcome, ..Segment::planned(number, path) }, file_bytes))
    }

    /// `None` until the file is complete.
    pub fn table(&self) -> Option<&Table> {
        self.outcome.get()?.as_ref().ok()
    }

    /// Creates the file, for the fetch that fills it.
    pub fn create(&self) -> io::Result<File> {
        // Somebody may have cleared the cache by removing its folder.
        self.path.parent().map_or(Ok(()), make_folder)?;
        File::options().write(true).create_new(true).mode(0o600).open(&self.path)
    }

    /// Notes that the file, as it is now, holds verified bytes. Gives its size.
    pub fn seal(&self, file: &File) -> io::Result<u64> {
        let stamp = Stamp::from(file.metadata()?);
        *self.verified.lock() = Some(stamp);
        Ok(stamp.size)
    }

    /// Whether nothing has touched the file since it was verified.
    pub fn is_untouched(&self) -> bool {
        self.is_as(self.verified_as())
    }

    /// The file as it was when it was last verified, unless it is being verified now.
    pub fn verified_as(&self) -> Option<Stamp> {
        self.verified.try_lock().and_then(|verified| *verified)
    }

    /// Whether the file is there, and as it was.
    pub fn is_as(&self, stamp: Option<Stamp>) -> bool {
        stamp.is_some() && stamp == fs::metadata(&self.path).ok().map(Stamp::from)
    }

    /// Hashes every object, unless another caller has just done so.
    pub fn verify(&self) -> io::Result<()> {
        let mut verified = self.verified.lock();
        let file = File::open(&self.path)?;
        // Taken first, so that a write during the check is noticed by the next.
        let stamp = Stamp::from(file.metadata()?);
        if *verified != Some(stamp) {
            let (table, mut buffer) = (self.table().ok_or_else(damaged)?, Vec::new());
            if stamp.size < table.data_bytes().next_multiple_of(BLOCK_BYTES) {
                return Err(damaged());
            }
            table.slots.iter().try_for_each(|slot| slot.read(&file, &mut buffer))?;
            *verified = Some(stamp);
        }
        Ok(())
    }
}

impl Slot {
    /// Replaces `buffer` with the object's bytes, checked against its id.
    pub fn read(&self, segment: &File, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.resize(self.size as usize, 0);
        segment.read_exact_at(buffer, self.offset)?;
        if self.kind.id_of(buffer) == self.id { Ok(()) } else { Err(damaged()) }
    }
}

/// Makes the segments' folder, unless it exists.
pub(crate) fn make_folder(folder: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        other => other,
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its bytes do not match their hash")
}
