//! Conflicts: which are open, and how their resolutions get into commits.
//!
//! Markers are kept out of commits by checking contents, not paths. So renaming or copying a conflicted
//! file does not get its markers into a commit.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use trunkline_model::{BLOB_BYTES_MAX, FileEntry, RepoPath, Selection};

use super::{WorkingCopy, lock_and_load};
use crate::disk::DiskEntry;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList, Rename, can_be_text};
use crate::hash_cache::Rechunker;
use crate::limits::{COMPARED_FILES_MAX, TEXT_BYTES_MAX};
use crate::merge::count_markers;
use crate::parallel;
use crate::state::{Conflict, OpenWhile};

/// What the user must do to resolve a conflict.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConflictKind {
    /// The file holds markers, which must be removed.
    Markers,
    /// The user must choose a version.
    NotMerged,
    /// The user must choose a version, and an edit does not count as a choice yet. See
    /// [`mark_conflicts_reported`].
    Unreported,
    /// The user must choose a version, and theirs holds the markers of an earlier conflict.
    NotMergedWithMarkers,
    /// The file was in the way of the trunk's files, and has been given a name that ends in
    /// `~local`.
    MovedAside,
}

/// What `resolve` does about a file that still holds markers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MarkerPolicy {
    /// `resolve` fails.
    Refuse,
    /// The markers are intended, and may be committed.
    Keep,
}

/// What the working files say about the conflicts that commits wait for.
pub(super) struct Resolutions {
    /// The edits that go into those commits.
    pub(super) edits: Vec<FileEdit>,
    /// The conflicted files that the user has moved to another name.
    renames: Vec<Rename>,
    /// The files that may be a conflicted file under a new name, or an older uncommitted file.
    unclear: Vec<RepoPath>,
}

/// Records that the user has been told of the conflicts at `paths` in the working copy at `root`.
/// Call this only after the report has been printed. From then on, an edit resolves such a conflict
/// even if it has no markers.
pub fn mark_conflicts_reported(root: &Path, paths: &[RepoPath]) -> Result<()> {
    let (_lock, disk, mut state) = lock_and_load(root)?;
    let (paths, mut has_changed) = (HashSet::<_>::from_iter(paths), false);
    for conflict in &mut state.conflicts {
        if conflict.open_while == OpenWhile::Unreported && paths.contains(&conflict.path) {
            conflict.open_while = OpenWhile::Unchanged(disk.file(&conflict.path)?);
            has_changed = true;
        }
    }
    if has_changed { state.save(&disk.state_folder()) } else { Ok(()) }
}

impl WorkingCopy<'_> {
    /// Declares the selected conflicts resolved as the files are now, and names them.
    pub fn resolve(
        &mut self,
        selection: &Selection,
        markers: MarkerPolicy,
    ) -> Result<Vec<RepoPath>> {
        let edits = self.edits(selection)?;
        let marked = self.adding_markers(&edits, |path, file| self.disk.read(path, file.mode))?;
        if markers == MarkerPolicy::Refuse && !marked.is_empty() {
            return Err(Error::Markers(marked));
        }
        if markers == MarkerPolicy::Keep {
            self.allow_markers_in(&edits)?;
        }
        let mut resolved = BTreeSet::from_iter(marked);
        for conflict in self.state.conflicts.iter_mut().filter(|it| selection.covers(&it.path)) {
            conflict.open_while = OpenWhile::Never;
            resolved.insert(conflict.path.clone());
        }
        self.forget_gone_force_tracked(&resolved.iter().cloned().collect());
        self.save()?;
        Ok(resolved.into_iter().collect())
    }

    pub(super) fn unresolved(&self) -> Result<Vec<RepoPath>> {
        Ok(self.open_conflicts()?.into_keys().collect())
    }

    /// The conflicts to report after a replay. A replay that has stopped always has some, even if the
    /// files have changed since, because the user has not yet been told of them.
    pub(super) fn conflicts_just_met(&self) -> Result<Vec<RepoPath>> {
        let open = self.unresolved()?;
        if open.is_empty() && self.state.rebase.is_some() {
            let paths = BTreeSet::from_iter(self.state.conflicts.iter().map(|it| it.path.clone()));
            return Ok(Vec::from_iter(paths));
        }
        Ok(open)
    }

    pub(super) fn open_conflicts(&self) -> Result<BTreeMap<RepoPath, ConflictKind>> {
        let mut open_conflicts = BTreeMap::new();
        for conflict in &self.state.conflicts {
            if self.is_open(conflict)? {
                let kind = match conflict.open_while {
                    OpenWhile::HasMarkers => ConflictKind::Markers,
                    OpenWhile::Exists => ConflictKind::MovedAside,
                    OpenWhile::Unreported => ConflictKind::Unreported,
                    _ => ConflictKind::NotMerged,
                };
                open_conflicts.insert(conflict.path.clone(), kind);
            }
        }
        // The markers may have been moved or copied to another file.
        if !self.state.conflicts.is_empty() {
            let edits = self.edits(&Selection::everything())?;
            let marked =
                self.adding_markers(&edits, |path, file| self.disk.read(path, file.mode))?;
            for path in marked {
                let kind = match open_conflicts.get(&path) {
                    Some(ConflictKind::NotMerged | ConflictKind::Unreported) => {
                        ConflictKind::NotMergedWithMarkers
                    }
                    _ => ConflictKind::Markers,
                };
                open_conflicts.insert(path, kind);
            }
        }
        Ok(open_conflicts)
    }

    /// Keeps the edits since an interrupted command from resolving conflicts that have no markers. The
    /// user may not know of those conflicts yet.
    pub(super) fn reopen_unreported_conflicts(&mut self) -> Result<()> {
        for conflict in &mut self.state.conflicts {
            if let OpenWhile::Unchanged(file) = &mut conflict.open_while {
                *file = self.disk.file(&conflict.path)?;
            }
        }
        Ok(())
    }

    fn is_open(&self, Conflict { path, open_while, .. }: &Conflict) -> Result<bool> {
        Ok(match (*open_while, self.disk.file(path)?) {
            (OpenWhile::HasMarkers, Some(file))
                if self.state.allowed_markers.contains(&file.content) =>
            {
                false
            }
            (OpenWhile::HasMarkers, Some(file)) if can_be_text(&file) => {
                count_markers(&self.disk.read(path, file.mode)?) > 0
            }
            (OpenWhile::HasMarkers, Some(file)) => file.size > TEXT_BYTES_MAX,
            (OpenWhile::HasMarkers, None) | (OpenWhile::Never, _) => false,
            (OpenWhile::Unchanged(left), now) => {
                let mut rechunker = Rechunker::new(&self.disk, Some(&self.contents));
                left == now.map(|found| rechunker.recognize(found, &[left]))
            }
            (OpenWhile::Unreported, _) => true,
            (OpenWhile::Exists, _) => self.disk.stat(path)?.is_some(),
        })
    }

    /// Commits the resolutions and finishes a stopped pull, or fails if that meets an open conflict.
    /// Says whether there was anything to do.
    pub(super) fn finish_resolving(&mut self) -> Result<bool> {
        let mut was_needed = false;
        while !self.state.conflicts.is_empty() || self.state.rebase.is_some() {
            was_needed = true;
            self.commit_resolutions()?;
            match self.state.rebase.clone() {
                Some(rebase) => self.resume_rebase(rebase)?,
                None => self.save()?,
            }
            if self.state.rebase.is_some() {
                let pull = self.unfinished_pull().map(Box::new);
                return Err(Error::Unresolved(self.conflicts_just_met()?, pull));
            }
        }
        Ok(was_needed)
    }

    /// Puts each resolution into the commit that waits for it, in memory. Fails if a conflict is open.
    pub(super) fn commit_resolutions(&mut self) -> Result<()> {
        let open = self.unresolved()?;
        if !open.is_empty() {
            return Err(Error::Unresolved(open, self.unfinished_pull().map(Box::new)));
        }
        if self.state.conflicts.iter().any(|conflict| conflict.commit.is_some()) {
            let all = self.edits(&Selection::everything())?;
            let resolutions = self.resolutions_among(&all);
            let is_left = |it: &FileEdit| {
                resolutions.edits.binary_search_by(|edit| edit.path.cmp(&it.path)).is_err()
            };
            let left =
                Vec::from_iter(all.iter().filter(|it| it.old.is_none() && is_left(it)).cloned());
            self.refuse_unclear_renames(&resolutions, &left, &all)?;
            let Resolutions { edits, renames, .. } = resolutions;
            let left = Vec::from_iter(left.iter().map(FileEdit::outcome));
            let mut by_commit: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for edit in self.prepare_edits(edits)? {
                let newest = self.state.stack.len() - 1;
                let index = self.state.commit_waiting_for(&edit.path).unwrap_or(newest);
                by_commit.entry(index).or_default().push(edit);
            }
            for (index, edits) in by_commit {
                self.fold_into(index, &edits)?;
            }
            if let Some(rebase) = &mut self.state.rebase {
                renames.iter().for_each(|rename| rebase.follow_resolution(rename));
                rebase.older_files = Some(left).filter(|it| !it.is_empty());
            }
        }
        let resolved = std::mem::take(&mut self.state.conflicts).into_iter().map(|it| it.path);
        self.forget_gone_force_tracked(&resolved.collect());
        self.state.forget_finished_pull();
        Ok(())
    }

    /// Picks out those of `edits` that resolve a commit's conflicts.
    pub(super) fn resolutions_among(&self, edits: &[FileEdit]) -> Resolutions {
        let mut paths = BTreeSet::from_iter(self.awaited_conflicts().map(|it| it.path.clone()));
        let gone = self.gone_conflicts().map(|it| deletion(&it.path, it.merged_file));
        let added = edits.iter().filter(|edit| edit.old.is_none() && !paths.contains(&edit.path));
        let mut renames = self.renames(&Vec::from_iter(gone.chain(added.cloned())));
        let unclear = renames.extract_if(.., |(_, to)| self.may_be_older_file(to, edits));
        let unclear = unclear.map(|(_, to)| to).collect();
        paths.extend(renames.iter().map(|(_, to)| to.clone()));

        // A file cannot be committed without deleting the files above or beneath its path.
        let written = edits.iter().filter(|edit| paths.contains(&edit.path));
        let written = FileList::of_manifest(written.map(FileEdit::outcome).collect());
        let is_needed =
            |edit: &&FileEdit| paths.contains(&edit.path) || written.obstructs(&edit.path);
        Resolutions { edits: edits.iter().filter(is_needed).cloned().collect(), renames, unclear }
    }

    /// The conflicts that a commit waits for.
    fn awaited_conflicts(&self) -> impl Iterator<Item = &Conflict> {
        self.state.conflicts.iter().filter(|it| self.state.commit_waiting_for(&it.path).is_some())
    }

    /// Those of them whose file the user has deleted or renamed.
    fn gone_conflicts(&self) -> impl Iterator<Item = &Conflict> {
        self.awaited_conflicts().filter(|it| {
            it.merged_file.is_some()
                && !matches!(self.disk.stat(&it.path), Ok(Some(DiskEntry::File(_))))
        })
    }

    /// Fails if the resolutions depend on a guess about where a conflicted file has gone. Moving that
    /// file over a similar one leaves the same files as deleting it, but calls for another commit.
    ///
    /// So a new file that resembles it must be the only such file, and must not be an older one.
    /// A file may also have been rewritten beyond recognition. So a commit goes on without the file
    /// only if no file that would stay uncommitted has been written since the conflict.
    ///
    /// `left` has the new files that would stay uncommitted, and `all` has every edit.
    fn refuse_unclear_renames(
        &self,
        Resolutions { edits, renames, unclear }: &Resolutions,
        left: &[FileEdit],
        all: &[FileEdit],
    ) -> Result<()> {
        let mut unclear = BTreeSet::from_iter(unclear.iter().cloned());
        // A file that keeps only one side of its conflict may be unlike the merged file.
        let (mut versions, mut drops_file) = (Vec::new(), false);
        for Conflict { path, commit, merged_file, .. } in self.gone_conflicts() {
            let commits = self.state.before_pull.iter().flat_map(|before| &before.stack);
            let stopped = commits.filter(|it| Some(&it.change_id) == commit.as_ref());
            let ours = stopped.flat_map(|it| it.changes.iter()).find(|it| it.path == *path);
            let theirs = all.iter().find(|edit| edit.path == *path).and_then(|it| it.old);
            let files = [*merged_file, ours.and_then(|it| it.file), theirs].into_iter().flatten();
            versions.extend(files.map(|file| deletion(path, Some(file))));
            drops_file |= ours.is_none_or(|it| it.file.is_some())
                && renames.iter().all(|(from, _)| from != path);
        }
        if !left.is_empty() {
            // The search for renames finds nothing if it cannot read a version.
            let files = versions.iter().filter_map(|it| it.old);
            self.contents.prefetch(files.filter(|it| it.size <= BLOB_BYTES_MAX as u64))?;
        }
        for versions in versions.chunks(COMPARED_FILES_MAX) {
            for files in left.chunks(COMPARED_FILES_MAX) {
                // One search gives each conflicted file at most one new name.
                loop {
                    let files = files.iter().filter(|it| !unclear.contains(&it.path));
                    let edits = Vec::from_iter(files.chain(versions).cloned());
                    let found = self.renames(&edits);
                    if found.is_empty() {
                        break;
                    }
                    for (from, to) in found {
                        let rivals = renames.iter().filter(|it| it.0 == from);
                        unclear.extend(rivals.map(|it| it.1.clone()).chain([to]));
                    }
                }
            }
        }
        if drops_file && unclear.is_empty() {
            unclear.extend(self.written_since_conflict(all, edits));
        }
        if unclear.is_empty() {
            return Ok(());
        }
        let gone = Vec::from_iter(self.gone_conflicts().map(|it| it.path.clone()));
        let written = FileList::of_manifest(all.iter().map(FileEdit::outcome).collect());
        let is_obstructed = gone.iter().any(|path| written.obstructs(path));
        Err(Error::UnclearRenames { files: Vec::from_iter(unclear), gone, is_obstructed })
    }

    /// The files that `all` writes, apart from `resolutions` and the unchanged older files.
    fn written_since_conflict(&self, all: &[FileEdit], resolutions: &[FileEdit]) -> Vec<RepoPath> {
        let older = self.state.before_pull.iter().flat_map(|before| &before.uncommitted);
        let at_last_stop = self.state.rebase.iter().flat_map(|it| it.older_files.iter().flatten());
        let known = older.chain(at_last_stop).map(|it| (&it.path, it.file));
        let known: HashSet<_> =
            known.chain(resolutions.iter().map(|it| (&it.path, it.new))).collect();
        let written =
            all.iter().filter(|it| it.new.is_some() && !known.contains(&(&it.path, it.new)));
        written.map(|it| it.path.clone()).collect()
    }

    /// Whether the added file at `path` may be an uncommitted file from before the present conflict.
    /// The user may have edited or renamed that file since.
    fn may_be_older_file(&self, path: &RepoPath, edits: &[FileEdit]) -> bool {
        let rebase = self.state.rebase.iter();
        // These have left the working files, so a file at one of their paths is a newer one.
        let set_aside = rebase.clone().flat_map(|it| &it.set_aside).map(|it| &it.path);
        let set_aside = HashSet::<_>::from_iter(set_aside);
        let older = self.state.before_pull.iter().flat_map(|before| &before.uncommitted);
        let older = older.filter(|it| !set_aside.contains(&it.path));
        let at_last_stop = rebase.flat_map(|it| it.older_files.iter().flatten());

        let edit_at = |path| edits.binary_search_by(|it| it.path.cmp(path)).map(|at| &edits[at]);
        let added = edit_at(path).expect("a new name is among the edits");
        older.chain(at_last_stop).any(|older| {
            if edit_at(&older.path).is_ok_and(|now| now.new == older.file) {
                older.path == *path
            } else {
                older.file.is_some_and(|file| self.may_be_edit_of(added, file))
            }
        })
    }

    /// Whether the added file resembles the older content, or that content is not at hand.
    fn may_be_edit_of(&self, added: &FileEdit, older: FileEntry) -> bool {
        let deleted = deletion(&added.path, Some(older));
        !self.contents.is_local(&older) || !self.renames(&[deleted, added.clone()]).is_empty()
    }

    /// Records that the markers in these files are intended. That includes markers which only came
    /// along in a rename, because the two halves of the rename may go into different commits.
    pub(super) fn allow_markers_in(&mut self, edits: &[FileEdit]) -> Result<()> {
        let meant = parallel::map(edits, 16, |edit| {
            let Some(new) = edit.new.filter(can_be_text) else { return Ok(None) };
            Ok((count_markers(&self.disk.read(&edit.path, new.mode)?) > 0).then_some(new.content))
        })?;
        self.state.allowed_markers.extend(meant.into_iter().flatten());
        Ok(())
    }

    /// The paths of the edits that add markers which the user has not allowed. `read` reads the new
    /// side of an edit.
    pub(super) fn adding_markers(
        &self,
        edits: &[FileEdit],
        read: impl Fn(&RepoPath, &FileEntry) -> Result<Vec<u8>> + Sync,
    ) -> Result<Vec<RepoPath>> {
        let committed = edits.iter().filter_map(|edit| Some(edit.old?.content));
        let meant: HashSet<_> =
            committed.chain(self.state.allowed_markers.iter().copied()).collect();
        let marked = parallel::map(edits, 16, |edit| {
            let Some(new) = edit.new.filter(|it| can_be_text(it) && !meant.contains(&it.content))
            else {
                return Ok(None);
            };
            let now = count_markers(&read(&edit.path, &new)?);
            let old = edit.old.filter(|file| now > 0 && can_be_text(file));
            let before = old.map(|file| self.contents.read(&file)).transpose()?;
            Ok((now > count_markers(&before.unwrap_or_default())).then(|| edit.path.clone()))
        })?;
        Ok(marked.into_iter().flatten().collect())
    }
}

fn deletion(path: &RepoPath, old: Option<FileEntry>) -> FileEdit {
    FileEdit { path: path.clone(), old, new: None }
}
