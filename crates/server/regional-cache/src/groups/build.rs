//! Keeps the groups in step with the head and with what is popular.
//!
//! Each pass cuts the popular files into runs, in path order. A run keeps the group that it had in the
//! last pass unless much of it has changed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use metrics::gauge;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, sleep};
use trunkline_admission::Budget;
use trunkline_model::{BlobGroup, FileEntry, Object, ObjectId, ObjectKind, TreeSource, resolve};
use trunkline_protocol::{Error, PackedObject, Result};

use super::{GroupIndex, start_of};
use crate::RegionalCache;
use crate::limits::{
    GROUP_CHANGE_DIVISOR, GROUP_PASS_PAUSE, GROUP_PASS_PAUSE_FACTOR, GROUP_PLAIN_BYTES_MIN,
    GROUP_RATIO,
};
use crate::objects::Purpose;

impl RegionalCache {
    /// Runs for as long as the cache does. Groups take up to `capacity_bytes` of the objects' memory.
    pub(crate) async fn keep_building_groups(self: Arc<Self>, capacity_bytes: u64) {
        loop {
            self.groups.asked.notified().await;
            let started = Instant::now();
            if let Err(error) = self.build_groups(capacity_bytes).await {
                tracing::info!(%error, "cannot compress popular files together now");
            }
            sleep(GROUP_PASS_PAUSE.min(GROUP_PASS_PAUSE_FACTOR * started.elapsed())).await;
        }
    }

    async fn build_groups(&self, capacity_bytes: u64) -> Result<()> {
        let files = self.popular_files_in_path_order(capacity_bytes * GROUP_RATIO).await?;
        let (index, mut current) = (&self.groups.index, HashSet::new());
        for run in runs(&files) {
            yield_now().await;
            let (similar, bytes) = {
                let index = index.read();
                (index.group_like(run), index.bytes)
            };
            current.extend(similar);
            // The groups that this pass drops make room for the next pass.
            if similar.is_none() && bytes < capacity_bytes {
                self.background.yield_while(|| true).await;
                self.objects.local.set_lent_memory(bytes);
                current.insert(self.build_group(run).await?);
            }
        }
        let mut index = index.write();
        index.retain(&current);
        self.objects.local.set_lent_memory(index.bytes);
        gauge!("trunkline_cache_group_bytes").set(index.bytes as f64);
        Ok(())
    }

    /// A large file gains little from its neighbours, and is left out.
    async fn popular_files_in_path_order(&self, plain_bytes_max: u64) -> Result<Vec<FileEntry>> {
        let (view, popularity) = (self.head_view().await?, self.popularity.clone());
        let ranking = spawn_blocking(move || popularity.ranking()).await.map_err(stopping)?;
        let (mut folders, mut plain_bytes) = (Vec::new(), 0);
        for folder in ranking.iter() {
            tokio::task::coop::consume_budget().await;
            let mut files =
                resolve(self, |trees: &dyn TreeSource| folder.files(&view, trees)).await?;
            files.retain(|file| file.size <= GROUP_PLAIN_BYTES_MIN);
            plain_bytes += files.iter().map(|file| file.size).sum::<u64>();
            if plain_bytes > plain_bytes_max {
                break;
            }
            folders.push((&folder.rank.folder, files));
        }
        folders.sort_unstable_by_key(|(path, _)| *path);
        Ok(folders.into_iter().flat_map(|(_, files)| files).collect())
    }

    async fn build_group(&self, run: &[FileEntry]) -> Result<u32> {
        let ids = Vec::from_iter(run.iter().map(|file| ObjectId::from(file.content)));
        let distinct = HashSet::<_>::from_iter(ids.clone()).into_iter().collect();
        let objects = self.objects.get(distinct, Purpose::Background, Budget::unlimited());
        let objects: Vec<Object> = objects.try_concat().await?;
        let sizes =
            Vec::from_iter(objects.iter().map(|object| (object.id(), object.packed().len())));
        let pack = move || {
            let mut by_id =
                HashMap::<_, _>::from_iter(objects.iter().map(|object| (object.id(), object)));
            let blobs =
                Vec::from_iter(ids.iter().filter_map(|id| by_id.remove(id)).map(Object::unpack));
            let is_valid = blobs.iter().all(|blob| blob.kind == ObjectKind::Blob)
                && objects.iter().map(Object::plain_len).sum::<usize>()
                    <= BlobGroup::PLAIN_BYTES_MAX;
            let id = blobs.first().filter(|_| is_valid)?.id;
            Some(PackedObject { id, packed: BlobGroup::pack(&blobs)? })
        };
        let group = spawn_blocking(pack).await.map_err(stopping)?;
        let mismatch =
            || Error::invalid("a content is not what the trunk says; run `trunkline verify`");
        Ok(self.groups.index.write().insert(group.ok_or_else(mismatch)?, sizes))
    }
}

impl GroupIndex {
    /// A group that has nearly the same members as the run.
    fn group_like(&self, run: &[FileEntry]) -> Option<u32> {
        let ids = Vec::from_iter(run.iter().map(|file| ObjectId::from(file.content)));
        let (number, _) = self.shares(&ids).into_iter().max_by_key(|(_, bytes)| *bytes)?;
        let wanted = HashSet::<_>::from_iter(
            run.iter().map(|file| (file.content.into(), file.size as usize)),
        );
        let held = HashSet::from_iter(self.parsed(number).members());
        let changed_bytes: usize = wanted.symmetric_difference(&held).map(|(_, size)| size).sum();
        let wanted_bytes: usize = wanted.iter().map(|(_, size)| size).sum();
        (changed_bytes <= wanted_bytes / GROUP_CHANGE_DIVISOR).then_some(number)
    }
}

/// A run's end depends on its last file's id, so that an edit seldom moves the ends of later runs.
fn runs(files: &[FileEntry]) -> Vec<&[FileEntry]> {
    let (mut count, mut bytes) = (0, 0);
    let ends_run = |file: &FileEntry| {
        (count, bytes) = (count + 1, bytes + file.size);
        let draw = u64::from_le_bytes(start_of(file.content.into())) % GROUP_PLAIN_BYTES_MIN;
        let is_last = (bytes >= GROUP_PLAIN_BYTES_MIN && draw < file.size)
            || bytes + GROUP_PLAIN_BYTES_MIN > BlobGroup::PLAIN_BYTES_MAX as u64
            || count == BlobGroup::MEMBERS_MAX;
        if is_last {
            (count, bytes) = (0, 0);
        }
        is_last
    };
    files.split_inclusive(ends_run).collect()
}

fn stopping(_: tokio::task::JoinError) -> Error {
    Error::unavailable("the cache is stopping")
}
