//! Erases purged objects from a blob store, and keeps the copies of their tombstones.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{ContentId, Object, ObjectId, Tombstone, Tombstones, codec};

use super::folder::{THREADS, delete_file, if_present, temporary_folder};
use super::single::SingleStore;
use super::{Area, BlobStore, Error, hidden_copies, staging};

/// How the name of a tombstone's copy begins. The content's id follows.
const TOMBSTONE_PREFIX: &str = "purged-";

const DELETES_AT_ONCE: usize = 16;

/// No put takes this long, so an older temporary file was left by a crash.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

impl BlobStore {
    /// The permanent area, and each week of staging that holds anything.
    pub async fn areas(&self) -> Result<Vec<Area>, Error> {
        self.list(SingleStore::areas).await
    }

    /// Durably keeps a copy of a tombstone among the named values in `folder`.
    pub async fn put_tombstone(&self, folder: &str, tombstone: &Tombstone) -> Result<(), Error> {
        let (name, bytes) =
            (format!("{folder}/{TOMBSTONE_PREFIX}{}", tombstone.content), codec::encode(tombstone));
        // A damaged copy would leave a secret in place, or change Git's ids.
        self.put_named(&name, [&checksum(&bytes)[..], &bytes].concat().into()).await
    }

    /// The tombstones whose copies are in `folder`.
    pub async fn tombstones_in(&self, folder: &str) -> Result<Tombstones, Error> {
        self.read_tombstones(folder, &self.list_named(folder).await?, &Tombstones::default()).await
    }

    /// Reads the tombstones among these names that `known` lacks.
    pub(crate) async fn read_tombstones(
        &self,
        folder: &str,
        names: &[String],
        known: &Tombstones,
    ) -> Result<Tombstones, Error> {
        let mut found = Vec::new();
        for name in names {
            if named_content(name).is_none_or(|content| known.get(content).is_some()) {
                continue;
            }
            let name = format!("{folder}/{name}");
            let copy = self.get_named(&name).await?.unwrap_or_default();
            let intact =
                copy.split_first_chunk().filter(|(stated, bytes)| **stated == checksum(bytes));
            let tombstone = intact.and_then(|(_, bytes)| codec::decode::<Tombstone>(bytes).ok());
            let damaged =
                || Error::Unavailable(format!("{name} is damaged; delete it, or put back a copy"));
            found.push(tombstone.ok_or_else(damaged)?);
        }
        Ok(found.into_iter().collect())
    }

    /// [Learns](Self::learn) the tombstones, and copies those to `folder` that it lacks.
    pub async fn put_tombstones(&self, folder: &str, tombstones: &Tombstones) -> Result<(), Error> {
        if tombstones.is_empty() {
            return Ok(());
        }
        self.learn(tombstones);
        let copied = self.copied_contents(folder).await?;
        for tombstone in tombstones.iter() {
            if !copied.contains(&tombstone.content) {
                self.put_tombstone(folder, tombstone).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn copied_contents(&self, folder: &str) -> Result<BTreeSet<ContentId>, Error> {
        Ok(self.list_named(folder).await?.iter().filter_map(|name| named_content(name)).collect())
    }

    /// Deletes the purged objects from every area of a store that no trunk uses, such as a backup.
    ///
    /// A put that was given up earlier may still arrive, so call this again later.
    pub async fn delete_purged(&self, tombstones: &Tombstones) -> Result<(), Error> {
        self.learn(tombstones);
        self.delete_purged_by_all(&[tombstones]).await
    }

    /// The part of [`Self::delete_purged`] whose success no read can check: unfinished uploads and old versions.
    pub async fn delete_hidden_copies(&self, tombstones: &Tombstones) -> Result<(), Error> {
        let doomed = given_up_by_all(&[tombstones]);
        for store in self.members.iter().map(|member| &member.store) {
            let (clients, areas) = (&store.bucket_clients, store.areas().await?);
            hidden_copies::abort_uploads(clients, &areas, &doomed).await?;
            hidden_copies::delete_versions(clients, &doomed).await?;
        }
        Ok(())
    }

    /// Deletes from each store the objects that all of these sets have purged.
    pub(crate) async fn delete_purged_by_all(&self, sets: &[&Tombstones]) -> Result<(), Error> {
        for member in self.members.iter() {
            member.store.delete_purged_by_all(sets).await?;
        }
        Ok(())
    }
}

fn given_up_by_all(sets: &[&Tombstones]) -> hidden_copies::Generations {
    let objects = sets[0].objects().iter().filter(|id| sets.iter().all(|set| set.covers(**id)));
    let generations = |&id: &ObjectId| {
        let newest = sets.iter().map(|set| set.generation(id)).min().unwrap_or(0);
        (0..=newest).map(move |generation| (id, generation))
    };
    objects.flat_map(generations).collect()
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(bytes).to_le_bytes()
}

fn named_content(name: &str) -> Option<ContentId> {
    name.strip_prefix(TOMBSTONE_PREFIX)?.parse().ok()
}

impl SingleStore {
    async fn areas(&self) -> Result<Vec<Area>, Error> {
        let weeks = self.list_named(staging::PREFIX).await?;
        let weeks = weeks.iter().filter_map(|week| week.parse().ok().map(Area::Staging));
        Ok(weeks.chain([Area::Permanent]).collect())
    }

    /// Deletes the keys that each of these sets has given up for good.
    async fn delete_purged_by_all(&self, sets: &[&Tombstones]) -> Result<(), Error> {
        let doomed = given_up_by_all(sets);
        if doomed.is_empty() {
            return Ok(());
        }
        if *self.puts_under_way.read().await != sets[0].len() {
            *self.puts_under_way.write().await = sets[0].len();
        }
        let areas = self.areas().await?;
        let keys = hidden_copies::keys_in(&areas, &doomed);
        let Some(folder) = &self.folder else {
            let delete = |key: String| async move { self.delete_named(&key).await };
            // A missing right for the hidden copies must not keep the visible ones.
            let aborted = hidden_copies::abort_uploads(&self.bucket_clients, &areas, &doomed).await;
            stream::iter(keys).map(Ok).try_for_each_concurrent(DELETES_AT_ONCE, delete).await?;
            return aborted
                .and(hidden_copies::delete_versions(&self.bucket_clients, &doomed).await);
        };
        let objects = Arc::new(BTreeSet::from_iter(doomed.into_iter().map(|(id, _)| id)));
        // The temporary files go first, because a put that is still under way renames one.
        let temporary = Vec::from_iter((0..THREADS).map(|number| vec![(number, objects.clone())]));
        let delete_temporary = |path: &Path, batch: &[(usize, Arc<BTreeSet<ObjectId>>)]| {
            delete_temporary_files(&temporary_folder(path, batch[0].0), &batch[0].1)
        };
        folder.run_on_threads(temporary, delete_temporary).await?;
        let batches = keys.chunks(DELETES_AT_ONCE).map(<[_]>::to_vec).collect();
        let delete =
            |path: &Path, keys: &[String]| keys.iter().try_for_each(|key| delete_file(path, key));
        folder.run_on_threads(batches, delete).await
    }
}

fn delete_temporary_files(folder: &Path, objects: &BTreeSet<ObjectId>) -> io::Result<()> {
    let delete_if_due = |path: &Path| {
        let age = fs::metadata(path)?.modified()?.elapsed().unwrap_or_default();
        if age > ABANDONED_AFTER
            || Object::identify(&fs::read(path)?).is_some_and(|id| objects.contains(&id))
        {
            fs::remove_file(path)?;
            trunkline_durable::sync(folder)?;
        }
        Ok(())
    };
    for entry in if_present(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        // The folder may have had other uses, and their files must never be deleted.
        if entry.file_name().as_encoded_bytes().starts_with(b".tmp") {
            if_present(delete_if_due(&entry.path()))?;
        }
    }
    Ok(())
}
