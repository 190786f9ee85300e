//! Restores a backup: fills a blob store, and writes the history file.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use futures::TryStreamExt;
use trunkline_model::{Seq, Timestamp, codec};
use trunkline_protocol::{AuditEntry, AuditKind};
use trunkline_state::{AdminRecord, Week, restore_receipt};
use trunkline_store::BlobStore;
use trunkline_store::ownership::shared_weeks::{StagedList, put_staged_list};

use crate::contents::{ObjectSource, StoreArea, chunks_of};
use crate::copy::{copy, copy_unlisted};
use crate::drafts::DraftsEnd;
use crate::history_file::{HistoryWriter, announce_admin_records};
use crate::listing::Listing;
use crate::named_files::{self, Files, by_week};
use crate::purged_heads::PurgedHeads;
use crate::{Backup, BackupError, OnProgress, ProgressCounter, voided};

/// What the operator must know after a restore.
pub struct Restored {
    /// The last land whose contents may not have been read.
    pub unread_through: Seq,
    /// Names each purged file that the head of the trunk or of an open branch has.
    pub purged_at_heads: Vec<String>,
    /// Whether the backup may lack events of the audit stream, so that every account needs a binding.
    pub has_audit_gap: bool,
}

impl Backup {
    /// Makes `target` hold every content, and writes the verified changesets to `history`.
    ///
    /// The contents of the newest `lands_to_read` lands are read from `target`, and replaced if they are
    /// damaged. An older content counts as sound if `target` lists it.
    ///
    /// The restore heeds the later purges of which `target` or `second_store` has a record.
    pub async fn restore(
        &self,
        target: &BlobStore,
        second_store: Option<&BlobStore>,
        lands_to_read: u64,
        history: &mut impl Write,
        on_progress: OnProgress<'_>,
    ) -> Result<Restored, BackupError> {
        let (index, tip) = (&self.index, self.index.tip());
        let (last_event, week) = (index.drafts.last_event(), index.drafts.week);
        let drafts = (last_event > 0).then_some(DraftsEnd { last_event, week });
        let purged = self.restore_tombstones(target, second_store, history).await?;
        let mut admin_records = index.admin.read(&self.store).await?;
        let has_audit_gap = !index.has_whole_audit_stream();
        admin_records.extend(has_audit_gap.then(audit_gap));
        admin_records.extend(self.first_record(&purged).await?.map(AdminRecord::Place));
        announce_admin_records(history, admin_records.len())?;
        let mut history = HistoryWriter::begin(history, tip, index.release_event_count(), drafts)?;
        let progress = ProgressCounter::new(tip.seq.0, on_progress);

        let ends = index.segments.iter().map(|segment| segment.through.seq);
        let old_through =
            ends.take_while(|end| end.0 <= tip.seq.0.saturating_sub(lands_to_read)).last();
        let listing = Arc::new(match old_through {
            Some(_) => Listing::of(target).await?,
            None => Listing::default(),
        });
        let unread_through = old_through.filter(|_| !listing.is_empty()).unwrap_or_default();
        let (tombstones, lost) = (target.erased().await, index.lost.clone());
        let mut purged_heads = PurgedHeads::new(tombstones.clone());
        let mut segments = self.map_segments(move |before, run| {
            let listing = if before < unread_through { listing.clone() } else { Arc::default() };
            let mut named = lost.held(named_files::of_lands(before, &run));
            named.retain(|it| it.file.is_chunked() || !listing.has(&it.id()));
            let (files, encoded) = (by_week(&named), Vec::from_iter(run.iter().map(codec::encode)));
            (files, listing, encoded, if tombstones.is_empty() { Vec::new() } else { run })
        });
        while let Some((files, listing, encoded, run)) = segments.try_next().await? {
            self.restore_contents(files, &listing, target, &progress).await?;
            encoded.iter().try_for_each(|land| history.append(land))?;
            run.iter().for_each(|land| purged_heads.follow_land(land));
            progress.add_lands(encoded.len());
        }
        for segment in &index.releases {
            let entries = self.read_release_segment(segment).await?;
            let files = by_week(&index.lost.held(named_files::of_releases(&entries)));
            self.restore_contents(files, &Listing::default(), target, &progress).await?;
            entries.iter().try_for_each(|entry| history.append_event(entry))?;
            entries.iter().for_each(|entry| purged_heads.follow_release(entry));
        }
        let (mut after, voided) = (0, voided::read(&self.store, &index.voided_lists).await?);
        let mut staged = StagedList::new();
        for segment in &index.drafts.segments {
            let entries = self.read_draft_segment(after, segment).await?;
            let files = by_week(&index.lost.held(named_files::of_drafts(&entries, week)));
            self.restore_contents(files.clone(), &Listing::default(), target, &progress).await?;
            list_staged(files, target, &mut staged).await?;
            for mut entry in entries {
                if voided::hashes_of(&entry.event).iter().any(|hash| voided.contains(hash)) {
                    entry.is_void = Some(true);
                }
                history.append_event(&entry)?;
            }
            after = segment.through;
        }
        // A purge needs the chunk list of a large file, and a repair then needs only the lost chunks.
        for (week, files) in index.lost.by_week() {
            let own = self.store.reading_older_keys();
            let [source, target] = [&own, target].map(|store| StoreArea { store, week });
            copy(&files, ObjectSource::Store(source), target, &|| progress.add_object()).await?;
        }
        admin_records
            .iter()
            .try_for_each(|record| history.append_event(&(admin_records.len(), record)))?;
        let receipt = self.receipt();
        put_staged_list(target, &receipt, week, &staged).await?;
        target.put_named(&receipt, Default::default()).await?;
        Ok(Restored { unread_through, purged_at_heads: purged_heads.names(), has_audit_gap })
    }

    /// The name of the value that a finished restore of this backup leaves in the blob store.
    pub fn receipt(&self) -> String {
        let index = &self.index;
        restore_receipt(index.tip().id, index.release_event_count(), index.drafts.last_event())
    }

    async fn restore_contents(
        &self,
        files: BTreeMap<Option<Week>, Files>,
        listing: &Listing,
        target: &BlobStore,
        progress: &ProgressCounter<'_>,
    ) -> Result<(), BackupError> {
        for (week, files) in files {
            let own = self.store.reading_older_keys();
            let [source, target] = [&own, target].map(|store| StoreArea { store, week });
            let (source, on_object) = (ObjectSource::Store(source), || progress.add_object());
            let losses = copy_unlisted(&files, listing, source, target, &on_object).await?;
            if let Some((id, why)) = losses.into_iter().min() {
                if self.deletable().await?(id, week) {
                    let message =
                        "a run of `backup` has just deleted purged or expired contents; try again";
                    return Err(trunkline_protocol::Error::unavailable(message).into());
                }
                return Err(BackupError::Damaged(why));
            }
        }
        Ok(())
    }
}

/// The gap is an event of the new stream, so that each later backup and restore knows of it too.
fn audit_gap() -> AdminRecord {
    let time = Timestamp(UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs() as i64));
    AdminRecord::Audit(AuditEntry { time, by: "restore".into(), kind: AuditKind::AuditGap })
}

/// Adds the objects of these files of drafts, which `target` holds, to `list`.
async fn list_staged(
    files: BTreeMap<Option<Week>, Files>,
    target: &BlobStore,
    list: &mut StagedList,
) -> Result<(), BackupError> {
    let purged = target.erased().await;
    for (week, files) in files {
        let ids = list.entry(week.expect("the files of drafts expire")).or_default();
        for (id, file) in files.into_iter().filter(|(id, _)| !purged.covers(*id)) {
            ids.insert(id);
            if file.is_chunked() {
                ids.extend(chunks_of(&file, &StoreArea { store: target, week }.get(id).await?)?);
            }
        }
    }
    Ok(())
}
