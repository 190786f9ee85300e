//! The cache's lasting form: compressed objects, in files of a few MiB that are called bundles.
//!
//! Objects are appended as they arrive, so files that were fetched together are read together. A
//! bundle is the unit of eviction. Nothing in the folder depends on its path or on the machine, and
//! nothing in it is trusted: each process checks an object against its id before it first uses it.

mod batch;
mod erase;
mod file;
mod index;
mod tag;

use std::collections::HashMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use trunkline_model::{ObjectId, Tombstones, TrunkId};
use trunkline_protocol::PackedObject;

use crate::limits::{BUNDLE_BYTES, BUNDLE_OBJECTS_MAX, BUNDLES_MIN, COUNTED_READS_MAX};
pub(crate) use file::Bundle;
use index::BundleIndex;
pub(crate) use index::BundledObject;
use tag::{Tag, TagKey};

pub(crate) struct Bundles {
    folder: PathBuf,
    index: Mutex<BundleIndex>,
    /// The bundles that have room, and that no thread is writing to.
    unfilled: Mutex<Vec<UnfilledBundle>>,
    next_number: AtomicU32,
    tag_key: TagKey,
    /// No bundle takes these objects any more. Each write holds the lock while it is under way.
    tombstones: RwLock<HashMap<TrunkId, Tombstones>>,
}

struct UnfilledBundle {
    bundle: Arc<Bundle>,
    object_count: usize,
}

/// Whether objects have been checked against their ids.
#[derive(Clone, Copy)]
pub(crate) enum Verified {
    Yes,
    /// They are checked when they are first read.
    NotYet,
}

impl Bundles {
    /// Indexes the bundles in `folder`, and removes those that are damaged or of another version.
    /// The capacity is 0 until it is set.
    pub fn load(folder: &Path) -> io::Result<Self> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(folder)? {
            numbers.extend(Bundle::number_of(&entry?.path()));
        }
        numbers.sort_unstable();
        numbers.dedup();
        // A machine that has just booted from an image waits for its disk at each table.
        let opened: Vec<_> =
            numbers.par_iter().filter_map(|number| Bundle::open(folder, *number)).collect();
        let mut index = BundleIndex::with_room_for(opened.iter().map(|(_, rows)| rows.len()).sum());
        // Loading must not age the bundles that come first.
        index.capacity_bytes = u64::MAX;
        for (bundle, rows) in opened {
            let (number, disk_bytes) = (bundle.number, bundle.disk_bytes(rows.len()));
            index.add(Arc::new(bundle));
            index.extend(number, rows.into_iter().map(|row| (row, Tag::UNVERIFIED)), disk_bytes);
        }
        index.capacity_bytes = 0;
        Ok(Bundles {
            folder: folder.to_owned(),
            index: Mutex::new(index),
            unfilled: Mutex::default(),
            next_number: numbers.last().map_or(0, |last| last.wrapping_add(1)).into(),
            tag_key: TagKey::random()?,
            tombstones: RwLock::default(),
        })
    }

    /// Takes effect with the next write or eviction.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.index.lock().capacity_bytes = capacity_bytes;
    }

    pub fn disk_bytes(&self) -> u64 {
        self.index.lock().disk_bytes()
    }

    /// Where each of the objects is. This counts as a read of those that are found.
    pub fn find(
        &self,
        trunk: TrunkId,
        ids: impl IntoIterator<Item = ObjectId>,
    ) -> Vec<Option<BundledObject>> {
        let mut index = self.index.lock();
        ids.into_iter().map(|id| index.find(trunk, id, 1)).collect()
    }

    /// Those of the objects that are here, in the order of the disk. This counts no read.
    pub fn peek(&self, trunk: TrunkId, ids: Vec<ObjectId>) -> Vec<BundledObject> {
        let mut index = self.index.lock();
        let mut found = Vec::from_iter(ids.into_iter().filter_map(|id| index.find(trunk, id, 0)));
        drop(index);
        found.sort_unstable_by_key(|object| (object.bundle.number, object.position));
        found
    }

    /// Counts a read of objects that a caller may get from an uncompressed copy. Otherwise the most
    /// popular objects would look unused here. A sample of a long list is enough.
    pub fn count_reads(&self, trunk: TrunkId, ids: impl ExactSizeIterator<Item = ObjectId>) {
        let (step, mut index) = (ids.len().div_ceil(COUNTED_READS_MAX).max(1), self.index.lock());
        for id in ids.step_by(step) {
            index.find(trunk, id, step as u64);
        }
    }

    /// Keeps the objects, and evicts others if necessary. It gives the last bundle that it wrote to,
    /// and uses `buffer` as scratch space.
    pub fn write(
        &self,
        trunk: TrunkId,
        mut objects: &[PackedObject],
        verified: Verified,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Option<Arc<Bundle>>> {
        let tombstones = self.tombstones.read();
        let has_purged = |known: &Tombstones| objects.iter().any(|object| known.covers(object.id));
        if objects.is_empty() || tombstones.get(&trunk).is_some_and(has_purged) {
            return Ok(None);
        }
        let full_bytes = BUNDLE_BYTES.min(self.index.lock().capacity_bytes / BUNDLES_MIN);
        let mut last_bundle = None;
        while !objects.is_empty() {
            let UnfilledBundle { bundle, mut object_count } = self.take_unfilled(trunk)?;
            let mut room_bytes = full_bytes as i64;
            let fitting =
                objects.iter().take(BUNDLE_OBJECTS_MAX - object_count).take_while(|object| {
                    let has_room = room_bytes >= 0;
                    room_bytes -= object.packed.len() as i64;
                    has_room
                });
            let part = objects.split_off(..fitting.count()).expect("they were counted");
            let appended = bundle.append(part, buffer);
            if appended.is_err() {
                // Its two files may now disagree.
                self.index.lock().remove(bundle.number);
                bundle.remove();
            }
            appended?;
            let entries = Vec::from_iter(part.iter().map(|PackedObject { id, packed }| {
                let tag = match verified {
                    Verified::Yes => self.tag_key.tag(*id, packed, buffer),
                    Verified::NotYet => Tag::UNVERIFIED,
                };
                ((*id, packed.len() as u32), tag)
            }));
            object_count += part.len();
            let disk_bytes = bundle.disk_bytes(object_count);
            self.index.lock().extend(bundle.number, entries.into_iter(), disk_bytes);
            last_bundle = Some(bundle.clone());
            if disk_bytes < full_bytes && object_count < BUNDLE_OBJECTS_MAX {
                self.unfilled.lock().push(UnfilledBundle { bundle, object_count });
            }
        }
        self.evict();
        Ok(last_bundle)
    }

    /// Removes the least popular bundles until the rest fit the capacity.
    pub fn evict(&self) {
        let capacity_bytes = self.index.lock().capacity_bytes;
        self.evict_down_to(capacity_bytes);
    }

    pub fn evict_down_to(&self, limit_bytes: u64) {
        let evicted = self.index.lock().evict(limit_bytes);
        evicted.iter().for_each(|bundle| self.remove_files(bundle));
    }

    /// Drops a bundle that failed a check, unless it was evicted while it was being read.
    pub fn discard(&self, bundle: &Bundle) {
        if self.index.lock().remove(bundle.number).is_some() {
            tracing::warn!(path = %bundle.path.display(), "dropping a damaged or missing file");
            metrics::counter!("trunkline_cache_damaged_total").increment(1);
            self.remove_files(bundle);
        }
    }

    fn remove_files(&self, bundle: &Bundle) {
        self.unfilled.lock().retain(|unfilled| unfilled.bundle.number != bundle.number);
        bundle.remove();
    }

    /// Each thread writes to a bundle of its own, so that writers never wait for each other.
    fn take_unfilled(&self, trunk: TrunkId) -> io::Result<UnfilledBundle> {
        let take = || {
            let mut all = self.unfilled.lock();
            let position = all.iter().rposition(|unfilled| unfilled.bundle.trunk == trunk)?;
            Some(all.remove(position))
        };
        while let Some(unfilled) = take() {
            if unfilled.bundle.is_tampered_with() {
                self.discard(&unfilled.bundle);
            } else if !unfilled.bundle.is_removed() {
                return Ok(unfilled);
            }
        }
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let bundle = Arc::new(Bundle::create(&self.folder, number, trunk)?);
        self.index.lock().add(bundle.clone());
        Ok(UnfilledBundle { bundle, object_count: 0 })
    }
}
