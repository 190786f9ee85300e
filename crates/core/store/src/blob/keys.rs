//! Gives each object its key, so that a key which was ever deleted is never needed again.
//!
//! No store can call a deletion back, and one may be carried out at any later time. So a chunk that
//! returns after a purge gets a key that ends in its [generation](Tombstones::generation), as in `ID.1`.

use std::sync::Arc;

use trunkline_model::{ObjectId, Tombstones};

use super::single::SingleStore;
use super::{Area, BlobStore, staging};

/// How a connection knows the tombstones.
#[derive(Clone)]
pub(super) enum KnownTombstones {
    Learned(Tombstones),
    Followed(Arc<dyn Fn() -> Tombstones + Send + Sync>),
}

impl Default for KnownTombstones {
    fn default() -> Self {
        KnownTombstones::Learned(Tombstones::default())
    }
}

impl BlobStore {
    /// An object's first key, relative to the folder or the bucket.
    pub fn key(id: ObjectId) -> String {
        format!("{:02x}/{id}", id.0[0])
    }

    /// From now on, this connection skips each put of a purged object, and uses the new keys of waived chunks.
    pub fn learn(&self, tombstones: &Tombstones) {
        for member in self.members.iter() {
            if let KnownTombstones::Learned(known) = &mut *member.store.known_tombstones.write() {
                *known = known.union(tombstones);
            }
        }
    }

    /// Takes the place of [`Self::learn`] on a node, whose connection must never lag behind the node.
    pub fn follow_tombstones(&self, current: impl Fn() -> Tombstones + Send + Sync + 'static) {
        let followed = KnownTombstones::Followed(Arc::new(current));
        for member in self.members.iter() {
            *member.store.known_tombstones.write() = followed.clone();
        }
    }

    /// The tombstones that this connection knows.
    pub async fn erased(&self) -> Tombstones {
        self.members[0].store.tombstones()
    }

    /// A connection that finds a chunk under an earlier key without copying it to the current one. Such
    /// a key may be deleted at any time, so it must never spare a put.
    pub fn reading_older_keys(&self) -> BlobStore {
        let mut members = self.members.to_vec();
        members.iter_mut().for_each(|member| member.store.reads_older_keys = true);
        BlobStore { members: members.into() }
    }
}

impl SingleStore {
    pub(super) fn tombstones(&self) -> Tombstones {
        match &*self.known_tombstones.read() {
            KnownTombstones::Learned(known) => known.clone(),
            KnownTombstones::Followed(current) => current(),
        }
    }

    /// The key under which to put an object, unless the object has been purged.
    pub(super) fn key_to_write(&self, area: Area, id: ObjectId) -> Option<String> {
        let tombstones = self.tombstones();
        (!tombstones.covers(id)).then(|| area.key(id, tombstones.generation(id)))
    }

    /// The keys under which to look for an object, in that order.
    pub(super) fn keys_to_read(&self, area: Area, id: ObjectId) -> Vec<String> {
        let newest = self.tombstones().generation(id);
        let oldest = if self.reads_older_keys { 0 } else { newest };
        (oldest..=newest).rev().map(|generation| area.key(id, generation)).collect()
    }
}

impl Area {
    pub(super) fn key(self, id: ObjectId, generation: u32) -> String {
        let first = match self {
            Area::Permanent => BlobStore::key(id),
            Area::Staging(week) => format!("{}/{week}/{id}", staging::PREFIX),
        };
        if generation == 0 { first } else { format!("{first}.{generation}") }
    }
}

/// The object and the generation that the last part of a key names.
pub(super) fn parse_name(name: &str) -> Option<(ObjectId, u32)> {
    let (id, generation) = name.split_once('.').unwrap_or((name, "0"));
    Some((id.parse().ok()?, generation.parse().ok()?))
}
