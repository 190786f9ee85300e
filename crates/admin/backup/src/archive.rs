//! Creates, extends and restores a backup.

use std::io::Write;
use std::sync::Arc;

use futures::TryStreamExt;
use trunkline_client::Client;
use trunkline_model::{DraftEvent, DraftEventKind, EventNumber, Mode, Seq, codec, pack_content};
use trunkline_protocol::ObjectRequester;
use trunkline_state::{DraftHistoryEntry, oldest_live_week, restore_receipt};
use trunkline_store::BlobStore;

use crate::chain::{ChainEnd, next_batch};
use crate::contents::{ObjectSource, StoreArea, copy, copy_unlisted, files_of};
use crate::draft_copier::DraftCopier;
use crate::drafts::{self, DraftSegment, DraftsEnd};
use crate::history_file::{HistoryWriter, announce_admin_records};
use crate::index::{FORMAT_WITHOUT_RELEASES, Index, is_save_due};
use crate::listing::Listing;
use crate::releases::{ClusterReleases, files_in};
use crate::segments::{Segment, read_file};
use crate::{BackupError, OnProgress, ProgressCounter, voided};

/// Everything that landed up to one number, and the drafts as they were then.
pub struct Backup {
    pub(crate) store: BlobStore,
    pub(crate) index: Index,
    /// What is wrong with one of the index's two copies, if the other had to serve.
    pub(crate) index_damage: Option<String>,
    /// How many segments the stored index names.
    saved_segments: usize,
}

impl Backup {
    /// The name of the file with the second copy of the index.
    pub const INDEX: &str = "backup.json";
    /// The name of the folder that holds the indexes which are never overwritten.
    pub const INDEX_FOLDER: &str = "index";

    /// Opens the backup in this store.
    pub async fn open(store: BlobStore) -> Result<Self, BackupError> {
        let (mut index, index_damage) = Index::load(&store).await?;
        index.drafts.forget_found(&store).await?;
        Ok(Backup { saved_segments: index.segment_count(), store, index, index_damage })
    }

    /// Like [`Self::open`], but starts an empty backup if there is none.
    pub async fn open_or_create(store: BlobStore) -> Result<Self, BackupError> {
        match Backup::open(store.clone()).await {
            Err(BackupError::NoBackup) => {
                let index = Index::empty();
                index.save(&store).await?;
                Ok(Backup { store, index, index_damage: None, saved_segments: 0 })
            }
            opened => opened,
        }
    }

    /// The newest trunk number that the backup holds.
    pub fn seq(&self) -> Seq {
        self.index.tip().seq
    }

    /// When the first run began, in microseconds since 1970. That is 0 if release 0.1.0 wrote the index.
    pub fn created_at_us(&self) -> u64 {
        self.index.created_at_us.unwrap_or(0)
    }

    /// How many events of drafts the backup holds.
    pub fn draft_event_count(&self) -> u64 {
        self.index.drafts.last_event()
    }

    /// What is wrong with one of the two copies of the index. The other copy may be less far.
    pub fn index_damage(&self) -> Option<&str> {
        self.index_damage.as_deref()
    }

    /// Names the files of drafts that the backup lacks, because the cluster had lost their contents.
    pub fn lost_draft_files(&self) -> Vec<String> {
        self.index.drafts.lost.iter().map(|lost| lost.name.clone()).collect()
    }

    /// See [`Self::update`].
    pub(crate) async fn update_once(
        &mut self,
        client: &Client,
        on_progress: OnProgress<'_>,
    ) -> Result<u64, BackupError> {
        let may_have_voided = voided::update(&self.store, client).await?;
        // Another run that gets further than this one reads its week after this run has read the
        // head. So no index that can win needs the contents that had expired by this earlier week.
        let week_before_head = DraftsEnd::of_cluster(client).await?.week;
        let releases = ClusterReleases::read(client).await?;
        let (head, start) = (releases.head, self.index.tip());
        if start.seq > head || ChainEnd::of_cluster(client, start.seq).await? != start {
            return Err(BackupError::OtherHistory(start.seq));
        }
        self.check_same_releases(&releases)?;
        let drafts_end = DraftsEnd::of_cluster(client).await?;
        self.check_same_drafts(client, drafts_end).await?;
        self.erase_purged(client).await?;
        self.index.drafts.week = drafts_end.week;

        let source = ObjectSource::Cluster(client, ObjectRequester::Client);
        let (mut tip, progress) = (start, ProgressCounter::new(head.0 - start.seq.0, on_progress));
        let on_object = || progress.add_object();
        let store = self.store.clone();
        let drafts =
            DraftCopier { client, releases: &releases, store: &store, on_object: &on_object };
        drafts.retry_lost(&mut self.index.drafts).await?;
        while drafts.add_batch(&mut self.index.drafts, drafts_end, tip.seq).await? {
            self.add_releases(client, &releases, releases.admitted_count(), &on_object).await?;
            self.save_progress(may_have_voided).await?;
        }
        while tip.seq < head {
            let run = next_batch(client, &mut tip, head).await?;
            copy(&files_of(&run), source, StoreArea::permanent(&self.store), &on_object).await?;
            let (changesets, objects) = pack_content(&codec::encode(&run), Mode::File);
            self.store.put_all(objects).await?;
            // An index with a land but without its event would show the landed draft as open.
            while drafts.add_batch(&mut self.index.drafts, drafts_end, tip.seq).await? {}
            let segment = Segment { through: tip, changesets, format: FORMAT_WITHOUT_RELEASES };
            self.index.segments.push(segment);
            if tip.seq < head {
                self.add_releases(client, &releases, releases.admitted_count(), &on_object).await?;
                self.save_progress(may_have_voided).await?;
            }
            progress.add_lands(run.len());
        }
        self.add_releases(client, &releases, releases.events.len() as u64, &on_object).await?;
        // The index must say that a week has expired before that week's contents are deleted.
        self.save_index().await?;
        if self.draft_event_count() > 0 {
            self.store.delete_staged_before(oldest_live_week(week_before_head)).await?;
        }
        Ok(progress.objects_done())
    }

    /// The list of voided votes is complete only at the end of the drafts' events. An index that
    /// stopped earlier could hold a voided approval without the later event that replaces it.
    async fn save_progress(&mut self, may_have_voided: bool) -> Result<(), BackupError> {
        let is_unsafe = may_have_voided && self.draft_event_count() > 0;
        if is_unsafe || !is_save_due(self.saved_segments, self.index.segment_count()) {
            return Ok(());
        }
        self.save_index().await
    }

    async fn save_index(&mut self) -> Result<(), BackupError> {
        self.index.save(&self.store).await?;
        self.saved_segments = self.index.segment_count();
        Ok(())
    }

    async fn check_same_drafts(&self, client: &Client, end: DraftsEnd) -> Result<(), BackupError> {
        let Some(last) = self.index.drafts.segments.last() else { return Ok(()) };
        let is_same = last.through <= end.last_event && {
            let found = client.draft_feed(Some(last.through)).try_next().await?;
            found.is_some_and(|event| drafts::event_hash(&event) == last.last_event)
        };
        if !is_same {
            return Err(BackupError::OtherDrafts(last.through));
        }
        // After a loss of data, another version may precede an event that is the same.
        if let Some(save) = self.newest_save().await?
            && client
                .draft_feed(Some(save.number))
                .try_next()
                .await?
                .is_none_or(|it| drafts::event_hash(&it) != drafts::event_hash(&save))
        {
            return Err(BackupError::OtherVersion(save.version));
        }
        if self.index.drafts.week > end.week {
            return Err(BackupError::LaterWeek {
                backup: self.index.drafts.week,
                cluster: end.week,
            });
        }
        Ok(())
    }

    /// The last event that made a version.
    async fn newest_save(&self) -> Result<Option<DraftEvent>, BackupError> {
        let mut segments = &self.index.drafts.segments[..];
        while let [earlier @ .., segment] = segments {
            let after = earlier.last().map_or(0, |it| it.through);
            let entries = self.read_draft_segment(after, segment).await?;
            let is_save =
                |kind: &_| matches!(kind, DraftEventKind::Saved | DraftEventKind::Rebased);
            if let Some(entry) = entries.into_iter().rfind(|it| is_save(&it.event.kind)) {
                return Ok(Some(entry.event));
            }
            segments = earlier;
        }
        Ok(None)
    }

    /// Makes `target` hold every content, and writes the verified changesets to `history`.
    ///
    /// The contents of the newest `lands_to_read` lands are read from `target`, and replaced if they are
    /// damaged. An older content counts as sound if `target` lists it. The result is the last land whose
    /// contents may not have been read.
    pub async fn restore(
        &self,
        target: &BlobStore,
        lands_to_read: u64,
        history: &mut impl Write,
        on_progress: OnProgress<'_>,
    ) -> Result<Seq, BackupError> {
        let drafts = (self.index.drafts.last_event() > 0).then_some(DraftsEnd {
            last_event: self.index.drafts.last_event(),
            week: self.index.drafts.week,
        });
        self.restore_tombstones(target, history).await?;
        let admin_records = crate::admin_part::read(&self.store).await?;
        announce_admin_records(history, admin_records.len())?;
        let mut history = HistoryWriter::begin(
            history,
            self.index.tip(),
            self.index.release_event_count(),
            drafts,
        )?;
        let (source, target) = (StoreArea::permanent(&self.store), StoreArea::permanent(target));
        let (tip, progress) = (self.index.tip(), ProgressCounter::new(self.seq().0, on_progress));
        let ends = self.index.segments.iter().map(|segment| segment.through.seq);
        let old_through =
            ends.take_while(|end| end.0 <= tip.seq.0.saturating_sub(lands_to_read)).last();
        let listing = Arc::new(match old_through {
            Some(_) => Listing::of(target.store).await?,
            None => Listing::default(),
        });
        let unread_through = old_through.filter(|_| !listing.is_empty()).unwrap_or_default();
        let mut segments = self.map_segments(move |segment, run| {
            let listing = if segment.through.seq <= unread_through {
                listing.clone()
            } else {
                Arc::default()
            };
            let mut files = files_of(&run);
            files.retain(|id, file| file.is_chunked() || !listing.has(id));
            (files, listing, Vec::from_iter(run.iter().map(codec::encode)))
        });
        while let Some((files, listing, lands)) = segments.try_next().await? {
            let source = ObjectSource::Store(source);
            copy_unlisted(&files, &listing, source, target, &|| progress.add_object()).await?;
            lands.iter().try_for_each(|land| history.append(land))?;
            progress.add_lands(lands.len());
        }
        for segment in &self.index.releases {
            let entries = self.read_release_segment(segment).await?;
            copy(&files_in(&entries), ObjectSource::Store(source), target, &|| {
                progress.add_object()
            })
            .await?;
            entries.iter().try_for_each(|entry| history.append_event(entry))?;
        }
        let (mut after, voided) = (0, voided::read(&self.store).await?);
        for segment in &self.index.drafts.segments {
            let entries = self.read_draft_segment(after, segment).await?;
            for (week, files) in self.index.drafts.held_files(&entries) {
                let [source, target] =
                    [source, target].map(|area| StoreArea { week: Some(week), ..area });
                copy(&files, ObjectSource::Store(source), target, &|| progress.add_object())
                    .await?;
            }
            for mut entry in entries {
                entry.is_void = voided.contains(&drafts::event_hash(&entry.event)).then_some(true);
                history.append_event(&entry)?;
            }
            after = segment.through;
        }
        admin_records
            .iter()
            .try_for_each(|record| history.append_event(&(admin_records.len(), record)))?;
        let receipt =
            restore_receipt(tip.id, self.index.release_event_count(), self.draft_event_count());
        target.store.put_named(&receipt, Default::default()).await?;
        Ok(unread_through)
    }

    /// Reads a segment's entries, and checks that they lead from the event `after` to the end that
    /// the index records.
    pub(crate) async fn read_draft_segment(
        &self,
        after: EventNumber,
        segment: &DraftSegment,
    ) -> Result<Vec<DraftHistoryEntry>, BackupError> {
        let damaged = |why: String| {
            let first = after.saturating_add(1);
            BackupError::Damaged(format!(
                "events {first} to {} of the drafts: {why}",
                segment.through
            ))
        };
        let bytes = match read_file(&self.store, segment.entries).await {
            Err(BackupError::Damaged(why)) => return Err(damaged(why)),
            other => other?,
        };
        let entries: Vec<DraftHistoryEntry> =
            codec::decode(&bytes).map_err(|cause| damaged(cause.to_string()))?;
        let numbers = entries.iter().map(|entry| entry.event.number);
        let is_whole = numbers.eq(after.saturating_add(1)..=segment.through)
            && entries
                .last()
                .is_some_and(|last| drafts::event_hash(&last.event) == segment.last_event);
        is_whole.then_some(entries).ok_or_else(|| damaged("the index differs".into()))
    }
}
