//! Which bundle holds which object, and which bundle to evict next. It does no I/O.
//!
//! The bundle that has been read least for its size is evicted first. Old reads count less and
//! less, and the newest bundles are spared until they have had a chance to be read.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use trunkline_model::{ObjectId, TrunkId};

use super::file::{Bundle, Row};
use super::tag::Tag;
use crate::limits::{
    BUNDLE_HALF_LIFE_CAPACITIES, INDEXED_OBJECT_BYTES, INDEXED_OBJECTS_FLOOR, NEW_BUNDLES_DIVISOR,
};

/// Where a packed object lies.
#[derive(Debug, Clone)]
pub(crate) struct BundledObject {
    pub bundle: Arc<Bundle>,
    pub(super) id: ObjectId,
    pub(super) position: u32,
    pub(super) range: Range<u32>,
    pub(super) tag: Tag,
}

impl BundledObject {
    pub fn packed_bytes(&self) -> u64 {
        self.range.len() as u64
    }
}

/// One object of a bundle. There are millions of these, so it is kept at 44 bytes.
struct Entry {
    id: ObjectId,
    /// The object starts where the one before it ends.
    end: u32,
    tag: Tag,
}

struct IndexedBundle {
    bundle: Arc<Bundle>,
    entries: Vec<Entry>,
    disk_bytes: u64,
    /// The bytes that were written to the bundle or read from it, halved from time to time.
    used_bytes: u64,
    /// The index's `written_bytes` after the last write to this bundle.
    written_at: u64,
}

/// Names an [`Entry`].
#[derive(Clone, Copy, PartialEq, Eq)]
struct Address {
    bundle: u32,
    position: u32,
}

#[derive(Default)]
pub(super) struct BundleIndex {
    pub capacity_bytes: u64,
    /// Hashed by id. The ids stay in the entries, so that the table's empty slots are small.
    addresses: HashTable<Address>,
    hasher: RandomState,
    bundles: HashMap<u32, IndexedBundle>,
    disk_bytes: u64,
    object_count: usize,
    written_bytes: u64,
    used_bytes_since_halving: u64,
}

impl BundleIndex {
    pub fn with_room_for(object_count: usize) -> Self {
        BundleIndex { addresses: HashTable::with_capacity(object_count), ..Self::default() }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    /// Enters a bundle that has no objects yet.
    pub fn add(&mut self, bundle: Arc<Bundle>) {
        let (entries, disk_bytes, used_bytes) = Default::default();
        let (number, written_at) = (bundle.number, self.written_bytes);
        self.bundles
            .insert(number, IndexedBundle { bundle, entries, disk_bytes, used_bytes, written_at });
    }

    /// Enters the objects that were appended to a bundle, unless it has been evicted meanwhile.
    pub fn extend(
        &mut self,
        number: u32,
        objects: impl ExactSizeIterator<Item = (Row, Tag)>,
        disk_bytes: u64,
    ) {
        let Some(indexed) = self.bundles.get_mut(&number) else { return };
        let (first, start) =
            (indexed.entries.len(), indexed.entries.last().map_or(0, |last| last.end));
        let mut end = start;
        indexed.entries.reserve_exact(objects.len());
        for ((id, size), tag) in objects {
            end += size;
            indexed.entries.push(Entry { id, end, tag });
        }
        self.disk_bytes = self.disk_bytes - indexed.disk_bytes + disk_bytes;
        self.object_count += indexed.entries.len() - first;
        self.written_bytes += u64::from(end - start);
        (indexed.disk_bytes, indexed.written_at) = (disk_bytes, self.written_bytes);

        // An object may be entered twice. Either copy will do, and the other remains if one is evicted.
        let (bundles, hasher) = (&self.bundles, &self.hasher);
        let rehash = |address: &Address| hasher.hash_one(entry(bundles, *address).id);
        for (position, new) in (0..).zip(&bundles[&number].entries).skip(first) {
            let address = Address { bundle: number, position };
            self.addresses.insert_unique(hasher.hash_one(new.id), address, rehash);
        }
        self.record_use(number, u64::from(end - start));
    }

    /// Finding an object counts as so many reads.
    pub fn find(&mut self, trunk: TrunkId, id: ObjectId, reads: u64) -> Option<BundledObject> {
        let Address { bundle: number, position } = self.address(trunk, id)?;
        let IndexedBundle { bundle, entries, .. } = &self.bundles[&number];
        let Entry { end, tag, .. } = entries[position as usize];
        let start = entries[..position as usize].last().map_or(0, |before| before.end);
        let object = BundledObject { bundle: bundle.clone(), id, position, range: start..end, tag };
        self.record_use(number, reads * u64::from(end - start));
        Some(object)
    }

    pub fn set_tag(&mut self, object: &BundledObject, tag: Tag) {
        if let Some(indexed) = self.bundles.get_mut(&object.bundle.number) {
            indexed.entries[object.position as usize].tag = tag;
        }
    }

    /// Forgets a bundle. The caller removes its files.
    pub fn remove(&mut self, number: u32) -> Option<Arc<Bundle>> {
        let IndexedBundle { bundle, entries, disk_bytes, .. } = self.bundles.remove(&number)?;
        for (position, entry) in (0..).zip(&entries) {
            let is_this = |address: &Address| *address == Address { bundle: number, position };
            let found = self.addresses.find_entry(self.hasher.hash_one(entry.id), is_this);
            found.ok().expect("every entry has an address").remove();
        }
        self.disk_bytes -= disk_bytes;
        self.object_count -= entries.len();
        Some(bundle)
    }

    /// Forgets each bundle that has such an object, or bytes beyond its entries, as a crash can leave
    /// them. The caller removes their files.
    pub fn remove_holders(&mut self, is_purged: impl Fn(ObjectId) -> bool) -> Vec<Arc<Bundle>> {
        let holders = self.bundles.values().filter(|IndexedBundle { bundle, entries, .. }| {
            entries.iter().any(|entry| is_purged(entry.id))
                || bundle.object_bytes() > entries.last().map_or(0, |last| last.end.into())
        });
        let numbers = Vec::from_iter(holders.map(|indexed| indexed.bundle.number));
        numbers.into_iter().filter_map(|number| self.remove(number)).collect()
    }

    /// Forgets bundles until the rest fit `limit_bytes` and the index. The caller removes their files.
    pub fn evict(&mut self, limit_bytes: u64) -> Vec<Arc<Bundle>> {
        let objects_max = INDEXED_OBJECTS_FLOOR.max((limit_bytes / INDEXED_OBJECT_BYTES) as usize);
        let is_over =
            |index: &Self| index.disk_bytes > limit_bytes || index.object_count > objects_max;
        if !is_over(self) {
            return Vec::new();
        }
        let rank = |(number, indexed): (&u32, &IndexedBundle)| {
            let is_new =
                self.written_bytes - indexed.written_at < limit_bytes / NEW_BUNDLES_DIVISOR;
            // This is rounded to eighths, so that of the bundles that nobody has read, the oldest goes.
            let reads = (16 * indexed.used_bytes / indexed.disk_bytes.max(1)).div_ceil(2);
            (is_new, reads, *number)
        };
        let mut ranks = Vec::from_iter(self.bundles.iter().map(rank));
        ranks.sort_unstable();
        let evict = |(_, _, number)| is_over(self).then(|| self.remove(number))?;
        ranks.into_iter().map_while(evict).collect()
    }

    fn address(&self, trunk: TrunkId, id: ObjectId) -> Option<Address> {
        let is_wanted = |address: &Address| {
            let IndexedBundle { bundle, entries, .. } = &self.bundles[&address.bundle];
            entries[address.position as usize].id == id && bundle.trunk == trunk
        };
        self.addresses.find(self.hasher.hash_one(id), is_wanted).copied()
    }

    fn record_use(&mut self, number: u32, bytes: u64) {
        self.bundles.get_mut(&number).expect("it was just used").used_bytes += bytes;
        self.used_bytes_since_halving += bytes;
        if self.used_bytes_since_halving / BUNDLE_HALF_LIFE_CAPACITIES > self.capacity_bytes {
            self.used_bytes_since_halving = 0;
            self.bundles.values_mut().for_each(|indexed| indexed.used_bytes /= 2);
        }
    }
}

fn entry(bundles: &HashMap<u32, IndexedBundle>, address: Address) -> &Entry {
    &bundles[&address.bundle].entries[address.position as usize]
}
