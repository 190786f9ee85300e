//! Brings a backup up to one position of the cluster's log.
//!
//! The index is saved once, when every feed has been copied up to that position. Nothing tells where the
//! feeds stood at any earlier position, so an index that was saved on the way would mix two moments.
//!
//! A run erases what has been purged, and records its place in the log, before it copies any content. So
//! each later purge waits for the place. A purge during the run makes the run start again, because
//! an overlapping run may have confirmed that purge while this one was still writing the content.

use std::collections::HashSet;
use std::time::Duration;

use futures::TryStreamExt;
use trunkline_client::Client;
use trunkline_model::{DraftEvent, DraftEventKind, ReleaseEvent, Seq};
use trunkline_protocol::{BackupReport, ErrorCode, VersionRange};
use trunkline_state::oldest_live_week;

use crate::chain::{self, ChainEnd};
use crate::contents::{ObjectSource, StoreArea};
use crate::copy::copy;
use crate::drafts::{self, DraftSegment, DraftsEnd};
use crate::lost_files::LostFile;
use crate::moment::Moment;
use crate::named_files::{self, BranchNames, NamedFile, is_live};
use crate::releases::{self, ReleaseSegment};
use crate::segments::{SEGMENT_FORMAT, Segment, write_file};
use crate::tombstones::tombstones_of;
use crate::{Backup, BackupError, OnProgress, ProgressCounter};

/// How long an update asks for a content that an earlier one has found to be lost.
const RETRY_LOST_FOR: Duration = Duration::from_secs(3);

/// A stream of purges must not keep a run from ending. The purges that it misses wait for the next run.
const WHOLE_ATTEMPTS_MAX: usize = 4;

/// What the operator has said about the place of a backup.
pub struct Destination<'a> {
    /// Where the backup is, for administrators. It goes into the log, so it must hold no secret.
    pub location: &'a str,
    /// Whether the backup may belong to another trunk, which then loses it.
    pub take_over: bool,
}

/// What an update has done. It saves everything even if it can delete nothing.
#[derive(Default)]
pub struct Updated {
    /// How many objects it has copied.
    pub objects: u64,
    /// Why the backup still holds a purged content, if it does.
    pub purged_stay: Option<trunkline_store::Error>,
    /// Why the contents of expired drafts could not be deleted, if they could not.
    pub expired_stay: Option<trunkline_store::Error>,
    /// How many tombstones the log had when the last attempt began.
    tombstone_count: u64,
}

/// What the steps of one update share.
struct Run<'a> {
    client: &'a Client,
    /// Contents are checked by their hashes, so a node of any version may serve them.
    content_client: &'a Client,
    branches: BranchNames,
    progress: ProgressCounter<'a>,
}

impl Backup {
    /// Adds everything that was acknowledged before the call, and deletes the purged and the expired
    /// contents. The caller must then report [`Self::lost_files`].
    ///
    /// The cluster must have all the history that the backup holds, also for a take-over.
    pub async fn update(
        &mut self,
        client: &Client,
        destination: &Destination<'_>,
        on_progress: OnProgress<'_>,
    ) -> Result<Updated, BackupError> {
        let (mut updated, mut whole_attempts) = (Updated::default(), 0);
        loop {
            let outcome = self.update_once(client, destination, &mut updated, on_progress).await;
            whole_attempts += usize::from(outcome.is_ok());
            let may_have_missed_purge = match &outcome {
                Err(BackupError::Cluster(error)) => error.code == ErrorCode::Purged,
                outcome => outcome.is_ok() && whole_attempts < WHOLE_ATTEMPTS_MAX,
            };
            if !may_have_missed_purge
                || client.log_position(None).await?.tombstone_count <= updated.tombstone_count
            {
                return outcome.map(|()| updated);
            }
            *self = Backup::open(self.store.clone()).await?;
        }
    }

    async fn update_once(
        &mut self,
        content_client: &Client,
        destination: &Destination<'_>,
        updated: &mut Updated,
        on_progress: OnProgress<'_>,
    ) -> Result<(), BackupError> {
        // An older regional cache would drop the fields that it does not know from the records that it relays.
        let client = &content_client.requiring_version(VersionRange::SUPPORTED.newest);
        let Moment { position, hooks } = Moment::read(client).await?;
        self.claim(client.trunk(), destination.take_over).await?;
        let (head, start) = (Seq(position.feeds.trunk), self.index.tip());
        if start.seq > head || ChainEnd::of_cluster(client, start.seq).await? != start {
            return Err(BackupError::OtherHistory(start.seq));
        }
        let release_events = releases::first_events(client, position.feeds.releases).await?;
        self.check_same_releases(&release_events)?;
        let drafts_end = DraftsEnd { last_event: position.feeds.drafts, week: position.week };
        self.check_same_drafts(client, drafts_end).await?;
        let purged = tombstones_of(client, position.tombstone_count).await?;
        updated.purged_stay = self.record_purges(client.trunk(), &purged).await?;
        updated.tombstone_count = position.tombstone_count;
        let erased = purged.iter().filter(|_| updated.purged_stay.is_none()).map(|it| it.content);
        let place = self.place_at(destination.location);
        client.log_position(Some(BackupReport { place, erased: erased.collect() })).await?;

        self.index.drafts.week = position.week;
        let progress = ProgressCounter::new(head.0 - start.seq.0, on_progress);
        let mut run = Run { client, content_client, branches: BranchNames::default(), progress };
        run.branches.follow(&release_events);
        self.retry_lost(&run).await?;
        // The drafts come first, because their contents expire.
        self.add_drafts(&run, drafts_end).await?;
        self.add_lands(&run, head).await?;
        self.add_releases(&run, &release_events).await?;
        if let Some(hooks) = hooks {
            self.index.admin.update(&self.store, client, position.last_audit_event, hooks).await?;
        }
        self.index.finish_run(position.last_audit_event);
        self.index.save(&self.store).await?;
        self.check_is_still_of(client.trunk()).await?;
        // An index that is further has a week at least as late, so none needs what had expired by this one.
        updated.expired_stay = match self.draft_event_count() {
            0 => None,
            _ => self.store.delete_staged_before(oldest_live_week(position.week)).await.err(),
        };
        updated.objects += run.progress.objects_done();
        Ok(())
    }

    async fn retry_lost(&mut self, run: &Run<'_>) -> Result<(), BackupError> {
        let client = run.content_client.with_deadline(RETRY_LOST_FOR);
        let (source, week) = (ObjectSource::Cluster(&client), self.index.drafts.week);
        let on_object = || run.progress.add_object();
        match self.index.lost.recover(&self.store, week, Some(source), &on_object).await {
            // The files stay on the list, and must not hold up the rest.
            Err(BackupError::Cluster(error)) if error.is_retryable() => Ok(()),
            outcome => outcome,
        }
    }

    async fn add_lands(&mut self, run: &Run<'_>, head: Seq) -> Result<(), BackupError> {
        let mut tip = self.index.tip();
        while tip.seq < head {
            let before = tip.seq;
            let lands = chain::next_batch(run.client, &mut tip, head).await?;
            self.add_contents(run, &named_files::of_lands(before, &lands)).await?;
            let changesets = write_file(&self.store, &lands).await?;
            self.index.segments.push(Segment { through: tip, changesets, format: SEGMENT_FORMAT });
            run.progress.add_lands(lands.len());
        }
        Ok(())
    }

    async fn add_releases(
        &mut self,
        run: &Run<'_>,
        events: &[ReleaseEvent],
    ) -> Result<(), BackupError> {
        let mut held = self.index.release_event_count() as usize;
        while held < events.len() {
            let entries = releases::next_batch(run.client, &events[held..]).await?;
            self.add_contents(run, &named_files::of_releases(&entries)).await?;
            held += entries.len();
            let file = write_file(&self.store, &entries).await?;
            self.index.releases.push(ReleaseSegment::new(&events[..held], file));
        }
        Ok(())
    }

    async fn add_drafts(&mut self, run: &Run<'_>, end: DraftsEnd) -> Result<(), BackupError> {
        loop {
            let entries = drafts::next_batch(run.client, self.draft_event_count(), end).await?;
            let Some(last) = entries.last() else { return Ok(()) };
            self.add_contents(run, &named_files::of_drafts(&entries, self.index.drafts.week))
                .await?;
            self.index.drafts.segments.push(DraftSegment {
                through: last.event.number,
                last_event: drafts::event_hash(&last.event),
                entries: write_file(&self.store, &entries).await?,
            });
        }
    }

    /// Copies the contents of these files, and lists those that the cluster has lost.
    async fn add_contents(
        &mut self,
        run: &Run<'_>,
        named: &[NamedFile<'_>],
    ) -> Result<(), BackupError> {
        for (week, files) in named_files::by_week(named) {
            let (source, target) =
                (ObjectSource::Cluster(run.content_client), StoreArea { store: &self.store, week });
            let losses = copy(&files, source, target, &|| run.progress.add_object()).await;
            let now = &mut self.index.drafts.week;
            if week.is_some() && !losses.as_ref().is_ok_and(|losses| losses.is_empty()) {
                // The versions of that week may have expired while they were being copied.
                *now = DraftsEnd::of_cluster(run.client).await?.week.max(*now);
            }
            if is_live(week, *now) {
                let mut unnamed = HashSet::<_>::from_iter(losses?.into_keys());
                let lost = named.iter().filter(|it| it.week == week && unnamed.remove(&it.id()));
                let describe =
                    |it: &NamedFile| LostFile { week, file: it.file, name: it.name(&run.branches) };
                self.index.lost.0.extend(lost.map(describe));
            }
        }
        Ok(())
    }

    async fn check_same_drafts(&self, client: &Client, end: DraftsEnd) -> Result<(), BackupError> {
        let Some(last) = self.newest_event(|_| true).await? else { return Ok(()) };
        let is_in_cluster = async |stored: &DraftEvent| {
            let found = client.draft_feed(Some(stored.number)).try_next().await?;
            Ok::<_, BackupError>(found.is_some_and(|event| drafts::is_copy_of(stored, &event)))
        };
        if last.number > end.last_event || !is_in_cluster(&last).await? {
            return Err(BackupError::OtherDrafts(last.number));
        }
        // After a loss of data, another version may precede an event that is the same.
        let is_save =
            |kind: &DraftEventKind| matches!(kind, DraftEventKind::Saved | DraftEventKind::Rebased);
        if let Some(save) = self.newest_event(is_save).await?
            && !is_in_cluster(&save).await?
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

    /// The backup's last event of such a kind.
    async fn newest_event(
        &self,
        is_wanted: fn(&DraftEventKind) -> bool,
    ) -> Result<Option<DraftEvent>, BackupError> {
        let mut segments = &self.index.drafts.segments[..];
        while let [earlier @ .., segment] = segments {
            let after = earlier.last().map_or(0, |it| it.through);
            let entries = self.read_draft_segment(after, segment).await?;
            if let Some(entry) = entries.into_iter().rfind(|it| is_wanted(&it.event.kind)) {
                return Ok(Some(entry.event));
            }
            segments = earlier;
        }
        Ok(None)
    }
}
