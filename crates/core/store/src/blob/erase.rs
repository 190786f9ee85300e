//! Erases purged objects from a blob store, and keeps the copies of their tombstones.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{ContentId, Object, ObjectId, Tombstone, Tombstones, TrunkId, codec};

use super::folder::{THREADS, temporary_folder};
use super::single::SingleStore;
use super::{Area, BlobStore, Error, FOUNDERS, revocations, staging};

/// How the name of a tombstone's copy begins. The content's id follows.
const TOMBSTONE_PREFIX: &str = "purged-";

const DELETES_AT_ONCE: usize = 16;

/// No put takes this long, so an older temporary file was left by a crash.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

impl BlobStore {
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

    /// The tombstones of every trunk that has used this store.
    pub async fn tombstones_of_all_trunks(&self) -> Result<Tombstones, Error> {
        let mut all = Tombstones::default();
        for trunk in self.list_named("revocations").await? {
            all = all.union(&self.tombstones_in(&format!("revocations/{trunk}")).await?);
        }
        Ok(all)
    }

    /// Reads the tombstones among these names that `known` lacks.
    pub(super) async fn read_tombstones(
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

    /// The tombstones that [`Self::erase`] has been given.
    pub async fn erased(&self) -> Tombstones {
        self.members[0].store.erased.read().await.clone()
    }

    /// Every trunk that may still be running on this store, except that of `own_folder`, with its tombstones.
    pub(super) async fn other_trunks(
        &self,
        own_folder: &str,
    ) -> Result<Vec<(TrunkId, Tombstones)>, Error> {
        // A trunk that has followed a loss of data has no founders.
        let names =
            [self.list_named(FOUNDERS).await?, self.list_named("positions").await?].concat();
        let mut others = Vec::new();
        for trunk in
            BTreeSet::<TrunkId>::from_iter(names.iter().filter_map(|name| name.parse().ok()))
        {
            let folder = revocations::folder_of(trunk);
            if folder == own_folder {
                continue;
            }
            let names = self.list_named(&folder).await?;
            if !revocations::has_ended(&names) {
                others.push((
                    trunk,
                    self.read_tombstones(&folder, &names, &Tombstones::default()).await?,
                ));
            }
        }
        Ok(others)
    }

    /// Copies the tombstones to `folder`, and then deletes their objects from every area. It succeeds
    /// only if each store does. From now on, this connection silently skips every put of them.
    ///
    /// An object is deleted only if every trunk that uses the store has purged it. The result names
    /// the trunks for which a content has stayed.
    ///
    /// A request that was given up earlier may still arrive, so call this again later.
    pub async fn erase(
        &self,
        folder: &str,
        tombstones: &Tombstones,
    ) -> Result<Vec<TrunkId>, Error> {
        if tombstones.is_empty() {
            return Ok(Vec::new());
        }
        let erase_one = |store: BlobStore| async move {
            let single = &store.members[0].store;
            if !store.erased().await.includes(tombstones) {
                // This waits for the puts that are under way.
                let mut erased = single.erased.write().await;
                *erased = erased.union(tombstones);
            }
            let names = store.list_named(folder).await?;
            let copied = Vec::from_iter(names.iter().filter_map(|name| named_content(name)));
            for tombstone in tombstones.iter() {
                if !copied.contains(&tombstone.content) {
                    store.put_tombstone(folder, tombstone).await?;
                }
            }
            let (mut objects, mut holders) = (tombstones.objects().clone(), Vec::new());
            for (trunk, purged) in store.other_trunks(folder).await? {
                let needed = Vec::from_iter(objects.extract_if(.., |id| !purged.covers(*id)));
                let needs_content =
                    needed.iter().any(|id| tombstones.get(ContentId(id.0)).is_some());
                holders.extend(needs_content.then_some(trunk));
            }
            single.delete_objects(Arc::new(objects)).await.map(|()| holders)
        };
        let outcomes = futures::future::join_all(self.each().into_iter().map(erase_one)).await;
        Ok(outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(bytes).to_le_bytes()
}

fn named_content(name: &str) -> Option<ContentId> {
    name.strip_prefix(TOMBSTONE_PREFIX)?.parse().ok()
}

impl SingleStore {
    async fn delete_objects(&self, objects: Arc<BTreeSet<ObjectId>>) -> Result<(), Error> {
        let weeks = self.list_named(staging::PREFIX).await?;
        let weeks = weeks.iter().filter_map(|week| week.parse().ok().map(Area::Staging));
        let keys = Vec::from_iter(
            weeks
                .chain([Area::Permanent])
                .flat_map(|area| objects.iter().map(move |id| area.key(*id))),
        );
        let Some(folder) = &self.folder else {
            let delete = |key: String| async move { self.delete_named(&key).await };
            return stream::iter(keys)
                .map(Ok)
                .try_for_each_concurrent(DELETES_AT_ONCE, delete)
                .await;
        };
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

/// Gives `None` if the file or the folder does not exist.
fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn delete_file(store: &Path, key: &str) -> io::Result<()> {
    let (path, mut count) = (store.join(key), 0);
    // The general client writes to `KEY#1`, or to the next free number, and a crash leaves that file.
    while if_present(fs::remove_file(store.join(format!("{key}#{}", count + 1))))?.is_some() {
        count += 1;
    }
    match if_present(fs::remove_file(&path))?.is_some() || count > 0 {
        true => trunkline_durable::sync(path.parent().expect("it is inside the store")),
        false => Ok(()),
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
