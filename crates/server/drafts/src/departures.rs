//! Finds the files of a draft that have been renamed or deleted since it was written.
//!
//! The server merges by path. Without this check, an edit would go into another file that has taken
//! the name, a deletion would miss a file that has moved, and a rename would bring back a deleted file.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};

use trunkline_admission::Budget;
use trunkline_model::{
    FileEntry, FileHistory, NewNames, PathVersion, RepoPath, Seq, follow_file, new_names,
};
use trunkline_protocol::{Error, LogRequest, NewChangeset, Result};
use trunkline_state::{LandRecord, Tables, disk_error, touched_since};

use crate::Host;
use crate::records::{CHANGE_MEMORY_BYTES, ancestry, read_record};
use crate::stack::LoadedVersion;

/// The history up to one land, with the lands that one merge has read.
pub(crate) struct Departures<'a> {
    host: &'a dyn Host,
    budget: &'a Budget,
    head: Seq,
    lands: HashMap<Seq, NewNames>,
}

impl FileHistory for Departures<'_> {
    type Error = Error;

    async fn versions(&mut self, path: &RepoPath, at: Seq, limit: u32) -> Result<Vec<PathVersion>> {
        let request = LogRequest { from: at, path: path.clone(), limit };
        let revisions = self.host.path_revisions(self.budget, request).await?;
        Ok(revisions.iter().map(|revision| (revision.summary.seq, revision.file)).collect())
    }

    async fn new_names(&mut self, land: Seq) -> Result<&NewNames> {
        let budget = self.budget.clone();
        let read = move |_: &dyn Host, live: &dyn Tables| {
            let mut moves = Vec::new();
            for page in LandRecord::read_existing(live, land).map_err(disk_error)?.pages(live) {
                let mut page = page.map_err(disk_error)?;
                page.retain(|change| change.file.is_none() || change.copied_from.is_some());
                let bytes = page.iter().map(|it| CHANGE_MEMORY_BYTES + it.path.as_bytes().len());
                budget.keep(budget.try_reserve(bytes.sum())?);
                moves.extend(page);
            }
            Ok(new_names(&moves))
        };
        Ok(match self.lands.entry(land) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unread) => unread.insert(self.host.compute(self.budget, read).await?),
        })
    }
}

impl<'a> Departures<'a> {
    pub(crate) fn up_to(host: &'a dyn Host, budget: &'a Budget, head: Seq) -> Self {
        Departures { host, budget, head, lands: HashMap::new() }
    }

    /// The paths whose files have left, unless the draft does the same to them. It is merged onto the
    /// head with the drafts `beneath` it, where its paths have the `present` files.
    pub(crate) async fn conflicts(
        &mut self,
        draft: &LoadedVersion,
        beneath: &[NewChangeset],
        present: &[Option<FileEntry>],
    ) -> Result<BTreeSet<RepoPath>> {
        let (starts, mut departed) = (self.starts(draft).await?, Vec::new());
        let mut names_beneath = HashMap::new();
        for (edit, present) in draft.changes.iter().zip(present) {
            let path = &edit.change.path;
            let touches =
                |it: &NewChangeset| it.changes.binary_search_by(|it| it.path.cmp(path)).is_ok();
            let name = match (beneath.iter().rposition(touches), starts.get(path)) {
                // A lower draft has passed this check itself, but may have been amended to move the file.
                (Some(at), _) if edit.before.is_some() && present.is_none() => {
                    let names =
                        names_beneath.entry(at).or_insert_with(|| new_names(&beneath[at].changes));
                    names.get(path).cloned().flatten()
                }
                (None, Some(since)) => follow_file(self, path, (*since, self.head)).await?,
                _ => continue,
            };
            if name.as_ref() != Some(path) {
                departed.push((path, name, present));
            }
        }
        if !departed.is_empty() {
            let own = new_names(&Vec::from_iter(draft.changes.iter().map(|it| it.change.clone())));
            departed
                .retain(|(path, name, present)| present.is_some() || own.get(path) != Some(name));
        }
        Ok(departed.into_iter().map(|(path, ..)| path.clone()).collect())
    }

    /// For each file that the draft replaces and that a later land has touched, the newest land that is
    /// known to have this file: the draft's base, or the land of a draft beneath it.
    async fn starts(&self, draft: &LoadedVersion) -> Result<HashMap<RepoPath, Seq>> {
        let replacing = draft.changes.iter().filter(|edit| edit.before.is_some());
        let paths = Vec::from_iter(replacing.map(|edit| edit.change.path.clone()));
        let (base, parent) = (draft.reviewed.version.base, draft.reviewed.version.parent);
        let head = self.head;
        let read = move |_: &dyn Host, live: &dyn Tables| {
            let touched = touched_since(live, paths.iter(), base).map_err(disk_error)?;
            let mut starts = Vec::from_iter(touched.into_iter().map(|it| (it.path, base)));
            for version in ancestry(live, parent.filter(|_| !starts.is_empty()))? {
                let landed_as = read_record(live, &version.draft)?.landed_as;
                let Some(seq) = landed_as.filter(|seq| base < *seq && *seq <= head) else {
                    continue;
                };
                let land = LandRecord::read_existing(live, seq).map_err(disk_error)?;
                let files = land.files_written(live, starts.iter().map(|(path, _)| path));
                for ((_, since), file) in starts.iter_mut().zip(files.map_err(disk_error)?) {
                    *since = if file.is_some() { seq.max(*since) } else { *since };
                }
            }
            Ok(starts.into_iter().collect())
        };
        self.host.compute(self.budget, read).await
    }
}
