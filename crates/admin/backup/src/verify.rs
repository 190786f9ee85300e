//! What the checks of a cluster and of a backup share: reading contents, and sorting the findings.
//!
//! Each thing is sound, damaged or unchecked. It is damaged only if an answer has shown that. What gave no
//! answer is unchecked, and is never reported as either of the others.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt::Display;
use std::io;

use futures::StreamExt;
use serde::Serialize;
use trunkline_model::{Changeset, Object, ObjectId, Seq, Tombstones};
use trunkline_protocol::ErrorCode;
use trunkline_state::{PolicyEdit, Week};

use crate::contents::{ObjectSource, chunks_of};
use crate::named_files::{self, BranchNames, Files, NamedFile};
use crate::verify_record::{Coverage, Span, VerifyRecord};
use crate::{BackupError, OnProgress, ProgressCounter};

/// With more findings than this, the whole store is probably lost, so no further contents are read.
const FINDINGS_MAX: usize = 1000;
/// After this many reads in a row without an answer, the store is down. Each further read would only wait.
const UNANSWERED_READS_MAX: usize = 16;

/// What a check found.
#[derive(Debug, Default, Serialize)]
pub struct VerifyReport {
    /// The number that was checked up to.
    pub seq: Seq,
    /// How many of the lands up to that number were checked.
    pub lands: u64,
    /// How many objects were read.
    pub objects: u64,
    /// One line of text for each thing that is damaged.
    pub damage: Vec<String>,
    /// One line of text for each thing that could not be read, and may be sound or damaged.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unchecked: Vec<String>,
    /// The files named `POLICY` at that number that are not in force.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub policies_without_effect: Vec<String>,
}

/// Why something has not been found sound.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Finding {
    Damaged(String),
    Unchecked(String),
}

impl From<BackupError> for Finding {
    fn from(error: BackupError) -> Self {
        match &error {
            BackupError::Damaged(_) => Finding::Damaged(error.to_string()),
            // The replica denies something that its own history names.
            BackupError::Cluster(it) if it.code == ErrorCode::NotFound => {
                Finding::Damaged(error.to_string())
            }
            _ => Finding::Unchecked(error.to_string()),
        }
    }
}

pub(crate) struct Verification<'a> {
    progress: ProgressCounter<'a>,
    lands: u64,
    pub(crate) damage: Vec<String>,
    unchecked: Vec<String>,
    /// How many of the last reads got no answer.
    unanswered_reads: usize,
    findings_before_span: usize,
    /// Set once a replica or a part of the history has been left out. The record then stays where it is.
    pub(crate) has_left_out: bool,
    pub(crate) record: VerifyRecord,
    /// A purged content is not expected to exist.
    pub(crate) tombstones: Tombstones,
    /// The last land that the record's list of policies reflects.
    policies_through: u64,
}

impl<'a> Verification<'a> {
    pub(crate) fn new(record: VerifyRecord, lands: &[Span], on_progress: OnProgress<'a>) -> Self {
        let lands = lands.iter().map(Span::len).sum();
        Verification {
            progress: ProgressCounter::new(lands, on_progress),
            lands,
            damage: Vec::new(),
            unchecked: Vec::new(),
            unanswered_reads: 0,
            findings_before_span: 0,
            has_left_out: false,
            tombstones: Tombstones::default(),
            policies_through: record.lands.checked_through,
            record,
        }
    }

    pub(crate) fn note(&mut self, subject: impl Display, finding: impl Into<Finding>) {
        match finding.into() {
            Finding::Damaged(why) => self.damage.push(format!("{subject}: {why}")),
            Finding::Unchecked(why) => self.unchecked.push(format!("{subject}: {why}")),
        }
    }

    pub(crate) fn note_files(
        &mut self,
        failures: Vec<(NamedFile<'_>, Finding)>,
        branches: &BranchNames,
    ) {
        failures.into_iter().for_each(|(file, finding)| self.note(file.name(branches), finding));
    }

    fn has_given_up(&self) -> bool {
        self.unanswered_reads >= UNANSWERED_READS_MAX
            || self.damage.len() + self.unchecked.len() >= FINDINGS_MAX
    }

    /// Records that a span has been checked. It is sound if it has added no finding.
    pub(crate) fn end_span(
        &mut self,
        span: Span,
        coverage: fn(&mut VerifyRecord) -> &mut Coverage,
    ) -> io::Result<()> {
        if self.has_left_out || self.has_given_up() {
            return Ok(());
        }
        let findings = self.damage.len() + self.unchecked.len();
        let is_sound = std::mem::replace(&mut self.findings_before_span, findings) == findings;
        coverage(&mut self.record).advance(span, is_sound);
        self.record.save()
    }

    /// Counts a read, and sorts its failure.
    fn judge<T>(&mut self, outcome: Result<T, BackupError>) -> Result<T, Finding> {
        let outcome = outcome.map_err(Finding::from);
        match outcome {
            Err(Finding::Unchecked(_)) => self.unanswered_reads += 1,
            _ if self.has_given_up() => {}
            _ => self.unanswered_reads = 0,
        }
        outcome
    }

    /// Reads a part of a backup whose damage names itself.
    pub(crate) async fn read<T>(
        &mut self,
        part: impl Future<Output = Result<T, BackupError>>,
    ) -> Option<T> {
        if self.has_given_up() {
            return None;
        }
        match self.judge(part.await) {
            Ok(part) => return Some(part),
            Err(Finding::Damaged(line)) => self.damage.push(line),
            Err(unchecked) => self.note("a part of the history", unchecked),
        }
        self.has_left_out = true;
        None
    }

    /// Reads the contents of these files, and gives each file that was not found sound.
    pub(crate) async fn read_contents<'f, 's>(
        &mut self,
        named: &[NamedFile<'f>],
        source_of_week: impl Fn(Option<Week>) -> ObjectSource<'s>,
    ) -> Vec<(NamedFile<'f>, Finding)> {
        let mut failures = HashMap::new();
        for (week, files) in named_files::by_week(named) {
            failures.insert(week, self.read_files(&files, source_of_week(week)).await);
        }
        named
            .iter()
            .filter_map(|it| Some((*it, failures[&it.week].get(&it.id())?.clone())))
            .collect()
    }

    /// Reads files with their chunks, and returns the failures by the ids of the files' contents.
    async fn read_files(
        &mut self,
        files: &Files,
        source: ObjectSource<'_>,
    ) -> HashMap<ObjectId, Finding> {
        let ids = files.keys().copied().filter(|id| !self.tombstones.covers(*id)).collect();
        let mut large = Vec::new();
        let open = |id, object: Object| {
            let chunks = chunks_of(&files[&id], &object)?;
            large.extend((!chunks.is_empty()).then_some((id, chunks)));
            Ok(())
        };
        let mut failures = self.read_objects(ids, source, open).await;
        for (id, chunks) in large {
            let failed_chunks = self.read_objects(chunks, source, |_, _| Ok(())).await;
            // One damaged chunk makes the file damaged, even if others are unchecked.
            failures.extend(failed_chunks.into_values().min().map(|finding| (id, finding)));
        }
        failures
    }

    async fn read_objects(
        &mut self,
        ids: Vec<ObjectId>,
        source: ObjectSource<'_>,
        mut inspect: impl FnMut(ObjectId, Object) -> Result<(), BackupError>,
    ) -> HashMap<ObjectId, Finding> {
        let (mut arrivals, mut failures) = (source.fetch(ids), HashMap::new());
        while !self.has_given_up()
            && let Some((id, object)) = arrivals.next().await
        {
            self.progress.add_object();
            // A content may have been purged since the check began.
            if !matches!(&object, Err(BackupError::Cluster(it)) if it.code == ErrorCode::Purged)
                && let Err(finding) = self.judge(object.and_then(|object| inspect(id, object)))
            {
                failures.insert(id, finding);
            }
        }
        failures
    }

    /// Takes note of the lands that follow `before`, once their contents have been read.
    pub(crate) fn count_lands(&mut self, before: Seq, run: &[Changeset]) {
        self.policies(before, run);
        self.progress.add_lands(run.len());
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

    pub(crate) fn finish(mut self, seq: Seq) -> VerifyReport {
        let has_given_up = self.has_given_up();
        for lines in [&mut self.damage, &mut self.unchecked] {
            // If a replica fails, the next one reads the same contents again.
            let mut seen = HashSet::new();
            lines.retain(|line| seen.insert(line.clone()));
            lines.truncate(FINDINGS_MAX);
        }
        if has_given_up {
            self.unchecked.push("the remaining contents: too many reads had failed".into());
        }
        VerifyReport {
            seq,
            objects: self.progress.objects_done(),
            damage: self.damage,
            unchecked: self.unchecked,
            lands: self.lands,
            policies_without_effect: Vec::from_iter(self.record.policies_without_effect),
        }
    }
}
