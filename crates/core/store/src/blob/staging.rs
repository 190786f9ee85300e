//! Staging: the part of the blob store that holds contents which have not landed.
//!
//! A staged object has the key `staging/WEEK/ID`. The caller numbers the weeks. Apart from a purge,
//! deleting a week's prefix is the only way in which an object leaves the blob store, and no permanent
//! key has that prefix.

use std::sync::Arc;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;
use trunkline_model::{Object, ObjectId};

use super::single::SingleStore;
use super::{Area, BlobStore, Error};

pub(super) const PREFIX: &str = "staging";
/// An empty value in a week of a bucket, which makes listings show the week before its first multipart
/// upload has finished. A purge looks for unfinished uploads in the weeks that are listed.
pub(super) const BEGUN: &str = "begun";
/// One request deletes this many objects, so that it ends well within its time limit.
const DELETE_BATCH_OBJECTS: usize = 256;

type SearchResult = (ObjectId, Result<Option<(u64, Object)>, Error>);

impl BlobStore {
    /// Stages objects durably, ahead of any backlog. After an error, any of them may or may not have been staged.
    pub async fn stage_all(&self, week: u64, objects: Vec<Object>) -> Result<(), Error> {
        if objects.is_empty() {
            return Ok(());
        }
        self.write(|store| store.put_all_in(Area::Staging(week), objects.clone(), true)).await
    }

    /// Looks for objects in each of `weeks` in turn. Returns the objects that were found, each with
    /// the first of those weeks that holds an intact copy.
    pub async fn find_staged(
        &self,
        weeks: impl Iterator<Item = u64>,
        ids: Vec<ObjectId>,
    ) -> Result<Vec<(u64, Object)>, Error> {
        let answers = self.search_staging(weeks, ids).await;
        answers.into_iter().filter_map(|(_, answer)| answer.transpose()).collect()
    }

    /// Like [`Self::find_staged`], with an answer for each id. Of two stores, the nearer is searched first.
    pub async fn search_staging(
        &self,
        weeks: impl Iterator<Item = u64>,
        ids: Vec<ObjectId>,
    ) -> Vec<SearchResult> {
        let weeks = &Vec::from_iter(weeks);
        self.read(ids, |store, ids| BlobStore::alone(store.clone()).search_weeks(weeks, ids)).await
    }

    async fn search_weeks(self, weeks: &[u64], mut ids: Vec<ObjectId>) -> Vec<SearchResult> {
        let mut results = Vec::new();
        for &week in weeks {
            let answers = self.get_all_in(Area::Staging(week), std::mem::take(&mut ids));
            for (id, answer) in answers.concat().await {
                match answer {
                    Ok(Some(object)) => results.push((id, Ok(Some((week, object))))),
                    Ok(None) | Err(Error::Damaged(_)) => ids.push(id),
                    Err(failure) => results.push((id, Err(failure))),
                }
            }
        }
        results.extend(ids.into_iter().map(|id| (id, Ok(None))));
        results
    }

    /// Deletes everything that was staged before the week `first_kept`, and returns the weeks that
    /// still held something. After an error, call it again to delete the rest.
    pub async fn delete_staged_before(&self, first_kept: u64) -> Result<Vec<u64>, Error> {
        self.delete_staged_if(first_kept, |_| ready(Ok(()))).await
    }

    /// `confirm` gets the week after each listing of its objects. Only if it succeeds are they deleted.
    pub(crate) async fn delete_staged_if<F: Future<Output = Result<(), Error>>>(
        &self,
        first_kept: u64,
        confirm: impl Fn(u64) -> F,
    ) -> Result<Vec<u64>, Error> {
        self.write(|store| store.delete_staged_before(first_kept, &confirm)).await
    }
}

impl SingleStore {
    async fn delete_staged_before<F: Future<Output = Result<(), Error>>>(
        &self,
        first_kept: u64,
        confirm: impl Fn(u64) -> F,
    ) -> Result<Vec<u64>, Error> {
        let closed_week = |name: &str| name.parse().ok().filter(|week| *week < first_kept);
        let mut closed = Vec::new();
        if let Some(folder) = &self.folder {
            closed.extend(folder.list(PREFIX).await?.iter().filter_map(|name| closed_week(name)));
            for &week in &closed {
                let mut names = folder.list(&format!("{PREFIX}/{week}")).await?;
                names.retain(|name| names_object(name));
                confirm(week).await?;
                folder.delete_staged(week, names).await?;
            }
            return Ok(closed);
        }
        // These requests are as slow as multipart writes, and would look stalled in another pool.
        let pool = &self.multipart_writes;
        let list = |store: Arc<dyn ObjectStore>| async move {
            store.list_with_delimiter(Some(&Path::from(PREFIX))).await
        };
        for prefix in &pool.call(list).await?.common_prefixes {
            let Some(week) = prefix.filename().and_then(closed_week) else { continue };
            loop {
                let keys = pool.call(|store| list_batch(store, prefix)).await?;
                if keys.is_empty() {
                    break;
                }
                confirm(week).await?;
                pool.call(|store| delete_batch(store, keys.clone())).await?;
            }
            closed.push(week);
        }
        Ok(closed)
    }
}

/// The bucket or the folder may have had other uses, and their files must never be deleted.
pub(super) fn names_object(name: &str) -> bool {
    super::keys::parse_name(name).is_some()
}

/// The keys of some of the objects under a prefix.
async fn list_batch(store: Arc<dyn ObjectStore>, prefix: &Path) -> object_store::Result<Vec<Path>> {
    let is_staged = |key: &Path| {
        key.parts().count() == prefix.parts().count() + 1
            && key.filename().is_some_and(|name| names_object(name) || name == BEGUN)
    };
    let keys = store.list(Some(prefix)).map_ok(|listed| listed.location);
    let keys = keys.try_filter(|key| ready(is_staged(key))).take(DELETE_BATCH_OBJECTS);
    keys.try_collect().await
}

async fn delete_batch(store: Arc<dyn ObjectStore>, keys: Vec<Path>) -> object_store::Result<()> {
    let mut outcomes = store.delete_stream(stream::iter(keys).map(Ok).boxed());
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            // An earlier attempt, or an earlier leader, has deleted the object.
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(cause) => return Err(cause),
        }
    }
    Ok(())
}
