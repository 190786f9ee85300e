//! The files of a disk cache. Both files of a segment are only ever appended to.
//!
//! `N.objects` holds records: a checksum of the rest, an object's id, and its packed bytes. `N.index`
//! holds an entry for each record: the start of the id, an offset and a length. An entry needs no
//! checksum, because a wrong one leads to bytes that are not the record of the wanted id.

use std::fs::{self, File};
use std::io::{self, BufReader, IoSliceMut, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};
use trunkline_model::{OBJECT_BYTES_MAX, Object, ObjectId};
use xxhash_rust::xxh3::xxh3_64;

use super::index::{Index, Location, key_of};

const CHECKSUM_BYTES: usize = 8;
const RECORD_HEADER_BYTES: usize = CHECKSUM_BYTES + size_of::<ObjectId>();
pub(super) const ENTRY_BYTES: usize = 16;

pub(super) struct Segment {
    number: u32,
    objects_path: PathBuf,
    objects: File,
    objects_bytes: AtomicU64,
    index_bytes: AtomicU64,
}

/// The space that an object takes in both files.
pub(super) fn stored_bytes(object: &Object) -> u64 {
    (RECORD_HEADER_BYTES + ENTRY_BYTES + object.packed().len()) as u64
}

/// The object, if the record is an intact copy of it.
pub(super) fn decode_record(id: ObjectId, record: &[u8]) -> Option<Object> {
    let (checksum, rest) = record.split_first_chunk::<CHECKSUM_BYTES>()?;
    let packed = rest.strip_prefix(&id.0).filter(|_| xxh3_64(rest).to_le_bytes() == *checksum)?;
    Object::from_intact_copy(id, Bytes::copy_from_slice(packed))
}

/// The numbers of the segments in a folder, oldest first.
pub(super) fn numbers_in(folder: &Path) -> io::Result<Vec<u32>> {
    let names = fs::read_dir(folder)?.flatten().map(|entry| entry.file_name());
    let number = |name: std::ffi::OsString| name.to_str()?.strip_suffix(".objects")?.parse().ok();
    let mut numbers: Vec<u32> = names.filter_map(number).collect();
    // No cache gets this far, and new segments need higher numbers.
    numbers.retain(|number| *number < u32::MAX / 2);
    numbers.sort_unstable();
    numbers.dedup();
    Ok(numbers)
}

fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

impl Segment {
    /// Opens or creates a segment, and adds its objects to the index.
    pub(super) fn open(folder: &Path, number: u32, index: &Index) -> io::Result<Self> {
        let objects_path = folder.join(format!("{number}.objects"));
        let objects = open_or_create(&objects_path)?;
        // The kernel's read-ahead would mostly read objects that nobody has asked for.
        fadvise(&objects, 0, None, Advice::Random).ok();
        let (objects_bytes, mut index_bytes) = (objects.metadata()?.len(), 0);
        let entries = open_or_create(&objects_path.with_extension("index"))?;
        let (mut entries, mut entry) =
            (BufReader::with_capacity(1 << 20, entries), [0; ENTRY_BYTES]);
        // Entries are smaller than their records, which bounds the work that a damaged file causes.
        while index_bytes < objects_bytes && entries.read_exact(&mut entry).is_ok() {
            index_bytes += ENTRY_BYTES as u64;
            let [_, _, offset, len] = entry.as_chunks::<4>().0 else { unreachable!() };
            let (offset, len) = (u32::from_le_bytes(*offset), u32::from_le_bytes(*len));
            let location = Location { segment: number, offset, len };
            let lengths = RECORD_HEADER_BYTES..=RECORD_HEADER_BYTES + OBJECT_BYTES_MAX;
            if lengths.contains(&(len as usize)) && location.end() <= objects_bytes {
                index.insert(*entry.first_chunk().expect("an entry begins with a key"), location);
            }
        }
        let (objects_bytes, index_bytes) = (objects_bytes.into(), index_bytes.into());
        Ok(Segment { number, objects_path, objects, objects_bytes, index_bytes })
    }

    pub(super) fn number(&self) -> u32 {
        self.number
    }

    /// The size of both files.
    pub(super) fn bytes(&self) -> u64 {
        self.objects_bytes.load(Relaxed) + self.index_bytes.load(Relaxed)
    }

    /// Writes the objects, and adds them to the index. After a failure, the next call writes to the
    /// same place. The caller keeps a segment below 4 GiB.
    pub(super) fn append(&self, objects: &[Object], index: &Index) -> io::Result<()> {
        let start = self.objects_bytes.load(Relaxed);
        let mut records =
            Vec::with_capacity(objects.iter().map(stored_bytes).sum::<u64>() as usize);
        let (mut entries, mut locations) = (Vec::new(), Vec::new());
        for object in objects {
            let at = records.len();
            records.extend_from_slice(&[0; CHECKSUM_BYTES]);
            records.extend_from_slice(&object.id().0);
            records.extend_from_slice(object.packed());
            let (checksum, rest) = records[at..].split_at_mut(CHECKSUM_BYTES);
            checksum.copy_from_slice(&xxh3_64(rest).to_le_bytes());
            let (key, offset) = (key_of(object.id()), (start + at as u64) as u32);
            let len = (records.len() - at) as u32;
            entries.extend(key.into_iter().chain(offset.to_le_bytes()).chain(len.to_le_bytes()));
            locations.push((key, Location { segment: self.number, offset, len }));
        }
        self.objects.write_all_at(&records, start)?;
        // The index file is opened for each batch, which halves the number of open files.
        open_or_create(&self.objects_path.with_extension("index"))?
            .write_all_at(&entries, self.index_bytes.load(Relaxed))?;
        self.objects_bytes.fetch_add(records.len() as u64, Relaxed);
        self.index_bytes.fetch_add(entries.len() as u64, Relaxed);
        locations.into_iter().for_each(|(key, location)| index.insert(key, location));
        Ok(())
    }

    /// Reads bytes only if all of them are in the page cache.
    pub(super) fn read_cached<'b>(
        &self,
        span: Range<u64>,
        buffer: &'b mut Vec<u8>,
    ) -> Option<&'b [u8]> {
        let bytes = space_for(&span, buffer);
        let slices = &mut [IoSliceMut::new(bytes)];
        let read = preadv2(&self.objects, slices, span.start, ReadWriteFlags::NOWAIT);
        (read == Ok(bytes.len())).then_some(bytes)
    }

    /// Asks the kernel to bring bytes into the page cache.
    pub(super) fn start_read(&self, span: Range<u64>) {
        let len = std::num::NonZero::new(span.end - span.start);
        fadvise(&self.objects, span.start, len, Advice::WillNeed).ok();
    }

    pub(super) fn read<'b>(
        &self,
        span: Range<u64>,
        buffer: &'b mut Vec<u8>,
    ) -> io::Result<&'b [u8]> {
        let bytes = space_for(&span, buffer);
        self.objects.read_exact_at(bytes, span.start)?;
        Ok(bytes)
    }

    /// Deletes the files. Readers that hold the segment can still finish.
    pub(super) fn delete(&self) {
        for path in [&self.objects_path.with_extension("index"), &self.objects_path] {
            if let Err(cause) = fs::remove_file(path) {
                tracing::debug!(path = %path.display(), %cause, "cannot delete a segment");
            }
        }
    }
}

/// The buffer only grows, so that it is zeroed once for a whole batch.
fn space_for<'b>(span: &Range<u64>, buffer: &'b mut Vec<u8>) -> &'b mut [u8] {
    let len = (span.end - span.start) as usize;
    buffer.resize(buffer.len().max(len), 0);
    &mut buffer[..len]
}
