//! The files that a backup lacks, because the cluster had lost their contents, or because their keys
//! kept failing in the cluster's blob store or in the backup's.
//!
//! One lost content must not keep later lands out of the backup. So the index lists it, and each update
//! asks for it again until it is repaired, purged or expired.

use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};
use trunkline_model::FileEntry;
use trunkline_state::Week;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::contents::{ObjectSource, StoreArea};
use crate::copy::copy;
use crate::named_files::{Files, NamedFile, is_live};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LostFile {
    /// The week of the file's version or candidate. A landed file has none.
    pub(crate) week: Option<Week>,
    pub(crate) file: FileEntry,
    /// The path and the revision, for the operator.
    pub(crate) name: String,
}

#[derive(Clone, Default)]
pub(crate) struct LostFiles(pub(crate) Vec<LostFile>);

impl LostFiles {
    /// Those of `files` that the backup must hold.
    pub(crate) fn held<'a>(&self, mut files: Vec<NamedFile<'a>>) -> Vec<NamedFile<'a>> {
        let lost = HashSet::<_>::from_iter(self.0.iter().map(|it| (it.week, it.file.content)));
        files.retain(|named| !lost.contains(&(named.week, named.file.content)));
        files
    }

    pub(crate) fn by_week(&self) -> BTreeMap<Option<Week>, Files> {
        let mut by_week = BTreeMap::<_, Files>::new();
        for LostFile { week, file, .. } in &self.0 {
            by_week.entry(*week).or_default().insert(file.content.into(), *file);
        }
        by_week
    }

    /// Forgets the files that have expired in the week `now`, that `store` has after all, or that
    /// `cluster` can deliver again.
    pub(crate) async fn recover(
        &mut self,
        store: &BlobStore,
        now: Week,
        cluster: Option<ObjectSource<'_>>,
        on_object: &(dyn Fn() + Sync),
    ) -> Result<(), BackupError> {
        self.0.retain(|lost| is_live(lost.week, now));
        for (week, files) in self.by_week() {
            let area = StoreArea { store, week };
            // A copy from an area to itself only reads the files, with all their chunks.
            let source = cluster.unwrap_or(ObjectSource::Store(area));
            let losses = copy(&files, source, area, on_object).await?;
            self.0.retain(|it| it.week != week || losses.contains_key(&it.file.content.into()));
        }
        Ok(())
    }
}
