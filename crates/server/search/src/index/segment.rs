//! A segment: some versions of files, their grams, and a copy of their contents.
//!
//! `NAME.index` holds the versions and the grams, and is read whole. `NAME.contents` holds the copy.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use itertools::Itertools;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use trunkline_grep::{FileGrams, GramQuery, Grep, passes_word_filter};
use trunkline_model::{FileEntry, RepoPath, Seq, Tombstones};
use trunkline_protocol::{Error, Result};

use super::checked_file::{read_checked, write_checked};
use super::trigrams::{TrigramFiles, TrigramLists, TrigramLookup, TrigramWriter};
use super::unusable;
use crate::contents::{BatchReader, FileSource, ObjectSupply, next_batch};
use crate::limits::{DISK_RESERVE_BYTES, FILE_WEIGHT_BYTES};
use crate::stored_copy::StoredContents;

/// What a path holds from a snapshot on, as it is given to a new segment.
pub(crate) struct NewVersion<'a> {
    pub(crate) path: RepoPath,
    pub(crate) seq: Seq,
    /// `None` if the path holds no text from then on.
    pub(crate) source: Option<FileSource<'a>>,
    /// Whether it has no source because its content is purged.
    pub(crate) is_purged: bool,
}

/// A version that has the trigrams of a search.
pub(super) struct FoundVersion<'a> {
    pub(super) path: &'a RepoPath,
    pub(super) seq: Seq,
    pub(super) source: FileSource<'a>,
}

#[derive(Encode, Decode)]
struct Version {
    #[n(0)]
    path: RepoPath,
    #[n(1)]
    seq: Seq,
    /// `None` for a deleted file, a link, a binary file or a purged one.
    #[n(2)]
    file: Option<FileEntry>,
    /// Where its objects start and end among the contents.
    #[n(3)]
    offsets: [u64; 2],
    /// Where its filter starts and ends among the word filters.
    #[n(4)]
    filter_offsets: [usize; 2],
    #[n(5)]
    is_purged: bool,
}

#[derive(Encode, Decode)]
struct IndexFile {
    #[n(0)]
    versions: Vec<Version>,
    #[n(1)]
    trigrams: TrigramFiles,
    #[cbor(n(2), with = "minicbor::bytes")]
    word_filters: Vec<u8>,
}

pub(crate) struct Segment {
    pub(super) name: u64,
    pub(super) text_bytes: u64,
    /// Sorted by path and age, and never empty. The trigrams know each by its position here.
    versions: Vec<Version>,
    trigrams: TrigramLists,
    word_filters: Vec<u8>,
    contents: StoredContents,
    /// A number of tombstones, and the positions of the versions that are purged by that many.
    purged: Mutex<(usize, Vec<usize>)>,
}

impl Segment {
    /// The paths of a segment's index and of its contents.
    pub(super) fn files(folder: &Path, name: u64) -> [PathBuf; 2] {
        ["index", "contents"].map(|kind| folder.join(format!("{name:016x}.{kind}")))
    }

    pub(super) fn weight(&self) -> u64 {
        self.text_bytes + FILE_WEIGHT_BYTES * self.versions.len() as u64
    }

    pub(crate) fn build(
        folder: &Path,
        versions: Vec<NewVersion<'_>>,
        supply: &dyn ObjectSupply,
    ) -> Result<Self> {
        let disk = rustix::fs::statvfs(folder).map_err(unusable)?;
        if disk.f_bavail * disk.f_frsize < DISK_RESERVE_BYTES {
            return Err(unusable("its disk has less than 1 GiB free"));
        }
        let name = rand::random();
        let [index_path, contents_path] = Segment::files(folder, name);
        let contents = File::create_new(contents_path).map_err(unusable)?;
        let mut writer = SegmentWriter {
            contents: BufWriter::with_capacity(1 << 18, &contents),
            written_bytes: 0,
            file_grams: FileGrams::default(),
            word_filters: Vec::new(),
            trigrams: TrigramWriter::default(),
            versions: Vec::with_capacity(versions.len()),
        };
        let mut versions = versions.into_iter();
        while versions.len() > 0 {
            let batch = next_batch(&mut versions, |version| version.source.as_ref());
            let sources = batch.iter().filter_map(|version| version.source.as_ref());
            let reader = BatchReader::prefetch(supply, sources)?;
            for version in &batch {
                writer.add(version, &reader).map_err(|cause| {
                    Error::unavailable(format!("cannot index {:?}: {cause}", version.path))
                })?;
            }
        }
        let index = writer.finish().map_err(unusable)?;
        write_checked(&index_path, &index).map_err(unusable)?;
        Segment::assemble(name, index, contents).map_err(unusable)
    }

    pub(super) fn open(folder: &Path, name: u64) -> io::Result<Self> {
        let [index_path, contents_path] = Segment::files(folder, name);
        Segment::assemble(name, read_checked(&index_path)?, File::open(contents_path)?)
    }

    fn assemble(name: u64, index: IndexFile, contents: File) -> io::Result<Self> {
        Ok(Segment {
            name,
            text_bytes: index.versions.iter().filter_map(|version| Some(version.file?.size)).sum(),
            versions: index.versions,
            word_filters: index.word_filters,
            trigrams: TrigramLists::open(index.trigrams).map_err(io::Error::other)?,
            contents: StoredContents::new(contents),
            purged: Mutex::default(),
        })
    }

    /// Whether a read has found the contents damaged.
    pub(crate) fn is_damaged(&self) -> bool {
        self.contents.is_damaged()
    }

    /// Whether a content was left out because it is purged.
    pub(super) fn lacks_purged(&self) -> bool {
        self.versions.iter().any(|version| version.is_purged)
    }

    pub(crate) fn holds_purged(&self, tombstones: &Tombstones) -> bool {
        self.versions.iter().any(|version| tombstones.covers_file(version.file))
    }

    /// The path and the snapshot of each purged version, whether or not it has been erased yet.
    pub(super) fn purged_versions(&self, tombstones: &Tombstones) -> Vec<(&RepoPath, Seq)> {
        let mut purged = self.purged.lock();
        if purged.0 < tombstones.len() {
            let is_purged = |it: &Version| it.is_purged || tombstones.covers_file(it.file);
            *purged = (tombstones.len(), self.versions.iter().positions(is_purged).collect());
        }
        purged.1.iter().map(|at| (&self.versions[*at].path, self.versions[*at].seq)).collect()
    }

    pub(super) fn first_path(&self) -> &RepoPath {
        &self.versions[0].path
    }

    pub(super) fn last_path(&self) -> &RepoPath {
        &self.versions[self.versions.len() - 1].path
    }

    pub(super) fn last_change(&self, path: &RepoPath, seq: Seq) -> Option<Seq> {
        let count =
            self.versions.partition_point(|version| (&version.path, version.seq) <= (path, seq));
        self.versions[..count].last().filter(|last| last.path == *path).map(|last| last.seq)
    }

    /// The text files after a path that may have the grams.
    pub(super) fn find<'a>(
        &'a self,
        lookup: &TrigramLookup,
        word_parts: &GramQuery,
        after: &RepoPath,
    ) -> Result<impl Iterator<Item = FoundVersion<'a>> + use<'a>> {
        let first = self.versions.partition_point(|version| version.path <= *after) as u32;
        let mut numbers = lookup.find(&self.trigrams).map_err(unusable)?;
        numbers.retain(|number| {
            let [start, end] = self.versions[*number as usize].filter_offsets;
            *number >= first
                && start < end
                && passes_word_filter(word_parts, &self.word_filters[start..end])
        });
        Ok(numbers.into_iter().filter_map(|number| {
            let version = &self.versions[number as usize];
            Some(FoundVersion {
                path: &version.path,
                seq: version.seq,
                source: self.source(version)?,
            })
        }))
    }

    /// All versions, for a segment that replaces this one.
    pub(super) fn versions(&self) -> impl Iterator<Item = NewVersion<'_>> {
        self.versions.iter().map(|version| NewVersion {
            path: version.path.clone(),
            seq: version.seq,
            source: self.source(version),
            is_purged: version.is_purged,
        })
    }

    fn source(&self, version: &Version) -> Option<FileSource<'_>> {
        Some(FileSource { file: version.file?, copy: self.contents.copy_at(version.offsets) })
    }
}

struct SegmentWriter<'a> {
    contents: BufWriter<&'a File>,
    written_bytes: u64,
    file_grams: FileGrams,
    word_filters: Vec<u8>,
    trigrams: TrigramWriter,
    versions: Vec<Version>,
}

impl SegmentWriter<'_> {
    fn add(&mut self, version: &NewVersion<'_>, reader: &BatchReader<'_>) -> io::Result<()> {
        let start = self.written_bytes;
        let file = match &version.source {
            Some(source) => self.copy_text(source, reader)?.then_some(source.file),
            None => None,
        };
        let (trigrams, filter) = file
            .map(|_| (self.file_grams.trigrams(), self.file_grams.word_filter()))
            .unwrap_or_default();
        self.trigrams.add_file(trigrams);
        let filter_offsets = [self.word_filters.len(), self.word_filters.len() + filter.len()];
        self.word_filters.extend(filter);
        let (path, offsets) = (version.path.clone(), [start, self.written_bytes]);
        self.versions.push(Version {
            path,
            seq: version.seq,
            file,
            offsets,
            filter_offsets,
            is_purged: version.is_purged,
        });
        Ok(())
    }

    /// Copies a file as far as it is text, and reads its grams. Tells whether anything was copied.
    fn copy_text(&mut self, source: &FileSource<'_>, reader: &BatchReader<'_>) -> io::Result<bool> {
        // The start of a file is held back, since that is where most binary files show what they are.
        const HELD_BYTES_MAX: usize = 4 << 20;
        let (start, mut held) = (self.written_bytes, Vec::new());
        let copy = |packed: &[u8]| {
            if held.len() > HELD_BYTES_MAX {
                self.written_bytes += held.len() as u64;
                self.contents.write_all(&std::mem::take(&mut held))?;
            }
            held.extend((packed.len() as u32).to_le_bytes());
            held.extend(packed);
            Ok(())
        };
        let has_nul =
            self.file_grams.read(&mut reader.open(source.clone(), copy), source.file.size)?;
        // After a failure the file counts as text, and the searches that read it report the cause.
        let is_binary = || {
            matches!(
                Grep::is_searchable(&mut reader.open(source.clone(), |_: &[u8]| Ok(()))),
                Ok(false)
            )
        };
        if has_nul && self.written_bytes == start && is_binary() {
            return Ok(false);
        }
        self.written_bytes += held.len() as u64;
        self.contents.write_all(&held).map(|()| true)
    }

    fn finish(mut self) -> io::Result<IndexFile> {
        self.contents.flush()?;
        let trigrams = self.trigrams.finish().map_err(io::Error::other)?;
        self.word_filters.shrink_to_fit();
        Ok(IndexFile { versions: self.versions, trigrams, word_filters: self.word_filters })
    }
}
