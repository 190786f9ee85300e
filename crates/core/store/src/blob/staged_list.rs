//! The list of the staged objects on which a restored history relies.
//!
//! A restored cluster has no claim on its blob store before its first start. Until then, another cluster
//! may delete a week of staging there. So the first start claims the store, and then checks this list.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use trunkline_model::{ObjectId, codec};

use super::{BlobStore, Error, Section};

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

    /// Whether the store still has each object of that list that has not been purged.
    pub async fn has_staged_list(&self, receipt: &str, week: u64) -> Result<bool, Error> {
        let Some(bytes) = self.get_named(&name_of(receipt, week)).await? else { return Ok(true) };
        let Ok(list) = codec::decode::<StagedList>(&bytes) else { return Ok(false) };
        let purged = self.erased().await;
        for (week, mut ids) in list {
            for listed in self.list_objects(Section::Staging(week)).await? {
                ids.remove(&listed);
            }
            ids.retain(|id| !purged.covers(*id));
            let mut answers = self.get_all(Vec::from_iter(ids)).flat_map(stream::iter);
            while let Some((_, answer)) = answers.next().await {
                if matches!(answer, Err(Error::Damaged(_))) || answer?.is_none() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
