//! Finding the landed edits that a local commit may repeat, and what the trunk has undone of them.
//!
//! A commit and its land may have different names for one file. The trunk, an older local commit, an
//! amendment or the land itself may have renamed it. So files are matched by following those renames.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use trunkline_model::{Change, ChangeId, Changes, FileEntry, RepoPath, Seq};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use crate::error::Result;
use crate::files::{FileEdit, FileList, can_be_text};
use crate::merge::{Labels, Merged, Versions};
use crate::rebase::later_names;
use crate::renames::{renames_in_commit, stored_renames};

/// A land's edit that may not have been taken out of the local commits.
pub(super) struct DoubtfulEdit {
    /// Its path is the name that the file has in the local commits.
    pub(super) edit: FileEdit,
    seq: Seq,
    name_in_land: RepoPath,
    link: Link,
}

/// What ties a local file to a file of the land.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Link {
    /// The two have one name, or renames lead from one name to the other.
    History,
    /// Both are new, so no history can show them to be one file.
    Guess,
    /// They are different files, but the commit and the land have added the same line to them.
    SharedLine,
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
        let landed = land.doubtful.iter().filter(|path| after[path].is_some());
        let landed =
            landed.map(|it| FileEdit { path: it.clone(), old: before.get(it), new: after[it] });
        let landed = Vec::from_iter(landed);
        unmatched.retain(|it| it.file.is_some() && !guesses.contains_key(&it.path));
        let mut left_out = Vec::new();
        if !landed.is_empty() {
            let former = unmatched.iter().flat_map(|it| &former_names[&it.path]).cloned();
            let on_trunk = self.files_at(Seq(land.seq.0.saturating_sub(1)), former.collect())?;
            let other_new_file = others.iter().find(|it| before.get(it).is_none());
            for Change { path, file, .. } in unmatched {
                match (former_names[path].iter().find_map(|it| on_trunk.get(it)), other_new_file) {
                    (None, Some(&other)) => drop(guesses.insert(path.clone(), other.clone())),
                    (old, _) => left_out.push(FileEdit { path: path.clone(), old, new: *file }),
                }
            }
        }
        names.extend(guesses.iter().map(|(ours, it)| (ours.clone(), (it.clone(), it.clone()))));

        let doubtful = names.into_iter().map(|(path, (old_name, name_in_land))| {
            let link = if guesses.contains_key(&path) { Link::Guess } else { Link::History };
            let edit = FileEdit { path, old: before.get(&old_name), new: after[&name_in_land] };
            DoubtfulEdit { edit, seq: land.seq, name_in_land, link }
        });
        let moved =
            self.sharing_added_lines(left_out, &landed)?.into_iter().map(|(edit, name_in_land)| {
                DoubtfulEdit { edit, seq: land.seq, name_in_land, link: Link::SharedLine }
            });
        Ok(doubtful.chain(moved).collect())
    }

    /// Those of `ours` that add a line which one of `landed` adds too, each with the path of that edit.
    fn sharing_added_lines(
        &self,
        ours: Vec<FileEdit>,
        landed: &[FileEdit],
    ) -> Result<Vec<(FileEdit, RepoPath)>> {
        if ours.is_empty() {
            return Ok(Vec::new());
        }
        let files = ours.iter().chain(landed).flat_map(|edit| [edit.old, edit.new]).flatten();
        self.contents.prefetch(files.filter(can_be_text))?;
        let mut places = HashMap::new();
        for edit in landed {
            places.extend(self.added_lines(edit)?.into_iter().map(|line| (line, &edit.path)));
        }
        let mut sharing = Vec::new();
        for edit in ours {
            let place = self.added_lines(&edit)?.iter().filter_map(|it| places.get(it)).min();
            sharing.extend(place.map(|&path| (edit, path.clone())));
        }
        Ok(sharing)
    }

    /// The hashes of the lines that only the new side has, apart from blank lines and indentation. A
    /// file that cannot be text counts as one line.
    fn added_lines(&self, edit: &FileEdit) -> Result<HashSet<u64>> {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let lines_of = |file: Option<FileEntry>| -> Result<HashSet<_>> {
            let Some(text) = file.filter(can_be_text) else {
                return Ok(HashSet::from_iter(file.map(|it| hasher.hash_one(it.content))));
            };
            let bytes = self.contents.read(&text)?;
            let lines = bytes.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii);
            Ok(lines.filter(|it| !it.is_empty()).map(|it| hasher.hash_one(it)).collect())
        };
        Ok(&lines_of(edit.new)? - &lines_of(edit.old)?)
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
    /// An undoing that changes nothing stands for a change that the trunk may have in another file.
    pub(super) fn undoings(
        &self,
        doubtful: Vec<(ChangeId, DoubtfulEdit)>,
        to: Seq,
    ) -> Result<Vec<(ChangeId, FileEdit)>> {
        let files =
            self.files_at(to, doubtful.iter().map(|it| it.1.name_in_land.clone()).collect())?;
        let mut undoings = Vec::new();
        for (commit, DoubtfulEdit { edit, seq, name_in_land, link }) in doubtful {
            if link == Link::SharedLine {
                // What a backout does to the other file cannot be merged into ours.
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
            if with_land != now || link == Link::Guess {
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
