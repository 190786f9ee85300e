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
        self.write(|store| store.delete_staged_before(first_kept)).await
    }
}

impl SingleStore {
    async fn delete_staged_before(&self, first_kept: u64) -> Result<Vec<u64>, Error> {
        if let Some(folder) = &self.folder {
            return folder.delete_weeks_before(first_kept).await;
        }
        // These requests are as slow as multipart writes, and would look stalled in another pool.
        let pool = &self.multipart_writes;
        let list = |store: Arc<dyn ObjectStore>| async move {
            store.list_with_delimiter(Some(&Path::from(PREFIX))).await
        };
        let mut closed = Vec::new();
        for prefix in &pool.call(list).await?.common_prefixes {
            let week = prefix.filename().and_then(|name| name.parse().ok());
            let Some(week) = week.filter(|week| *week < first_kept) else { continue };
            while pool.call(|store| delete_batch(store, prefix)).await? > 0 {}
            closed.push(week);
        }
        Ok(closed)
    }
}

/// The bucket or the folder may have had other uses, and their files must never be deleted.
pub(super) fn names_object(name: &str) -> bool {
    super::keys::parse_name(name).is_some()
}

/// Deletes some of the objects under a prefix, and returns their number.
async fn delete_batch(store: Arc<dyn ObjectStore>, prefix: &Path) -> object_store::Result<usize> {
    let is_staged = |key: &Path| {
        key.parts().count() == prefix.parts().count() + 1
            && key.filename().is_some_and(names_object)
    };
    let keys = store.list(Some(prefix)).map_ok(|listed| listed.location);
    let keys = keys.try_filter(|key| ready(is_staged(key))).take(DELETE_BATCH_OBJECTS);
    let keys: Vec<Path> = keys.try_collect().await?;
    let count = keys.len();
    let mut outcomes = store.delete_stream(stream::iter(keys).map(Ok).boxed());
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            // An earlier attempt, or an earlier leader, has deleted the object.
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(cause) => return Err(cause),
        }
    }
    Ok(count)
}
