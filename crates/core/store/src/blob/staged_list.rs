//! The list of the staged objects on which a restored history relies.
//!
//! A restored cluster has no claim on its blob store before its first start. Until then, another cluster
//! may delete a week of staging there. So the first start claims the store, and then checks this list.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use trunkline_model::{ObjectId, codec};

use super::{Area, BlobStore, Error, Section};

/// A copy holds this many objects at once, each of up to a megabyte.
const COPY_BATCH_OBJECTS: usize = 128;

/// Objects by the week in which they are staged, unless they have a permanent key.
pub type StagedList = BTreeMap<u64, BTreeSet<ObjectId>>;

/// Two backups of one history differ in what has expired, so the name has the backup's week too.
fn name_of(receipt: &str, week: u64) -> String {
    format!("{receipt}-staged-{week}")
}

impl BlobStore {
    /// Stores the list beside the receipt of a restore whose history is in `week`.
    pub async fn put_staged_list(
        &self,
        receipt: &str,
        week: u64,
        list: &StagedList,
    ) -> Result<(), Error> {
        match list.is_empty() {
            true => Ok(()),
            false => self.put_named(&name_of(receipt, week), codec::encode(list).into()).await,
        }
    }

    /// Whether the store still has each object of that list that has not been purged. Claim the store first.
    ///
    /// An object in a week whose deletion has begun is copied to `week`. If the deletion of `week` has
    /// begun too, the object gets its permanent key. Beside a trunk of release 0.2.0, every object does.
    pub async fn secure_staged_list(&self, receipt: &str, week: u64) -> Result<bool, Error> {
        let Some(bytes) = self.get_named(&name_of(receipt, week)).await? else { return Ok(true) };
        let Ok(list) = codec::decode::<StagedList>(&bytes) else { return Ok(false) };
        let purged = self.erased().await;
        let is_no_week_safe = self.has_heedless_claimant().await?;
        let safe = if is_no_week_safe || self.is_collected(week).await? {
            Area::Permanent
        } else {
            Area::Staging(week)
        };
        for (staged_in, mut ids) in list {
            ids.retain(|id| !purged.covers(*id));
            let secured = match is_no_week_safe || self.is_collected(staged_in).await? {
                true => self.copy_staged(staged_in, &ids, safe).await?,
                false => self.list_objects(Section::Staging(staged_in)).await?,
            };
            for id in secured {
                ids.remove(&id);
            }
            let mut answers = self.get_all(Vec::from_iter(ids)).flat_map(stream::iter);
            while let Some((_, answer)) = answers.next().await {
                if matches!(answer, Err(Error::Damaged(_))) || answer?.is_none() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Copies those of `ids` that are staged in `week`, and returns them.
    pub(super) async fn copy_staged(
        &self,
        week: u64,
        ids: &BTreeSet<ObjectId>,
        target: Area,
    ) -> Result<Vec<ObjectId>, Error> {
        let mut copied = Vec::new();
        for batch in Vec::from_iter(ids.iter().copied()).chunks(COPY_BATCH_OBJECTS) {
            let found = self.find_staged([week].into_iter(), batch.to_vec()).await?;
            copied.extend(found.iter().map(|(_, object)| object.id()));
            self.put_all_in(target, found.into_iter().map(|(_, object)| object).collect()).await?;
        }
        Ok(copied)
    }
}
