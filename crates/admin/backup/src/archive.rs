//! Creates, extends and restores a backup.

use std::io::Write;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use trunkline_client::Client;
use trunkline_model::{Changeset, Content, EventNumber, FileEntry, Mode, Seq, codec, pack_content};
use trunkline_protocol::{Freshness, ObjectRequester};
use trunkline_state::{DraftHistoryEntry, oldest_live_week};
use trunkline_store::BlobStore;

use crate::chain::{ChainEnd, next_batch};
use crate::contents::{ObjectSource, StoreArea, copy, files_of};
use crate::drafts::{self, DraftIndex, DraftSegment, DraftsEnd};
use crate::history_file::HistoryWriter;
use crate::{BackupError, OnProgress, ProgressCounter, format_1};

/// The newest format that this program writes. It also reads every earlier one.
///
/// Unknown fields in the index and in changesets are skipped, so only a change that older programs
/// must not ignore needs a new number.
pub(crate) const FORMAT: u32 = 3;
/// Format 3 only adds drafts. A backup without them keeps this format, so that older programs can
/// still use it.
const FORMAT_WITHOUT_DRAFTS: u32 = 2;

/// The index is the only file of a backup that ever changes. It is replaced only after everything
/// that it names is durable, so an interrupted run leaves a complete backup of an earlier number.
#[derive(Serialize, Deserialize)]
struct Index {
    format: u32,
    segments: Vec<Segment>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    drafts: Option<DraftIndex>,
}

/// A run of changesets, stored like a file's content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub(crate) through: ChainEnd,
    changesets: FileEntry,
    /// The format in which the changesets are encoded. A backup that an older program began keeps
    /// that program's segments.
    #[serde(default = "format_1::number")]
    format: u32,
}

/// Everything that landed up to one number, and the drafts as they were then.
pub struct Backup {
    pub(crate) store: BlobStore,
    pub(crate) segments: Vec<Segment>,
    pub(crate) drafts: DraftIndex,
}

impl Backup {
    /// The name of the index file, which marks a folder as a backup.
    pub const INDEX: &str = "backup.json";

    /// Opens the backup in this store.
    pub async fn open(store: BlobStore) -> Result<Self, BackupError> {
        let text = store.get_named(Self::INDEX).await?.ok_or(BackupError::NoBackup)?;
        let damaged = |cause| BackupError::Damaged(format!("{} is damaged: {cause}", Self::INDEX));
        let index: serde_json::Value = serde_json::from_slice(&text).map_err(damaged)?;
        match u32::deserialize(&index["format"]).map_err(damaged)? {
            1..=FORMAT => {
                let Index { segments, drafts, .. } = Index::deserialize(index).map_err(damaged)?;
                Ok(Backup { store, segments, drafts: drafts.unwrap_or_default() })
            }
            other => Err(BackupError::Format(other)),
        }
    }

    /// Like [`Self::open`], but starts an empty backup if there is none.
    pub async fn open_or_create(store: BlobStore) -> Result<Self, BackupError> {
        match Backup::open(store.clone()).await {
            Err(BackupError::NoBackup) => {
                let backup = Backup { store, segments: Vec::new(), drafts: DraftIndex::default() };
                backup.save_index().await.map(|()| backup)
            }
            opened => opened,
        }
    }

    /// The newest trunk number that the backup holds.
    pub fn seq(&self) -> Seq {
        self.tip().seq
    }

    /// How many events of drafts the backup holds.
    pub fn draft_event_count(&self) -> u64 {
        self.drafts.last_event()
    }

    fn tip(&self) -> ChainEnd {
        self.segments.last().map_or(ChainEnd::ROOT, |segment| segment.through)
    }

    /// Adds every land and every event of a draft that was acknowledged before the call, and says how many objects it copied.
    ///
    /// Histories are compared by hash and not by trunk id, so a cluster that was restored from this
    /// backup can go on with it.
    pub async fn update(
        &mut self,
        client: &Client,
        on_progress: OnProgress<'_>,
    ) -> Result<u64, BackupError> {
        let (head, start) = (client.head(Freshness::Confirmed).await?, self.tip());
        if start.seq > head || ChainEnd::of_cluster(client, start.seq).await? != start {
            return Err(BackupError::OtherHistory(start.seq));
        }
        let drafts_end = DraftsEnd::of_cluster(client).await?;
        self.check_same_drafts(client, drafts_end).await?;
        let source = ObjectSource::Cluster(client, ObjectRequester::Client);
        let (mut tip, progress) = (start, ProgressCounter::new(head.0 - start.seq.0, on_progress));
        while tip.seq < head {
            let run = next_batch(client, &mut tip, head).await?;
            copy(&files_of(&run), source, StoreArea::permanent(&self.store), &|| {
                progress.add_object()
            })
            .await?;
            let (changesets, objects) = pack_content(&codec::encode(&run), Mode::File);
            self.store.put_all(objects).await?;
            self.segments.push(Segment { through: tip, changesets, format: FORMAT_WITHOUT_DRAFTS });
            self.save_index().await?;
            progress.add_lands(run.len());
        }
        self.update_drafts(client, drafts_end, &|| progress.add_object()).await?;
        Ok(progress.objects_done())
    }

    async fn check_same_drafts(&self, client: &Client, end: DraftsEnd) -> Result<(), BackupError> {
        let Some(last) = self.drafts.segments.last() else { return Ok(()) };
        let is_same = last.through <= end.last_event && {
            let found = client.draft_feed(Some(last.through)).try_next().await?;
            found.is_some_and(|event| drafts::event_hash(&event) == last.last_event)
        };
        is_same.then_some(()).ok_or(BackupError::OtherDrafts(last.through))
    }

    async fn update_drafts(
        &mut self,
        client: &Client,
        end: DraftsEnd,
        on_object: &(dyn Fn() + Sync),
    ) -> Result<(), BackupError> {
        let source = ObjectSource::Cluster(client, ObjectRequester::Client);
        self.drafts.week = self.drafts.week.max(end.week);
        loop {
            let entries =
                drafts::next_batch(client, self.drafts.last_event(), end.last_event, self.seq())
                    .await?;
            let Some(DraftHistoryEntry { event: last, .. }) = entries.last() else { break };
            for (week, files) in drafts::live_files(&entries, self.drafts.week) {
                let target = StoreArea { store: &self.store, week: Some(week) };
                if let Err(error) = copy(&files, source, target, on_object).await {
                    // The versions of that week may have expired while they were being copied.
                    self.drafts.week =
                        self.drafts.week.max(DraftsEnd::of_cluster(client).await?.week);
                    if week >= oldest_live_week(self.drafts.week) {
                        return Err(error);
                    }
                }
            }
            let (file, objects) = pack_content(&codec::encode(&entries), Mode::File);
            self.store.put_all(objects).await?;
            let (through, last_event) = (last.number, drafts::event_hash(last));
            self.drafts.segments.push(DraftSegment { through, last_event, entries: file });
            self.save_index().await?;
        }
        if !self.drafts.segments.is_empty() {
            // The index must say that a week has expired before that week's contents are deleted.
            self.save_index().await?;
            self.store.delete_staged_before(oldest_live_week(self.drafts.week)).await?;
        }
        Ok(())
    }

    /// Copies every content into `target`, and writes the changesets to `history`. All is verified.
    pub async fn restore(
        &self,
        target: &BlobStore,
        history: &mut impl Write,
        on_progress: OnProgress<'_>,
    ) -> Result<(), BackupError> {
        let drafts = (self.drafts.last_event() > 0)
            .then_some(DraftsEnd { last_event: self.drafts.last_event(), week: self.drafts.week });
        let mut history = HistoryWriter::begin(history, self.tip(), drafts)?;
        let (source, target) = (StoreArea::permanent(&self.store), StoreArea::permanent(target));
        let (mut tip, progress) = (ChainEnd::ROOT, ProgressCounter::new(self.seq().0, on_progress));
        for segment in &self.segments {
            let run = self.read_segment(tip, segment).await?;
            copy(&files_of(&run), ObjectSource::Store(source), target, &|| progress.add_object())
                .await?;
            run.iter().try_for_each(|changeset| history.append_land(changeset))?;
            tip = segment.through;
            progress.add_lands(run.len());
        }
        let mut after = 0;
        for segment in &self.drafts.segments {
            let entries = self.read_draft_segment(after, segment).await?;
            for (week, files) in drafts::live_files(&entries, self.drafts.week) {
                let [source, target] =
                    [source, target].map(|area| StoreArea { week: Some(week), ..area });
                copy(&files, ObjectSource::Store(source), target, &|| progress.add_object())
                    .await?;
            }
            entries.iter().try_for_each(|entry| history.append_draft(entry))?;
            after = segment.through;
        }
        Ok(())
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
        let bytes = match self.read_file(segment.entries).await {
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

    /// Reads a segment's changesets, and checks that their hash chain leads from `after` to the end
    /// that the index records.
    pub(crate) async fn read_segment(
        &self,
        after: ChainEnd,
        segment: &Segment,
    ) -> Result<Vec<Changeset>, BackupError> {
        let read = async {
            let bytes = self.read_file(segment.changesets).await?;
            let run: Result<Vec<Changeset>, _> = match segment.format {
                1 => format_1::decode(&bytes).map_err(|cause| cause.to_string()),
                _ => codec::decode(&bytes).map_err(|cause| cause.to_string()),
            };
            let run = run.map_err(BackupError::Damaged)?;
            let mut tip = after;
            run.iter().try_for_each(|changeset| tip.advance(changeset))?;
            (tip == segment.through)
                .then_some(run)
                .ok_or(BackupError::Damaged("the index differs".into()))
        };
        read.await.map_err(|error| match error {
            BackupError::Damaged(why) => BackupError::Damaged(format!(
                "lands {} to {}: {why}",
                after.seq.next(),
                segment.through.seq
            )),
            other => other,
        })
    }

    async fn read_file(&self, file: FileEntry) -> Result<Vec<u8>, BackupError> {
        let store = StoreArea::permanent(&self.store);
        let object = store.get(file.content.into()).await?;
        match file.open(object.unpack()).map_err(|wrong| BackupError::Damaged(wrong.to_string()))? {
            Content::Whole(bytes) => Ok(bytes.into()),
            Content::Chunked(list) => {
                let mut bytes = Vec::new();
                for chunk in list.0 {
                    bytes.extend(store.get(chunk.blob).await?.unpack().plain);
                }
                Ok(bytes)
            }
        }
    }

    async fn save_index(&self) -> Result<(), BackupError> {
        let drafts = Some(self.drafts.clone()).filter(|drafts| !drafts.segments.is_empty());
        let format = if drafts.is_some() { FORMAT } else { FORMAT_WITHOUT_DRAFTS };
        let index = Index { format, segments: self.segments.clone(), drafts };
        let text = serde_json::to_vec(&index).expect("the index serialises into memory");
        Ok(self.store.put_named(Self::INDEX, text.into()).await?)
    }
}
