//! Caches the content ids of files, so that the next scan need not read them again.
//!
//! An entry is valid while the file's inode, size, mtime and ctime are unchanged. No program can restore
//! a ctime, so an edit can hide only if it falls in the same clock tick as the previous edit. To rule
//! that out, the file system's clock is read before the files are, and an entry is stored only if its
//! ctime is older than that reading.
//!
//! A write through a shared memory map changes the ctime only if its page is clean. So a file is synced
//! before it is read for the cache. Where a sync cleans no page, nothing is cached.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use minicbor::bytes::ByteSlice;
use trunkline_model::{BLOB_BYTES_MAX, ContentId, FileEntry, RepoPath, identify_content};

use crate::contents::ContentStore;
use crate::disk::{Disk, Stat, SyncMethod};
use crate::error::{Error, Result};
use crate::parallel;
use crate::state::file::{decode_cache, encode, read_cache};

/// By path.
type CachedHashes<'a> = foldhash::HashMap<&'a ByteSlice, (StatKey, FileEntry)>;
/// The inode, size, mtime and ctime of a file.
type StatKey = (u64, u64, i64, i64);

/// Older versions keep a file `hashes`, whose entries may hide a write through a memory map.
const HASHES_FILE: &str = "synced-hashes";
/// Hashing less than this is quicker than rewriting the cache.
const WORTH_KEEPING_BYTES: u64 = 256 << 10;
/// The cost of opening a file, as the number of bytes that could be hashed in that time.
const OPENING_BYTES: u64 = 8 << 10;

/// The entry of each file, or `None` for a file that has just been removed, as build output often
/// is.
pub(crate) fn identify(disk: &Disk, files: &[(RepoPath, Stat)]) -> Result<Vec<Option<FileEntry>>> {
    let path = disk.state_folder().join(HASHES_FILE);
    let bytes = fs::read(&path).unwrap_or_default();
    let known: CachedHashes<'_> = decode_cache(&path, &bytes).unwrap_or_default();
    let mut entries = parallel::map(files, 4096, |(path, stat)| {
        let cached = known.get(<&ByteSlice>::from(path.as_bytes()));
        let valid =
            cached.filter(|(then, entry)| *then == stat_key(stat) && entry.mode == stat.mode);
        Ok(valid.map(|(_, entry)| *entry))
    })?;
    let (unknown, gaps): (Vec<_>, Vec<_>) =
        files.iter().zip(&mut entries).filter(|(_, entry)| entry.is_none()).unzip();
    let cost_bytes: u64 = unknown.iter().map(|(_, stat)| stat.size + OPENING_BYTES).sum();
    // Failures are ignored, so that `status` works in a folder that cannot be written.
    let next = (cost_bytes >= WORTH_KEEPING_BYTES).then(|| NextCache::start(&path).ok()).flatten();
    let next = next.filter(|_| clean_pages(disk, &unknown).unwrap_or(false));

    let read = parallel::map(&unknown, 64, |(path, stat)| match disk.identify(path, stat.mode) {
        Err(error) if error.is_vanished() => Ok(None),
        other => other.map(Some),
    })?;
    for (gap, entry) in gaps.into_iter().zip(read) {
        *gap = entry;
    }
    if let Some(next) = next {
        let _ = next.finish(&path, files, &entries);
    }
    Ok(entries)
}

/// Makes the next write to any of these files change its ctime, even through a memory map. Gives
/// `false` if the file system cannot do that.
fn clean_pages(disk: &Disk, files: &[&(RepoPath, Stat)]) -> Result<bool> {
    // A mount changes the ctime whenever the kernel sends it a page, which it does at each `munmap`.
    if disk.is_live_fuse_mount() {
        return Ok(true);
    }
    if !disk.sync_cleans_pages() {
        return Ok(false);
    }
    match disk.sync_method_for(files.len()) {
        SyncMethod::AllAtOnce => disk.sync_all()?,
        SyncMethod::EachFile => drop(parallel::map(files, 8, |(path, _)| disk.sync_file(path))?),
    }
    Ok(true)
}

fn stat_key(stat: &Stat) -> StatKey {
    (stat.inode, stat.size, stat.mtime_ns as i64, stat.ctime_ns as i64)
}

/// Removes the cache. After a power cut, files may have changed while their times have not.
pub(crate) fn forget(disk: &Disk) {
    let _ = fs::remove_file(disk.state_folder().join(HASHES_FILE));
}

/// The next version of the cache file. Its own ctime serves as the reading of the file system's
/// clock.
struct NextCache {
    path: PathBuf,
    file: File,
    started_ns: i128,
}

impl NextCache {
    fn start(cache: &Path) -> io::Result<Self> {
        let path = cache.with_extension(std::process::id().to_string());
        let file = File::create(&path)?;
        let made = file.metadata()?;
        let started_ns = i128::from(made.ctime()) * 1_000_000_000 + i128::from(made.ctime_nsec());
        Ok(NextCache { path, file, started_ns })
    }

    fn finish(
        mut self,
        cache: &Path,
        files: &[(RepoPath, Stat)],
        entries: &[Option<FileEntry>],
    ) -> io::Result<()> {
        let settled =
            files.iter().zip(entries).filter(|((_, stat), _)| stat.ctime_ns < self.started_ns);
        let kept: CachedHashes<'_> = settled
            .filter_map(|((path, stat), entry)| {
                Some((path.as_bytes().into(), (stat_key(stat), (*entry)?)))
            })
            .collect();
        self.file.write_all(&encode(&kept))?;
        fs::rename(&self.path, cache)
    }
}

impl Drop for NextCache {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// The cache of ids is emptied when it reaches this size.
const REMEMBERED_MAX: usize = 100_000;

/// Recognizes a large file, however it was cut into chunks.
///
/// A large file's id names its list of chunks, and the trunk accepts any list. So a working file may
/// hold the same bytes as a landed file that has another id. To find out, the landed content is cut
/// again as this program would cut it, and the resulting id is cached.
pub(crate) struct Rechunker<'a> {
    cache_path: PathBuf,
    /// Without a store to read from, only cached ids can be recognized.
    contents: Option<&'a ContentStore<'a>>,
    our_ids: Option<HashMap<ContentId, ContentId>>,
    has_learned: bool,
    has_given_up: bool,
}

impl<'a> Rechunker<'a> {
    pub(crate) fn new(disk: &Disk, contents: Option<&'a ContentStore<'a>>) -> Self {
        let cache_path = disk.state_folder().join("recut");
        Rechunker { cache_path, contents, our_ids: None, has_learned: false, has_given_up: false }
    }

    /// Gives `found` the id of a `known` file that has the same bytes, if there is one. A known
    /// file that cannot be read counts as different, so at worst an unchanged file shows as
    /// changed.
    pub(crate) fn recognize(&mut self, found: FileEntry, known: &[Option<FileEntry>]) -> FileEntry {
        let known = known.iter().flatten().filter(|file| file.size == found.size);
        if !found.is_chunked() || known.clone().any(|file| file.content == found.content) {
            return found;
        }
        let same = known.copied().find(|file| self.our_id(file) == Some(found.content));
        same.map_or(found, |file| FileEntry { content: file.content, ..found })
    }

    /// Whether a known file could not be read, so that a file may have gone unrecognized.
    pub(crate) fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    fn our_id(&mut self, file: &FileEntry) -> Option<ContentId> {
        let kept = || read_cache(&self.cache_path);
        let ids = self.our_ids.get_or_insert_with(|| {
            kept().filter(|ids: &HashMap<_, _>| ids.len() < REMEMBERED_MAX).unwrap_or_default()
        });
        if let Some(id) = ids.get(&file.content) {
            return Some(*id);
        }
        let contents = self.contents?;
        if contents.is_local(file) {
            return Some(file.content);
        }
        let bytes = LandedReader { contents, file, offset: 0, ahead: Bytes::new() };
        let ours = match identify_content(bytes, file.mode) {
            Ok(ours) => ours,
            // A content that was never stored, such as a reverted edit, has no other id.
            Err(cause) if is_missing_object(&cause) => return None,
            Err(_) => {
                // No more files are tried, because each of them would wait for the trunk too.
                (self.contents, self.has_given_up) = (None, true);
                return None;
            }
        };
        ids.insert(file.content, ours.content);
        self.has_learned = true;
        Some(ours.content)
    }
}

impl Drop for Rechunker<'_> {
    fn drop(&mut self) {
        if let Some(ids) = self.our_ids.as_ref().filter(|_| self.has_learned) {
            // No sync is needed: a torn file fails its checksum, and the ids are worked out again.
            let _ = fs::write(&self.cache_path, encode(ids));
        }
    }
}

fn is_missing_object(cause: &io::Error) -> bool {
    let cause = cause.get_ref().and_then(|it| it.downcast_ref());
    matches!(cause, Some(Error::Trunk(cause)) if cause.is_missing_object())
}

/// The bytes of a landed file.
struct LandedReader<'a> {
    contents: &'a ContentStore<'a>,
    file: &'a FileEntry,
    offset: u64,
    ahead: Bytes,
}

impl Read for LandedReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ahead.is_empty() && self.offset < self.file.size {
            let next = self.contents.host.read(self.file, self.offset, 8 * BLOB_BYTES_MAX);
            self.ahead = next.map_err(io::Error::other)?;
            self.offset += self.ahead.len() as u64;
        }
        (&mut self.ahead).reader().read(buffer)
    }
}
