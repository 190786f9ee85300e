//! Checking a cluster or a backup: the hash chain, every content, the drafts, and each replica's trees.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use futures::StreamExt;
use serde::Serialize;
use trunkline_client::Client;
use trunkline_model::{
    Changeset, ContentId, FileChange, FileEntry, ObjectId, RefName, ReleaseEvent, RepoPath,
    Revision, Selection, Seq, net_changes,
};
use trunkline_protocol::ObjectRequester;
use trunkline_state::{DraftHistoryEntry, PolicyEdit, ReleaseHistoryEntry, Week, oldest_live_week};

use crate::chain::{ChainEnd, next_batch};
use crate::contents::{self, ObjectSource, StoreArea, chunks_of, files_of};
use crate::drafts::{self, DraftsEnd};
use crate::releases::{self, ClusterReleases};
use crate::{Backup, BackupError, OnProgress, ProgressCounter};

/// With more damaged files than this, the whole store is probably lost or down, so the check stops.
const DAMAGE_MAX: usize = 1000;

/// What a check found.
#[derive(Debug, Default, Serialize)]
pub struct VerifyReport {
    /// The number that was checked up to.
    pub seq: Seq,
    /// How many objects were read.
    pub objects: u64,
    /// One line of text for each thing that is damaged or could not be read.
    pub damage: Vec<String>,
    /// The files named `POLICY` at that number that are not in force.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub policies_without_effect: Vec<String>,
}

impl Backup {
    /// Reads and checks the whole backup.
    pub async fn verify(&self, on_progress: OnProgress<'_>) -> VerifyReport {
        let mut check = Verification {
            progress: ProgressCounter::new(self.seq().0, on_progress),
            damage: Vec::from_iter(self.index_damage.clone()),
            policies_without_effect: BTreeSet::new(),
        };
        let mut tip = ChainEnd::ROOT;
        for segment in &self.index.segments {
            match self.read_segment(tip, segment).await {
                Ok(run) => {
                    check.policies(&run);
                    check
                        .contents(
                            tip.seq,
                            &run,
                            ObjectSource::Store(StoreArea::permanent(&self.store)),
                        )
                        .await
                }
                Err(error) => check.damage.push(error.to_string()),
            }
            check.progress.add_lands(segment.through.seq.0.saturating_sub(tip.seq.0) as usize);
            tip = segment.through;
        }
        let mut branch_names = Vec::new();
        for segment in &self.index.releases {
            let source = ObjectSource::Store(StoreArea::permanent(&self.store));
            match self.read_release_segment(segment).await {
                Ok(entries) => check.release_contents(&entries, &mut branch_names, source).await,
                Err(error) => check.damage.push(error.to_string()),
            }
        }
        let mut after = 0;
        for segment in &self.index.drafts.segments {
            match self.read_draft_segment(after, segment).await {
                Ok(entries) => {
                    let source = |week| {
                        ObjectSource::Store(StoreArea { store: &self.store, week: Some(week) })
                    };
                    let files = self.index.drafts.held_files(&entries);
                    let damage = check.draft_contents(&entries, files, source).await;
                    check.damage.extend(damage.into_iter().map(|(_, line)| line));
                }
                Err(error) => check.damage.push(error.to_string()),
            }
            after = segment.through;
        }
        check.damage.extend(crate::voided::read(&self.store).await.err().map(|it| it.to_string()));
        check.finish(self.seq())
    }
}

/// Checks each replica's history and trees up to `head`, and the contents through the first that
/// answers. Each client must ask one replica alone: a cache would hide damage behind its copy.
///
/// It holds the head's file list in memory, about 150 bytes a file.
pub async fn verify_cluster(
    replicas: &[(String, Client)],
    head: Seq,
    on_progress: OnProgress<'_>,
) -> VerifyReport {
    let progress = ProgressCounter::new(head.0 * replicas.len() as u64, on_progress);
    let mut check =
        Verification { progress, damage: Vec::new(), policies_without_effect: BTreeSet::new() };
    let mut first: Option<(&str, (ChainEnd, ContentId))> = None;
    let (mut drafts_end, mut release_events) = (None, None);
    for (name, client) in replicas {
        let checked = async {
            let tip = check.replica(client, head, first.is_none()).await?;
            check.releases(client, &mut release_events).await?;
            let end = match drafts_end {
                Some(end) => end,
                None => *drafts_end.insert(DraftsEnd::of_cluster(client).await?),
            };
            Ok::<_, BackupError>((tip, check.drafts(client, end, first.is_none()).await?))
        };
        match (checked.await, first) {
            (Err(error), _) => check.damage.push(format!("{name}: {error}")),
            (Ok(tip), None) => first = Some((name, tip)),
            (Ok(tip), Some((_, agreed))) if tip == agreed => {}
            (Ok(_), Some((other, _))) => {
                check.damage.push(format!("{name}: its history differs from that of {other}"));
            }
        }
    }
    check.finish(head)
}

struct Verification<'a> {
    progress: ProgressCounter<'a>,
    damage: Vec<String>,
    policies_without_effect: BTreeSet<RepoPath>,
}

type Files = BTreeMap<RepoPath, FileEntry>;

impl Verification<'_> {
    async fn replica(
        &mut self,
        client: &Client,
        head: Seq,
        with_contents: bool,
    ) -> Result<ChainEnd, BackupError> {
        let (mut tip, mut files) = (ChainEnd::ROOT, Files::new());
        while tip.seq < head {
            let before = tip.seq;
            let run = next_batch(client, &mut tip, head).await?;
            if with_contents {
                self.policies(&run);
                self.contents(
                    before,
                    &run,
                    ObjectSource::Cluster(client, ObjectRequester::Verifier),
                )
                .await;
            }
            compare_trees(client, before, tip.seq, replay(&mut files, &run)).await?;
            self.progress.add_lands(run.len());
        }
        let whole = files.into_iter().map(|(path, file)| FileChange { path, file: Some(file) });
        compare_trees(client, Seq::ZERO, head, whole.collect()).await?;
        Ok(tip)
    }

    /// Reads one replica's branches and tags, which must begin with the `agreed` events. For the first
    /// replica, this sets those events and also reads the contents.
    async fn releases(
        &mut self,
        client: &Client,
        agreed: &mut Option<Vec<ReleaseEvent>>,
    ) -> Result<(), BackupError> {
        let events = ClusterReleases::read(client).await?.events;
        if agreed.as_ref().is_some_and(|agreed| !events.starts_with(agreed)) {
            return Err(BackupError::Damaged(
                "its branches or tags differ from those of another replica".into(),
            ));
        }
        let (mut unread, mut branch_names) = (&events[..], Vec::new());
        while !unread.is_empty() {
            let entries = releases::next_batch(client, unread).await?;
            unread = &unread[entries.len()..];
            if agreed.is_none() {
                let source = ObjectSource::Cluster(client, ObjectRequester::Verifier);
                self.release_contents(&entries, &mut branch_names, source).await;
            }
        }
        agreed.get_or_insert(events);
        Ok(())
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

    /// Reads one replica's drafts up to `end`, and returns a hash of all their events and versions.
    async fn drafts(
        &mut self,
        client: &Client,
        end: DraftsEnd,
        with_contents: bool,
    ) -> Result<ContentId, BackupError> {
        let (mut after, mut hash) = (0, drafts::hash_of(&[]));
        while after < end.last_event {
            let mut entries = drafts::next_batch(client, after, end, &|_| true).await?;
            after += entries.len() as u64;
            if with_contents {
                let source = |_| ObjectSource::Cluster(client, ObjectRequester::Client);
                let files = drafts::live_files(&entries, end.week);
                let damage = self.draft_contents(&entries, files, source).await;
                // A version may have expired while it was being read.
                let now =
                    if damage.is_empty() { end } else { DraftsEnd::of_cluster(client).await? };
                let live =
                    damage.into_iter().filter(|(week, _)| *week >= oldest_live_week(now.week));
                self.damage.extend(live.map(|(_, line)| line));
            }
            // A renewal may raise a version's week between the readings of two replicas.
            entries.iter_mut().flat_map(|it| &mut it.version).for_each(|version| version.week = 0);
            hash =
                drafts::hash_of(&[&hash.0[..], &trunkline_model::codec::encode(&entries)].concat());
        }
        Ok(hash)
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
        let mut arrivals = source.fetch(files.keys().copied().collect());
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
        failures
    }

    /// Reads the contents of the lands that follow `before`.
    async fn contents(&mut self, before: Seq, run: &[Changeset], source: ObjectSource<'_>) {
        let failures = self.read_files(&files_of(run), source).await;
        for (changeset, seq) in run.iter().zip(before.0 + 1..) {
            self.name_failures(&failures, changeset, seq);
        }
    }

    /// Follows the `POLICY` files through these lands. One is in force only if the header of its last
    /// land holds its text, which an old replica or an import of a malformed file leaves out.
    fn policies(&mut self, run: &[Changeset]) {
        for Changeset { header, changes, .. } in run {
            let edits = PolicyEdit::all_in(header).unwrap_or_default().into_iter();
            let enacted = BTreeSet::from_iter(edits.filter_map(|it| it.text.and(Some(it.folder))));
            for change in changes.iter().filter(|change| change.path.is_policy_file()) {
                let is_in_force = change.path.parent().is_some_and(|it| enacted.contains(&it));
                if change.file.is_some() && !is_in_force {
                    self.policies_without_effect.insert(change.path.clone());
                } else {
                    self.policies_without_effect.remove(&change.path);
                }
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
            policies_without_effect: self
                .policies_without_effect
                .iter()
                .map(RepoPath::to_string)
                .collect(),
        }
    }
}

/// Applies the lands to a plain map, and gives the files that now differ.
fn replay(files: &mut Files, run: &[Changeset]) -> Vec<FileChange> {
    let mut net = net_changes(run.iter().flat_map(|changeset| changeset.changes.iter()));
    net.retain(|FileChange { path, file }| {
        let old = match file {
            Some(file) => files.insert(path.clone(), *file),
            None => files.remove(path),
        };
        old != *file
    });
    net
}

/// The replica's trees must differ between two numbers by exactly these files.
async fn compare_trees(
    client: &Client,
    since: Seq,
    at: Seq,
    expected: Vec<FileChange>,
) -> Result<(), BackupError> {
    let derived = client.manifest(at, since, &Selection::everything()).await?.items;
    let pairs = (0..derived.len().max(expected.len())).map(|n| (derived.get(n), expected.get(n)));
    let Some((one, other)) = pairs.into_iter().find(|(one, other)| one != other) else {
        return Ok(());
    };
    let path = one.into_iter().chain(other).map(|change| &change.path).min();
    Err(BackupError::Damaged(format!(
        "its trees at {since} and {at} do not fit the history at {:?}; delete `derived` in its data folder",
        path.expect("they differ, so one is there")
    )))
}
