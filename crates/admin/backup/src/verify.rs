//! Checking a cluster or a backup: the hash chain, every content, the drafts, and each replica's trees.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::pin::pin;

use futures::future::{join, join_all, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::mpsc;
use trunkline_client::Client;
use trunkline_model::{
    Changeset, ContentId, EventNumber, ObjectId, RefName, ReleaseEvent, Revision, Seq, Tombstones,
};
use trunkline_protocol::{ErrorCode, ObjectRequester};
use trunkline_state::{DraftHistoryEntry, PolicyEdit, ReleaseHistoryEntry, Week, oldest_live_week};

use crate::chain::{ChainEnd, next_batch};
use crate::contents::{self, ObjectSource, StoreArea, chunks_of, files_of};
use crate::drafts::{self, DraftSegment, DraftsEnd};
use crate::releases::{self, ClusterReleases};
use crate::segments::read_segment;
use crate::verify_record::{Span, VerifyRecord};
use crate::verify_trees::compare_trees;
use crate::{Backup, BackupError, OnProgress, ProgressCounter};

/// With more damaged files than this, the whole store is probably lost or down, so the check stops.
const DAMAGE_MAX: usize = 1000;
/// Reading old trees takes most of a check's time, and each comparison busies one thread of a replica.
const TREE_COMPARISONS_AT_ONCE: usize = 4;

/// What a check found.
#[derive(Debug, Default, Serialize)]
pub struct VerifyReport {
    /// The number that was checked up to.
    pub seq: Seq,
    /// How many of the lands up to that number were checked.
    pub lands: u64,
    /// How many objects were read.
    pub objects: u64,
    /// One line of text for each thing that is damaged or could not be read.
    pub damage: Vec<String>,
    /// The files named `POLICY` at that number that are not in force.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub policies_without_effect: Vec<String>,
}

impl Backup {
    /// Reads and checks the backup, as far as `record` calls for that. Only saving the record can fail.
    pub async fn verify(
        &self,
        mut record: VerifyRecord,
        on_progress: OnProgress<'_>,
    ) -> io::Result<VerifyReport> {
        let lands = record.lands.plan(self.seq().0);
        let mut check = Verification::new(record, &lands, on_progress);
        check.damage.extend(self.index_damage.clone());
        match self.tombstones().await {
            Ok(tombstones) => check.tombstones = tombstones,
            Err(error) => check.damage.push(error.to_string()),
        }
        // Segments are found by their ends, which the earliest indexes hold without a checksum.
        let land_ends = self.index.segments.iter().map(|segment| segment.through.seq.0);
        let event_ends = self.index.drafts.segments.iter().map(|segment| segment.through);
        if !([0].into_iter().chain(land_ends).is_sorted_by(u64::lt)
            && [0].into_iter().chain(event_ends).is_sorted_by(u64::lt))
        {
            check.damage.push("the index lists its segments out of order".into());
        }
        for span in lands {
            let mut tip = ChainEnd::ROOT;
            for segment in &self.index.segments {
                if span.contains(segment.through.seq.0) {
                    match read_segment(&self.store, tip, segment).await {
                        Ok(run) => {
                            let source = ObjectSource::Store(StoreArea::permanent(&self.store));
                            check.contents(tip.seq, &run, source).await
                        }
                        Err(error) => check.damage.push(error.to_string()),
                    }
                }
                tip = segment.through;
            }
            check.save_if_sound(|record| record.lands.advance(span))?;
        }
        let mut branch_names = Vec::new();
        for segment in &self.index.releases {
            let source = ObjectSource::Store(StoreArea::permanent(&self.store));
            match self.read_release_segment(segment).await {
                Ok(entries) => check.release_contents(&entries, &mut branch_names, source).await,
                Err(error) => check.damage.push(error.to_string()),
            }
        }
        for span in check.record.draft_events.plan(self.draft_event_count()) {
            let mut after = 0;
            for segment in &self.index.drafts.segments {
                if span.contains(segment.through) {
                    self.verify_draft_segment(&mut check, after, segment).await;
                }
                after = segment.through;
            }
            check.save_if_sound(|record| record.draft_events.advance(span))?;
        }
        check.damage.extend(crate::voided::read(&self.store).await.err().map(|it| it.to_string()));
        let admin_part = crate::admin_part::read(&self.store).await;
        check.damage.extend(admin_part.err().map(|error| error.to_string()));
        Ok(check.finish(self.seq()))
    }

    async fn verify_draft_segment(
        &self,
        check: &mut Verification<'_>,
        after: EventNumber,
        segment: &DraftSegment,
    ) {
        match self.read_draft_segment(after, segment).await {
            Ok(entries) => {
                let source =
                    |week| ObjectSource::Store(StoreArea { store: &self.store, week: Some(week) });
                let files = self.index.drafts.held_files(&entries);
                let damage = check.draft_contents(&entries, files, source).await;
                check.damage.extend(damage.into_iter().map(|(_, line)| line));
            }
            Err(error) => check.damage.push(error.to_string()),
        }
    }
}

/// Checks each replica's history and trees up to `head`, and the contents through the first that
/// answers, as far as `record` calls for that. Only saving the record can fail.
///
/// Each client must ask one replica alone: a cache would hide damage behind its copy.
pub async fn verify_cluster(
    mut replicas: Vec<(String, Client)>,
    head: Seq,
    mut record: VerifyRecord,
    on_progress: OnProgress<'_>,
) -> io::Result<VerifyReport> {
    let lands = record.lands.plan(head.0);
    let mut check = Verification::new(record, &lands, on_progress);
    for known in join_all(replicas.iter().map(|(_, client)| client.tombstones())).await {
        check.tombstones = check.tombstones.union(&known.unwrap_or_default());
    }
    for span in lands {
        check
            .on_each(&mut replicas, async |client, check| read_lands(client, span, check).await)
            .await;
        check.save_if_sound(|record| record.lands.advance(span))?;
    }
    let (mut end, mut release_count) = (DraftsEnd::default(), 0);
    while let Some((name, client)) = replicas.first() {
        match try_join(DraftsEnd::of_cluster(client), ClusterReleases::read(client)).await {
            Ok((drafts, releases)) => {
                (end, release_count) = (drafts, releases.events.len());
                break;
            }
            Err(error) => check.damage.push(format!("{name}: {error}")),
        }
        replicas.remove(0);
    }
    check
        .on_each(&mut replicas, async |client, check| {
            read_releases(client, release_count, check).await
        })
        .await;
    for span in check.record.draft_events.plan(end.last_event) {
        check
            .on_each(&mut replicas, async |client, check| {
                read_drafts(client, span, end, check).await
            })
            .await;
        check.save_if_sound(|record| record.draft_events.advance(span))?;
    }
    Ok(check.finish(head))
}

/// Reads these lands and their trees from one replica. With `check`, it reads their contents too.
async fn read_lands(
    client: &Client,
    span: Span,
    mut check: Option<&mut Verification<'_>>,
) -> Result<ChainEnd, BackupError> {
    let mut tip = ChainEnd::of_cluster(client, Seq(span.after)).await?;
    let batches = stream::try_unfold(tip, async |mut tip| {
        if tip.seq.0 == span.through {
            return Ok(None);
        }
        let before = tip.seq;
        let run = next_batch(client, &mut tip, Seq(span.through)).await?;
        let compare =
            async move { compare_trees(client, before, &run).await.map(|()| (before, run, tip)) };
        Ok(Some((compare, tip)))
    });
    let mut compared = pin!(batches.try_buffered(TREE_COMPARISONS_AT_ONCE));
    // The comparisons must go on while contents are read, or the replica would wait half of the time.
    let (sender, mut runs) = mpsc::channel(TREE_COMPARISONS_AT_ONCE);
    let compare_all = async move {
        while let Some((before, run, end)) = compared.try_next().await? {
            sender.send((before, run)).await.expect("the receiver outlives the sender");
            tip = end;
        }
        Ok(tip)
    };
    let read_contents = async {
        while let Some((before, run)) = runs.recv().await {
            if let Some(check) = &mut check {
                check
                    .contents(
                        before,
                        &run,
                        ObjectSource::Cluster(client, ObjectRequester::Verifier),
                    )
                    .await;
            }
        }
    };
    join(compare_all, read_contents).await.0
}

/// Reads the first `count` events of branches and tags from one replica. With `check`, it reads their
/// contents too.
async fn read_releases(
    client: &Client,
    count: usize,
    mut check: Option<&mut Verification<'_>>,
) -> Result<Vec<ReleaseEvent>, BackupError> {
    let mut events = ClusterReleases::read(client).await?.events;
    events.truncate(count);
    let (mut unread, mut branch_names) = (&events[..], Vec::new());
    while !unread.is_empty() {
        let entries = releases::next_batch(client, unread).await?;
        unread = &unread[entries.len()..];
        if let Some(check) = &mut check {
            let source = ObjectSource::Cluster(client, ObjectRequester::Verifier);
            check.release_contents(&entries, &mut branch_names, source).await;
        }
    }
    Ok(events)
}

/// Reads these events of drafts from one replica, and returns a hash of them and their versions. With
/// `check`, it reads their contents too.
async fn read_drafts(
    client: &Client,
    Span { mut after, through }: Span,
    end: DraftsEnd,
    mut check: Option<&mut Verification<'_>>,
) -> Result<ContentId, BackupError> {
    let (end, mut hash) = (DraftsEnd { last_event: through, ..end }, drafts::hash_of(&[]));
    while after < end.last_event {
        let mut entries = drafts::next_batch(client, after, end, &|_| true).await?;
        after += entries.len() as u64;
        if let Some(check) = &mut check {
            let source = |_| ObjectSource::Cluster(client, ObjectRequester::Client);
            let files = drafts::live_files(&entries, end.week);
            let damage = check.draft_contents(&entries, files, source).await;
            // A version may have expired while it was being read.
            let now = if damage.is_empty() { end } else { DraftsEnd::of_cluster(client).await? };
            let live = damage.into_iter().filter(|(week, _)| *week >= oldest_live_week(now.week));
            check.damage.extend(live.map(|(_, line)| line));
        }
        // A renewal may raise a version's week between the readings of two replicas.
        entries.iter_mut().flat_map(|it| &mut it.version).for_each(|version| version.week = 0);
        hash = drafts::hash_of(&[&hash.0[..], &trunkline_model::codec::encode(&entries)].concat());
    }
    Ok(hash)
}

struct Verification<'a> {
    progress: ProgressCounter<'a>,
    lands: u64,
    damage: Vec<String>,
    record: VerifyRecord,
    /// A purged content is not expected to exist.
    tombstones: Tombstones,
    /// The last land that the record's list of policies reflects.
    policies_through: u64,
}

impl<'a> Verification<'a> {
    fn new(record: VerifyRecord, lands: &[Span], on_progress: OnProgress<'a>) -> Self {
        let lands = lands.iter().map(Span::len).sum();
        Verification {
            progress: ProgressCounter::new(lands, on_progress),
            lands,
            damage: Vec::new(),
            tombstones: Tombstones::default(),
            policies_through: record.lands.checked_through,
            record,
        }
    }

    /// Reads the same thing from all replicas at once, and compares their answers. Only the first
    /// replica's `read` gets this check. A replica that fails or differs is reported and removed.
    async fn on_each<T: PartialEq>(
        &mut self,
        replicas: &mut Vec<(String, Client)>,
        read: impl AsyncFn(&Client, Option<&mut Self>) -> Result<T, BackupError>,
    ) {
        while let [(first_name, first), others @ ..] = &std::mem::take(replicas)[..] {
            let answers = join_all(others.iter().map(|(_, client)| read(client, None)));
            let (agreed, answers) = join(read(first, Some(self)), answers).await;
            let agreed = match agreed {
                Ok(agreed) => agreed,
                Err(error) => {
                    self.damage.push(format!("{first_name}: {error}"));
                    replicas.extend_from_slice(others);
                    continue;
                }
            };
            replicas.push((first_name.clone(), first.clone()));
            for ((name, client), answer) in others.iter().zip(answers) {
                match answer {
                    Ok(answer) if answer == agreed => replicas.push((name.clone(), client.clone())),
                    Ok(_) => self
                        .damage
                        .push(format!("{name}: its history differs from that of {first_name}")),
                    Err(error) => self.damage.push(format!("{name}: {error}")),
                }
            }
            return;
        }
    }

    /// The record stops before the first damage, so that every run names it until it is repaired.
    fn save_if_sound(&mut self, advance: impl FnOnce(&mut VerifyRecord)) -> io::Result<()> {
        if !self.damage.is_empty() {
            return Ok(());
        }
        advance(&mut self.record);
        self.record.save()
    }

    /// Reads the contents of the lands on branches. `branch_names` collects the names from one call to the next.
    async fn release_contents(
        &mut self,
        entries: &[ReleaseHistoryEntry],
        branch_names: &mut Vec<RefName>,
        source: ObjectSource<'_>,
    ) {
        let failures = self.read_files(&releases::files_in(entries), source).await;
        for ReleaseHistoryEntry { event, changeset } in entries {
            match (event, changeset) {
                (ReleaseEvent::BranchCreated(name, _), _) => branch_names.push(name.clone()),
                (ReleaseEvent::Landed(seq, _), Some(changeset)) => {
                    let branch = seq
                        .branch()
                        .and_then(|branch| branch_names.get((branch.0 as usize).checked_sub(1)?));
                    self.name_failures(&failures, changeset, Revision::from(*seq).text_on(branch));
                }
                _ => {}
            }
        }
    }

    fn name_failures(
        &mut self,
        failures: &HashMap<ObjectId, BackupError>,
        changeset: &Changeset,
        land: impl std::fmt::Display,
    ) {
        for change in changeset.changes.iter() {
            let id = change.file.map(|file| ObjectId::from(file.content));
            if let Some(error) = id.and_then(|id| failures.get(&id)) {
                self.damage.push(format!("{:?} of land {land}: {error}", change.path));
            }
        }
    }

    /// Reads these files of the entries. Returns the damage, each line with its version's week.
    async fn draft_contents<'s>(
        &mut self,
        entries: &[DraftHistoryEntry],
        files_by_week: BTreeMap<Week, contents::Files>,
        source_of_week: impl Fn(Week) -> ObjectSource<'s>,
    ) -> Vec<(Week, String)> {
        let mut damage = Vec::new();
        for (week, files) in files_by_week {
            let failures = self.read_files(&files, source_of_week(week)).await;
            for DraftHistoryEntry { version, changes, .. } in entries {
                let Some(version) = version.as_ref().filter(|it| it.week == week) else { continue };
                for change in changes.iter().map(|it| &it.change) {
                    if let Some(error) =
                        change.file.and_then(|file| failures.get(&file.content.into()))
                    {
                        damage.push((
                            week,
                            format!("{:?} of {}: {error}", change.path, version.number),
                        ));
                    }
                }
            }
        }
        damage
    }

    /// Reads files with their chunks, and returns the failures by the ids of the files' contents.
    async fn read_files(
        &mut self,
        files: &contents::Files,
        source: ObjectSource<'_>,
    ) -> HashMap<ObjectId, BackupError> {
        let (mut large, mut failures) = (Vec::new(), HashMap::new());
        if self.damage.len() >= DAMAGE_MAX {
            return failures;
        }
        let mut arrivals =
            source.fetch(files.keys().copied().filter(|id| !self.tombstones.covers(*id)).collect());
        while let Some((id, object)) = arrivals.next().await {
            self.progress.add_object();
            match object.and_then(|object| chunks_of(&files[&id], &object)) {
                Ok(chunks) => large.extend((!chunks.is_empty()).then_some((id, chunks))),
                Err(error) => drop(failures.insert(id, error)),
            }
        }
        for (id, chunks) in large {
            let mut arrivals = source.fetch(chunks);
            while let Some((_, chunk)) = arrivals.next().await {
                self.progress.add_object();
                failures.extend(chunk.err().map(|error| (id, error)));
            }
        }
        // A content may have been purged since the check began.
        failures.retain(|_, error| !matches!(error, BackupError::Cluster(error) if error.code == ErrorCode::Purged));
        failures
    }

    /// Reads the contents of the lands that follow `before`.
    async fn contents(&mut self, before: Seq, run: &[Changeset], source: ObjectSource<'_>) {
        self.policies(before, run);
        let failures = self.read_files(&files_of(run), source).await;
        self.progress.add_lands(run.len());
        for (changeset, seq) in run.iter().zip(before.0 + 1..) {
            self.name_failures(&failures, changeset, seq);
        }
    }

    /// Follows the `POLICY` files through these lands. One is in force only if the header of its last
    /// land holds its text, which an old replica or an import of a malformed file leaves out.
    fn policies(&mut self, before: Seq, run: &[Changeset]) {
        // A recheck of older lands must not undo what later lands have done.
        let through = before.0 + run.len() as u64;
        if through <= self.policies_through {
            return;
        }
        self.policies_through = through;
        for Changeset { header, changes, .. } in run {
            let edits = PolicyEdit::all_in(header).unwrap_or_default().into_iter();
            let enacted = BTreeSet::from_iter(edits.filter_map(|it| it.text.and(Some(it.folder))));
            for change in changes.iter().filter(|change| change.path.is_policy_file()) {
                let is_in_force = change.path.parent().is_some_and(|it| enacted.contains(&it));
                self.record.note_policy(&change.path, change.file.is_some() && !is_in_force);
            }
        }
    }

    fn finish(mut self, seq: Seq) -> VerifyReport {
        if self.damage.len() >= DAMAGE_MAX {
            self.damage.truncate(DAMAGE_MAX);
            self.damage.push("and perhaps more: not all contents were read".into());
        }
        VerifyReport {
            seq,
            objects: self.progress.objects_done(),
            damage: self.damage,
            lands: self.lands,
            policies_without_effect: Vec::from_iter(self.record.policies_without_effect),
        }
    }
}
