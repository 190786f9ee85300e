//! The thread that appends objects to a disk cache's newest segment, and evicts the oldest segment.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::{fs, io};

use tokio::sync::oneshot;
use trunkline_model::{Object, Tombstones};

use super::segment::{self, Segment, stored_bytes};
use super::writeback::Writeback;
use super::{CacheState, count_errors};

/// Space is reclaimed one segment at a time, and each segment is an open file.
const SEGMENTS: u64 = 128;
pub(super) const SEGMENT_BYTES_MIN: u64 = 2 << 20;
/// Offsets have 32 bits, and a segment's last batch may go beyond its size.
const SEGMENT_BYTES_MAX: u64 = 2 << 30;
/// One write takes the objects that are queued, up to about this size.
const BATCH_BYTES: u64 = 1 << 20;
/// The cache leaves a 32nd of its capacity free on its disk, and at least this much. A replica may be
/// using the same disk.
const FREE_BYTES_MIN: u64 = 64 << 20;

pub(super) enum Task {
    Write(Object),
    /// Answered once the earlier tasks are done.
    Flush(oneshot::Sender<()>),
    /// Answered once no file holds a purged object.
    Erase(Tombstones, oneshot::Sender<io::Result<()>>),
}

/// The memory that an object holds while it waits for the writer.
pub(super) fn queued_bytes(object: &Object) -> usize {
    size_of::<Task>() + object.packed().len()
}

pub(super) struct Writer {
    folder: PathBuf,
    capacity_bytes: u64,
    state: Arc<CacheState>,
    writeback: Writeback,
    next_number: u32,
    /// Only the first of a series of failures is logged.
    is_failing: bool,
    /// These objects are never written again.
    erased: Tombstones,
}

impl Writer {
    /// Loads the index of every segment in the folder.
    pub(super) fn open(
        folder: PathBuf,
        capacity_bytes: u64,
        state: Arc<CacheState>,
    ) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        let numbers = segment::numbers_in(&folder)?;
        let next_number = numbers.last().map_or(0, |last| last + 1);
        for number in numbers {
            match Segment::open(&folder, number, &state.index) {
                Ok(segment) => drop(state.segments.write().insert(number, Arc::new(segment))),
                Err(cause) => tracing::warn!(?folder, number, %cause, "cannot open a segment"),
            }
        }
        let writeback = Writeback::start(folder.clone())?;
        let writer = Writer {
            folder,
            capacity_bytes,
            state,
            writeback,
            next_number,
            is_failing: false,
            erased: Tombstones::default(),
        };
        // The capacity may be smaller than in the last run.
        writer.evict_for(0);
        Ok(writer)
    }

    pub(super) fn run(mut self, tasks: &mpsc::Receiver<Task>) {
        while let Ok(first) = tasks.recv() {
            let (mut objects, mut flushes, mut bytes) = (Vec::new(), Vec::new(), 0);
            for task in std::iter::once(first).chain(tasks.try_iter()) {
                match task {
                    Task::Write(object) => {
                        bytes += queued_bytes(&object);
                        objects.push(object);
                    }
                    Task::Flush(done) => flushes.push(done),
                    Task::Erase(tombstones, done) => {
                        self.erased = self.erased.union(&tombstones);
                        done.send(super::erase::erase(&self.folder, &self.state, &self.erased))
                            .ok();
                    }
                }
                if bytes as u64 >= BATCH_BYTES {
                    break;
                }
            }
            self.write_or_drop(objects);
            self.state.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
            flushes.into_iter().for_each(|done| done.send(()).unwrap_or_default());
        }
    }

    fn write_or_drop(&mut self, mut objects: Vec<Object>) {
        objects.retain(|object| stored_bytes(object) <= self.capacity_bytes / 4);
        objects.retain(|object| !self.erased.covers(object.id()));
        if objects.is_empty() {
            return;
        }
        let outcome = self.write(&objects);
        if let Err(cause) = &outcome {
            count_errors(objects.len());
            if !self.is_failing {
                tracing::warn!(folder = ?self.folder, %cause, "cannot write to the disk cache");
            }
        }
        self.is_failing = outcome.is_err();
    }

    fn write(&mut self, objects: &[Object]) -> io::Result<()> {
        let bytes = objects.iter().map(stored_bytes).sum();
        self.evict_for(bytes);
        fs::create_dir_all(&self.folder)?;
        // On a disk that is smaller than the capacity, new objects replace old ones all the same.
        if !self.has_free_space()? {
            self.evict_oldest();
            if !self.has_free_space()? {
                return Err(io::Error::other("its disk is nearly full"));
            }
        }
        self.segment_with_room()?.append(objects, &self.state.index)?;
        self.writeback.note_written(bytes as usize);
        Ok(())
    }

    fn segment_with_room(&mut self) -> io::Result<Arc<Segment>> {
        let bytes_max =
            (self.capacity_bytes / SEGMENTS).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX);
        let newest = self.state.segments.read().values().next_back().cloned();
        if let Some(newest) = newest.filter(|newest| newest.bytes() < bytes_max) {
            return Ok(newest);
        }
        // A number is never used twice in a run, so a reader cannot take a new segment for an evicted one.
        let number = self.next_number;
        self.next_number = number + 1;
        let segment = Arc::new(Segment::open(&self.folder, number, &self.state.index)?);
        self.state.segments.write().insert(number, segment.clone());
        Ok(segment)
    }

    fn has_free_space(&self) -> io::Result<bool> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        Ok(free_bytes >= FREE_BYTES_MIN.max(self.capacity_bytes / 32))
    }

    /// Evicts until `bytes` more fit in the capacity.
    fn evict_for(&self, bytes: u64) {
        let used_bytes =
            || self.state.segments.read().values().map(|segment| segment.bytes()).sum::<u64>();
        while used_bytes() > self.capacity_bytes - bytes {
            self.evict_oldest();
        }
    }

    fn evict_oldest(&self) {
        let oldest = self.state.segments.read().values().next().cloned();
        if let Some(oldest) = oldest {
            self.state.index.remove_segment(oldest.number());
            self.state.segments.write().remove(&oldest.number());
            oldest.delete();
        }
    }
}
