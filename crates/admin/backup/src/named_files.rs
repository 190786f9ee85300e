//! The one list of the contents that history names. A backup, a restore and a check all work from it,
//! so none of them can overlook a kind of content that another one needs.

use std::collections::{BTreeMap, HashMap};

use trunkline_model::{
    Change, Changeset, DraftEventKind, FileEntry, ObjectId, RefName, ReleaseEvent, RepoPath,
    Revision, Seq,
};
use trunkline_state::{DraftHistoryEntry, ReleaseHistoryEntry, Week, oldest_live_week};

/// Files by the ids of their contents.
pub(crate) type Files = HashMap<ObjectId, FileEntry>;

/// A file that a land, a version of a draft or a candidate writes.
#[derive(Clone, Copy)]
pub(crate) struct NamedFile<'a> {
    pub(crate) revision: Revision,
    pub(crate) path: &'a RepoPath,
    pub(crate) file: FileEntry,
    /// The week with which the content expires. A landed content has none.
    pub(crate) week: Option<Week>,
}

impl NamedFile<'_> {
    pub(crate) fn id(&self) -> ObjectId {
        self.file.content.into()
    }

    /// The path and the revision, for the operator.
    pub(crate) fn name(&self, branches: &BranchNames) -> String {
        let (path, revision) = (self.path, self.revision);
        let branch = match revision {
            Revision::Trunk(_) => None,
            Revision::Branch(number, _) => branches.0.get((number.0 as usize).wrapping_sub(1)),
            Revision::Draft(_) | Revision::Over(..) | Revision::Candidate(_) => {
                return format!("{path:?} of {revision}");
            }
        };
        format!("{path:?} of land {}", revision.text_on(branch))
    }
}

/// The names of the branches, in the order of their numbers.
#[derive(Default)]
pub(crate) struct BranchNames(Vec<RefName>);

impl BranchNames {
    /// Takes the next events of branches and tags.
    pub(crate) fn follow<'a>(&mut self, events: impl IntoIterator<Item = &'a ReleaseEvent>) {
        for event in events {
            if let ReleaseEvent::BranchCreated(name, _) = event {
                self.0.push(name.clone());
            }
        }
    }
}

/// Whether a content that expires with `week`, or never, is still kept in the week `now`.
pub(crate) fn is_live(week: Option<Week>, now: Week) -> bool {
    week.is_none_or(|week| week >= oldest_live_week(now))
}

fn written<'a>(
    revision: Revision,
    week: Option<Week>,
    changes: impl Iterator<Item = &'a Change>,
) -> Vec<NamedFile<'a>> {
    let name = |it: &'a Change| Some(NamedFile { revision, path: &it.path, file: it.file?, week });
    changes.filter_map(name).collect()
}

/// The files of the trunk's lands that follow `before`.
pub(crate) fn of_lands(before: Seq, run: &[Changeset]) -> Vec<NamedFile<'_>> {
    let numbered = run.iter().zip(before.0 + 1..);
    numbered.flat_map(|(land, seq)| written(Seq(seq).into(), None, land.changes.iter())).collect()
}

/// The files of the lands on branches.
pub(crate) fn of_releases(entries: &[ReleaseHistoryEntry]) -> Vec<NamedFile<'_>> {
    let mut files = Vec::new();
    for ReleaseHistoryEntry { event, changeset } in entries {
        if let (ReleaseEvent::Landed(seq, _), Some(land)) = (event, changeset) {
            files.extend(written((*seq).into(), None, land.changes.iter()));
        }
    }
    files
}

/// The files of the versions and candidates that have not expired in the week `now`.
pub(crate) fn of_drafts(entries: &[DraftHistoryEntry], now: Week) -> Vec<NamedFile<'_>> {
    let mut files = Vec::new();
    for entry in entries {
        if let Some(version) = &entry.version {
            let changes = entry.changes.iter().map(|edit| &edit.change);
            files.extend(written(Revision::Draft(version.number), Some(version.week), changes));
        }
        if let DraftEventKind::Candidate(it) = &entry.event.kind {
            files.extend(written(Revision::Candidate(it.number), Some(it.week), it.merged.iter()));
        }
    }
    files.retain(|file| is_live(file.week, now));
    files
}

/// The distinct contents, by the week with which they expire.
pub(crate) fn by_week(files: &[NamedFile<'_>]) -> BTreeMap<Option<Week>, Files> {
    let mut grouped = BTreeMap::<_, Files>::new();
    for named in files {
        grouped.entry(named.week).or_default().insert(named.id(), named.file);
    }
    grouped
}
