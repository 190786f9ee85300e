//! A bundle's two files in the cache's folder.
//!
//! The file `N` holds packed objects back to back. The file `N.table` holds a header, and then the id
//! and the packed size of each object. Both only grow, and only in the process that made them. They
//! are never synced and have no checksum, because every object that is read from them is verified.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use trunkline_model::{OBJECT_BYTES_MAX, ObjectId, TrunkId};
use trunkline_protocol::PackedObject;

use crate::file_stamp::FileStamp;
use crate::limits::{BUNDLE_OBJECTS_MAX, PAGE_BYTES};

/// A table starts with this and the trunk id. A bundle of another version is dropped.
const MAGIC: &[u8; 16] = b"trunkline v4 tab";
const HEADER_BYTES: usize = MAGIC.len() + size_of::<TrunkId>();
const ROW_BYTES: usize = size_of::<ObjectId>() + size_of::<u32>();
const TABLE_EXTENSION: &str = "table";

/// An object's id and packed size.
pub(super) type Row = (ObjectId, u32);

#[derive(Debug)]
pub(crate) struct Bundle {
    pub number: u32,
    pub trunk: TrunkId,
    /// The file of objects.
    pub path: PathBuf,
    /// That file as this process left it. `None` once this process has removed it.
    stamp: Mutex<Option<FileStamp>>,
}

impl Bundle {
    /// The number of the bundle that a file in the folder belongs to.
    pub(super) fn number_of(file: &Path) -> Option<u32> {
        let is_ours = file.extension().is_none_or(|extension| extension == TABLE_EXTENSION);
        file.file_stem().filter(|_| is_ours)?.to_str()?.parse().ok()
    }

    pub(super) fn create(folder: &Path, number: u32, trunk: TrunkId) -> io::Result<Self> {
        let path = folder.join(number.to_string());
        let create =
            |path: &Path| File::options().write(true).create_new(true).mode(0o600).open(path);
        let create_both = || {
            create(&table_path(&path))?.write_all(&[*MAGIC, trunk.0].concat())?;
            create(&path)?.metadata()
        };
        let stamp = create_both().inspect_err(|_| remove_files(&path))?.into();
        Ok(Bundle { number, trunk, path, stamp: Mutex::new(Some(stamp)) })
    }

    /// Opens a bundle that an earlier process left, or removes it if it is of no use.
    pub(super) fn open(folder: &Path, number: u32) -> Option<(Self, Vec<Row>)> {
        let path = folder.join(number.to_string());
        let read = || {
            let stamp = FileStamp::from(fs::metadata(&path)?);
            let table_bytes_max = HEADER_BYTES + BUNDLE_OBJECTS_MAX * ROW_BYTES;
            let (file, mut table) = (File::open(table_path(&path))?, Vec::new());
            table.reserve(file.metadata()?.len().min(table_bytes_max as u64) as usize + 1);
            file.take(table_bytes_max as u64).read_to_end(&mut table)?;
            decode_table(&table, stamp.size)
                .map(|table| (table, stamp))
                .ok_or(io::Error::from(io::ErrorKind::InvalidData))
        };
        let ((trunk, rows), stamp) = read().inspect_err(|_| remove_files(&path)).ok()?;
        Some((Bundle { number, trunk, path, stamp: Mutex::new(Some(stamp)) }, rows))
    }

    /// Adds objects, using `buffer` as scratch space. After an error, nothing more may be added.
    pub(super) fn append(&self, objects: &[PackedObject], buffer: &mut Vec<u8>) -> io::Result<()> {
        let mut stamp = self.stamp.lock();
        let open = |path: &Path| File::options().append(true).open(path);
        let mut file = open(&self.path)?;
        if *stamp != Some(file.metadata()?.into()) {
            return Err(io::Error::other("another program has changed the file"));
        }
        buffer.clear();
        objects.iter().for_each(|object| buffer.extend_from_slice(&object.packed));
        let written = file.write_all(buffer);
        *stamp = Some(file.metadata()?.into());
        written?;
        buffer.clear();
        for object in objects {
            buffer.extend(object.id.0);
            buffer.extend((object.packed.len() as u32).to_le_bytes());
        }
        open(&table_path(&self.path))?.write_all(buffer)
    }

    /// What both files take on the disk, if they hold this many objects.
    pub(super) fn disk_bytes(&self, object_count: usize) -> u64 {
        let table_bytes = (HEADER_BYTES + object_count * ROW_BYTES) as u64;
        [table_bytes, self.object_bytes()]
            .map(|bytes| bytes.next_multiple_of(PAGE_BYTES))
            .iter()
            .sum()
    }

    /// The size of the file of objects.
    pub(super) fn object_bytes(&self) -> u64 {
        self.stamp.lock().map_or(0, |stamp| stamp.size)
    }

    /// Whether somebody else has changed or removed the file of objects.
    pub fn is_tampered_with(&self) -> bool {
        let stamp = self.stamp.lock();
        stamp.is_some_and(|stamp| !fs::metadata(&self.path).is_ok_and(|now| stamp == now.into()))
    }

    pub(super) fn is_removed(&self) -> bool {
        self.stamp.lock().is_none()
    }

    /// Removes both files.
    pub(super) fn remove(&self) {
        *self.stamp.lock() = None;
        remove_files(&self.path);
    }
}

/// Gives the rows up to the first that cannot be right. After a power cut, either file may be the
/// longer one, and the table may end in zeros.
fn decode_table(table: &[u8], file_bytes: u64) -> Option<(TrunkId, Vec<Row>)> {
    let (trunk, rows) = table.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (rows, _) = rows.as_chunks::<ROW_BYTES>();
    let (mut decoded, mut end) = (Vec::with_capacity(rows.len()), 0);
    for [id @ .., a, b, c, d] in rows {
        let size = u32::from_le_bytes([*a, *b, *c, *d]);
        end += u64::from(size);
        if size == 0 || size as usize > OBJECT_BYTES_MAX || end > file_bytes.min(u32::MAX.into()) {
            break;
        }
        decoded.push((ObjectId(*id), size));
    }
    (!decoded.is_empty()).then_some((TrunkId(*trunk), decoded))
}

fn table_path(path: &Path) -> PathBuf {
    path.with_extension(TABLE_EXTENSION)
}

fn remove_files(path: &Path) {
    for path in [path, &table_path(path)] {
        if let Err(cause) = fs::remove_file(path)
            && cause.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %cause, "cannot remove a cache file");
        }
    }
}
