//! Finding the landed edits that a local commit may repeat, and what the trunk has undone of them.
//!
//! A commit and its land may have different names for one file. The trunk, an older local commit, an
//! amendment or the land itself may have renamed it. So files are matched by following those renames.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use trunkline_model::{Change, ChangeId, Changes, RepoPath, Seq};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use crate::error::Result;
use crate::files::{FileEdit, FileList};
use crate::merge::{Labels, Merged, Versions};
use crate::rebase::later_names;
use crate::renames::{renames_in_commit, stored_renames};

/// A land's edit that may not have been taken out of the local commits.
pub(super) struct DoubtfulEdit {
    /// Its path is the name that the file has in the local commits.
    pub(super) edit: FileEdit,
    seq: Seq,
    name_in_land: RepoPath,
    /// Whether the local file is new, so that no history shows the two files to be one.
    is_guess: bool,
}

/// The land of a commit's change id.
pub(super) struct LandOfCommit {
    pub(super) seq: Seq,
    pub(super) changes: Changes,
    /// The paths at which its changes are not known to have left the commit.
    pub(super) doubtful: BTreeSet<RepoPath>,
}

/// Gives the edits the names that their files have after `commit`.
pub(super) fn follow_renames(doubtful: &mut [DoubtfulEdit], commit: &NewChangeset) {
    let new_names = HashMap::<_, _>::from_iter(renames_in_commit(&commit.changes));
    for DoubtfulEdit { edit, .. } in doubtful {
        if let Some(name) = new_names.get(&edit.path) {
            edit.path = name.clone();
        }
    }
}

impl WorkingCopy<'_> {
    /// The edits of `land` that the last of `commits` may repeat. The others are the commits beneath it.
    pub(super) fn doubtful_edits(
        &self,
        commits: &[NewChangeset],
        land: &LandOfCommit,
    ) -> Result<Vec<DoubtfulEdit>> {
        let Some(commit) = commits.last().filter(|_| !land.doubtful.is_empty()) else {
            return Ok(Vec::new());
        };
        let touched = land.changes.iter().map(|change| change.path.clone()).collect();
        let before = self.files_at(Seq(land.seq.0.saturating_sub(1)), touched)?;
        let after = HashMap::<_, _>::from_iter(land.changes.iter().map(|it| (&it.path, it.file)));
        let moves = HashMap::<_, _>::from_iter(renames_in_commit(&land.changes));
        let name_after = |name: &RepoPath| moves.get(name).unwrap_or(name).clone();

        // For each local name, the names just before and just after the land.
        let mut names = BTreeMap::from_iter(
            land.doubtful.iter().map(|path| (path.clone(), (path.clone(), path.clone()))),
        );
        let (written, deleted): (Vec<_>, Vec<_>) =
            commit.changes.iter().partition(|change| change.file.is_some());
        let deleted = BTreeSet::from_iter(deleted.into_iter().map(|change| &change.path));
        let (touched, mut unmatched): (Vec<_>, Vec<_>) =
            written.into_iter().partition(|change| after.contains_key(&change.path));
        for path in touched.into_iter().map(|change| &change.path) {
            names.entry(path.clone()).and_modify(|it| it.1 = name_after(path));
        }
        // The old name of a renamed file is matched through its new name.
        let renamed = HashMap::<_, _>::from_iter(renames_in_commit(&commit.changes));
        unmatched.extend(commit.changes.iter().filter(|Change { path, file, .. }| {
            file.is_none() && !after.contains_key(path) && !renamed.contains_key(path)
        }));
        let paths = unmatched.iter().map(|change| &change.path);
        let former_names = self.former_names(paths, commits, land.seq)?;
        unmatched.retain(|change| {
            let mut former = former_names[&change.path].iter();
            let found = former.find(|it| land.doubtful.contains(&name_after(it)));
            let Some(name) = found else { return true };
            if deleted.contains(name) {
                names.remove(name);
            }
            names.insert(change.path.clone(), (name.clone(), name_after(name)));
            false
        });
        // A new file has no history that could lead to the name which the land has given it.
        let gone =
            unmatched.iter().map(|it| FileEdit { path: it.path.clone(), old: it.file, new: None });
        let added = land.doubtful.iter().filter(|path| before.get(path).is_none());
        let added = added.map(|path| FileEdit { path: path.clone(), old: None, new: after[path] });
        let edits = Vec::from_iter(gone.chain(added));
        let mut guesses = BTreeMap::from_iter(stored_renames(&edits, &self.contents));
        // Any other new file of the land may be one of ours that has been rewritten.
        let explained = names.iter().filter(|(path, it)| **path != it.1).map(|(_, it)| &it.1);
        let explained = explained.chain(guesses.values()).chain(moves.values());
        let explained =
            BTreeSet::from_iter(explained.chain(commit.changes.iter().map(|it| &it.path)));
        let others = land.doubtful.iter().filter(|it| !explained.contains(it));
        let others = Vec::from_iter(others.filter(|it| after[it].is_some()));
        if !others.is_empty() {
            let former = unmatched.iter().flat_map(|it| &former_names[&it.path]).cloned();
            let on_trunk = self.files_at(Seq(land.seq.0.saturating_sub(1)), former.collect())?;
            unmatched.retain(|Change { path, file, .. }| {
                file.is_some() && former_names[path].iter().all(|it| on_trunk.get(it).is_none())
            });
            if let Some(&other) = others.iter().find(|it| before.get(it).is_none()) {
                for Change { path, .. } in &unmatched {
                    guesses.entry(path.clone()).or_insert_with(|| other.clone());
                }
            }
            // The land may also have put one of our new files in the place of an existing file.
            let gone = unmatched.iter().filter(|it| !guesses.contains_key(&it.path));
            let gone = gone.map(|it| FileEdit { path: it.path.clone(), old: it.file, new: None });
            let written =
                others.iter().map(|&it| FileEdit { path: it.clone(), old: None, new: after[it] });
            let edits = Vec::from_iter(gone.chain(written));
            guesses.extend(stored_renames(&edits, &self.contents));
        }
        names.extend(guesses.iter().map(|(ours, it)| (ours.clone(), (it.clone(), it.clone()))));

        let doubtful = names.into_iter().map(|(path, (old_name, name_in_land))| {
            let is_guess = guesses.contains_key(&path);
            let edit = FileEdit { path, old: before.get(&old_name), new: after[&name_in_land] };
            DoubtfulEdit { edit, seq: land.seq, name_in_land, is_guess }
        });
        Ok(doubtful.collect())
    }

    /// The names that the file at each of `paths` has had in `commits`, newest first, and those to which
    /// the trunk has moved it before the land `seq`.
    fn former_names<'p>(
        &self,
        paths: impl Iterator<Item = &'p RepoPath>,
        commits: &[NewChangeset],
        seq: Seq,
    ) -> Result<BTreeMap<RepoPath, Vec<RepoPath>>> {
        let mut names = BTreeMap::from_iter(paths.map(|path| (path.clone(), vec![path.clone()])));
        for commit in commits.iter().rev() {
            let renames = renames_in_commit(&commit.changes).into_iter();
            let sources = HashMap::<_, _>::from_iter(renames.map(|(from, to)| (to, from)));
            for names in names.values_mut() {
                names.extend(names.last().and_then(|name| sources.get(name)).cloned());
            }
        }
        let range = (self.state.origin.base, Seq(seq.0.saturating_sub(1)));
        let moved = later_names(self.host, names.values().flatten(), range, &[])?;
        for names in names.values_mut() {
            names.extend(Vec::from_iter(names.iter().filter_map(|it| moved.get(it)).cloned()));
        }
        Ok(names)
    }

    /// What the lands up to `to` have undone of each edit, which the commit with that id may repeat.
    /// An undoing that changes nothing stands for a new file that the trunk may have under another name.
    pub(super) fn undoings(
        &self,
        doubtful: Vec<(ChangeId, DoubtfulEdit)>,
        to: Seq,
    ) -> Result<Vec<(ChangeId, FileEdit)>> {
        let files =
            self.files_at(to, doubtful.iter().map(|it| it.1.name_in_land.clone()).collect())?;
        let mut undoings = Vec::new();
        for (commit, DoubtfulEdit { edit, seq, name_in_land, is_guess }) in doubtful {
            if is_guess && edit.old.is_some() {
                // A backout restores the replaced file, whose content does not belong in ours.
                undoings.push((commit, FileEdit { path: edit.path, old: None, new: None }));
                continue;
            }
            let mut now = files.get(&name_in_land);
            if now.is_none() {
                let moved = later_names(self.host, [&name_in_land].into_iter(), (seq, to), &[])?;
                let file_at = |at, name: &RepoPath| -> Result<_> {
                    Ok(self.files_at(at, vec![name.clone()])?.get(name))
                };
                if let Some(name) = moved.get(&name_in_land) {
                    // A move back to a name from before the land undoes the land's own rename.
                    let is_moved_back = edit.old.is_none()
                        && file_at(Seq(seq.0.saturating_sub(1)), name)?.is_some();
                    now = file_at(to, name)?.filter(|_| !is_moved_back);
                }
            }
            // Making the land's edit again leaves out what other lands have done to the file.
            let versions = Versions { ancestor: edit.old, ours: edit.new, theirs: now };
            let with_land = match self.merger().merge(versions, Labels::default)? {
                Merged::Clean(file) => file,
                Merged::Markers(_) | Merged::Impossible => edit.new,
            };
            if with_land != now || is_guess {
                undoings.push((commit, FileEdit { path: edit.path, old: with_land, new: now }));
            }
        }
        Ok(undoings)
    }

    fn files_at(&self, seq: Seq, paths: Vec<RepoPath>) -> Result<FileList> {
        if paths.is_empty() {
            return Ok(FileList::default());
        }
        Ok(FileList::of_manifest(self.host.manifest(seq, Seq::ZERO, &paths.into())?.items))
    }
}
