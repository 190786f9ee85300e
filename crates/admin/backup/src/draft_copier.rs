//! Copies the events and the contents of drafts from a cluster into a backup.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_client::Client;
use trunkline_model::{ContentId, DraftEventKind, Mode, Seq, codec, pack_content};
use trunkline_protocol::ObjectRequester;
use trunkline_state::{DraftHistoryEntry, Week, oldest_live_week};
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::contents::{Files, ObjectSource, StoreArea, copy};
use crate::drafts::{self, DraftIndex, DraftSegment, DraftsEnd, LostFile, SINGLE_FILES_AT_ONCE};
use crate::releases::ClusterReleases;

pub(crate) struct DraftCopier<'a> {
    pub(crate) client: &'a Client,
    pub(crate) releases: &'a ClusterReleases,
    pub(crate) store: &'a BlobStore,
    pub(crate) on_object: &'a (dyn Fn() + Sync),
}

impl DraftCopier<'_> {
    /// Adds the next events that need no land after `head`, and tells whether there were any.
    pub(crate) async fn add_batch(
        &self,
        index: &mut DraftIndex,
        end: DraftsEnd,
        head: Seq,
    ) -> Result<bool, BackupError> {
        let entries = drafts::next_batch(self.client, index.last_event(), end, &|seq| {
            self.releases.admit(seq, head)
        })
        .await?;
        let Some(DraftHistoryEntry { event: last, .. }) = entries.last() else { return Ok(false) };
        for (week, files) in index.held_files(&entries) {
            let lost = self.copy_all_but_lost(week, &files).await;
            if !lost.as_ref().is_ok_and(Vec::is_empty) {
                // The versions of that week may have expired while they were being copied.
                index.week = index.week.max(DraftsEnd::of_cluster(self.client).await?.week);
            }
            if week >= oldest_live_week(index.week) {
                index.lost.extend(name_files(&entries, week, lost?));
            }
        }
        let (file, objects) = pack_content(&codec::encode(&entries), Mode::File);
        self.store.put_all(objects).await?;
        index.has_queue_events |=
            entries.iter().any(|entry| matches!(entry.event.kind, DraftEventKind::Queued { .. }));
        let (through, last_event) = (last.number, drafts::event_hash(last));
        index.segments.push(DraftSegment { through, last_event, entries: file });
        Ok(true)
    }

    /// Copies the lost files that the cluster has again, and forgets those that have expired.
    pub(crate) async fn retry_lost(&self, index: &mut DraftIndex) -> Result<(), BackupError> {
        let live = index.lost.iter().filter(|lost| lost.week >= oldest_live_week(index.week));
        let retry = |lost: LostFile| async move {
            let files = Files::from([(lost.file.content.into(), lost.file)]);
            Ok::<_, BackupError>((!self.try_copy(lost.week, &files).await?).then_some(lost))
        };
        let outcomes = stream::iter(live.cloned()).map(retry).buffered(SINGLE_FILES_AT_ONCE);
        index.lost = outcomes.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        Ok(())
    }

    /// Gives the contents that the cluster has lost.
    async fn copy_all_but_lost(
        &self,
        week: Week,
        files: &Files,
    ) -> Result<Vec<ContentId>, BackupError> {
        if self.try_copy(week, files).await? {
            return Ok(Vec::new());
        }
        let alone = |file| async move {
            let files = Files::from([file]);
            Ok::<_, BackupError>((!self.try_copy(week, &files).await?).then_some(file.1.content))
        };
        let outcomes = stream::iter(files.clone()).map(alone).buffered(SINGLE_FILES_AT_ONCE);
        Ok(outcomes.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Tells whether all files were copied. A cluster that does not answer has lost nothing, so
    /// that is an error.
    async fn try_copy(&self, week: Week, files: &Files) -> Result<bool, BackupError> {
        let source = ObjectSource::Cluster(self.client, ObjectRequester::Client);
        let target = StoreArea { store: self.store, week: Some(week) };
        match copy(files, source, target, self.on_object).await {
            Err(BackupError::Damaged(_)) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }
}

/// Names each of these contents by the first file of that week that has it.
fn name_files(entries: &[DraftHistoryEntry], week: Week, lost: Vec<ContentId>) -> Vec<LostFile> {
    let mut first_files = HashMap::new();
    let staged = entries.iter().filter_map(drafts::staged_changes);
    for (layer, _, changes) in staged.filter(|(_, staged_in, _)| *staged_in == week) {
        for change in changes {
            let Some(file) = change.file else { continue };
            first_files.entry(file.content).or_insert((file, &change.path, layer));
        }
    }
    let name = |content| {
        let (file, path, layer) = first_files[&content];
        LostFile { week, file, name: format!("{path:?} of {layer}") }
    };
    let mut files = Vec::from_iter(lost.into_iter().map(name));
    files.sort_by(|one, other| one.name.cmp(&other.name));
    files
}
