//! Lists the objects that a store holds.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::path::Path;
use trunkline_model::ObjectId;

use super::single::SingleStore;
use super::{Area, BlobStore, Error, keys, staging};

/// One page of an S3 listing, which ends well within a request's time limit.
const PAGE_KEYS: usize = 1000;

/// The objects whose keys share a folder.
#[derive(Debug, Clone, Copy)]
pub enum Section {
    /// The permanent objects whose ids begin with this byte.
    Permanent(u8),
    /// The objects that were staged in this week.
    Staging(u64),
}

impl Section {
    /// The area that the section is a part of.
    pub fn area(self) -> Area {
        match self {
            Section::Permanent(_) => Area::Permanent,
            Section::Staging(week) => Area::Staging(week),
        }
    }

    fn folder(self) -> String {
        match self {
            Section::Permanent(first_byte) => format!("{first_byte:02x}"),
            Section::Staging(week) => format!("{}/{week}", staging::PREFIX),
        }
    }
}

impl BlobStore {
    /// The sorted ids of the objects in a section. No object is read, so some may be damaged.
    pub async fn list_objects(&self, section: Section) -> Result<Vec<ObjectId>, Error> {
        self.list(|store| store.list_objects(section)).await
    }
}

impl SingleStore {
    async fn list_objects(&self, section: Section) -> Result<Vec<ObjectId>, Error> {
        let (tombstones, mut ids) = (self.tombstones(), Vec::new());
        let keys = self.list_keys(section).await?;
        for keys_of_object in Vec::from_iter(keys.chunk_by(|a, b| a.0 == b.0)) {
            let id = keys_of_object[0].0;
            // A read copies a waived chunk from an older key to its current one.
            let is_current = keys_of_object.contains(&(id, tombstones.generation(id)))
                || match self.read_batch(section.area(), vec![id]).await.remove(0).1 {
                    Err(Error::Damaged(_)) => false,
                    found => found?.is_some(),
                };
            ids.extend(is_current.then_some(id));
        }
        Ok(ids)
    }

    /// The object and the generation of each key, sorted by object.
    async fn list_keys(&self, section: Section) -> Result<Vec<(ObjectId, u32)>, Error> {
        if let Some(folder) = &self.folder {
            let names = folder.list(&section.folder()).await?;
            return Ok(names.iter().filter_map(|name| keys::parse_name(name)).collect());
        }
        let prefix = &Path::from(section.folder());
        let (mut ids, mut last) = (Vec::new(), prefix.clone());
        loop {
            let after = &last;
            let list_page = |store: Arc<dyn ObjectStore>| async move {
                let listed = store.list_with_offset(Some(prefix), after).take(PAGE_KEYS);
                listed.map_ok(|object| object.location).try_collect::<Vec<_>>().await
            };
            let mut page = self.multipart_writes.call(list_page).await?;
            ids.extend(page.iter().filter_map(|key| keys::parse_name(key.filename()?)));
            if page.len() < PAGE_KEYS {
                return Ok(ids);
            }
            last = page.swap_remove(PAGE_KEYS - 1);
        }
    }
}
