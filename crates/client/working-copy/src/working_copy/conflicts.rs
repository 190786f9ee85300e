//! Conflicts: which are open, and how their resolutions get into commits.
//!
//! Markers are kept out of commits by checking contents, not paths. So renaming or copying a conflicted
//! file does not get its markers into a commit.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use trunkline_model::{FileEntry, RepoPath, Selection};

use super::{WorkingCopy, lock_and_load};
use crate::error::{Error, Result, unless_purged};
use crate::files::{FileEdit, can_be_text};
use crate::hash_cache::Rechunker;
use crate::limits::TEXT_BYTES_MAX;
use crate::merge::count_markers;
use crate::parallel;
use crate::state::Command;
use crate::work::{ConflictCause, Work};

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
    /// The file is new, and the other side has moved its folder away.
    Stranded,
}

/// What `resolve` does about a file that still holds markers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MarkerPolicy {
    /// `resolve` fails.
    Refuse,
    /// The markers are intended, and may be committed.
    Keep,
}

/// Records that the user has been told of the conflicts at `paths` in the working copy at `root`.
/// Call this only after the report has been printed. From then on, an edit resolves such a conflict
/// even if it has no markers.
pub fn mark_conflicts_reported(root: &Path, paths: &[RepoPath]) -> Result<()> {
    let (_lock, disk, mut state) = lock_and_load(root)?;
    let (paths, mut has_changed) = (HashSet::<_>::from_iter(paths), false);
    for path in state.view.work.conflicts().into_keys().filter(|path| paths.contains(path)) {
        if !state.head.reported.contains_key(path) {
            state.head.reported.insert(path.clone(), disk.file(path)?);
            has_changed = true;
        }
    }
    if has_changed { state.save(&disk.state_folder()) } else { Ok(()) }
}

impl WorkingCopy<'_> {
    /// Declares the selected conflicts resolved as the files are now, and names them. The later edits of
    /// those files are replayed at once.
    pub fn resolve(
        &mut self,
        selection: &Selection,
        markers: MarkerPolicy,
    ) -> Result<Vec<RepoPath>> {
        let edits = self.edits(selection)?;
        let marked =
            self.adding_markers(&edits, |path, file| self.read_working_file(path, file))?;
        if markers == MarkerPolicy::Refuse && !marked.is_empty() {
            return Err(Error::Markers(marked));
        }
        if markers == MarkerPolicy::Keep {
            self.allow_markers_in(&edits)?;
        }
        if !self.state.view.work.conflicts().into_keys().any(|path| selection.covers(path)) {
            return self.save().map(|()| marked);
        }
        let mut transaction = self.begin()?;
        transaction.after.work.follow_moved_conflicts(&self.state.view.work);
        let (unclear, _) = unclear_renames(&transaction.after.work).unwrap_or_default();
        let is_resolved = |path: &RepoPath| match unclear.contains(path) {
            true => selection.paths().contains(path),
            false => selection.covers(path),
        };
        let conflicts = transaction.after.work.conflicts().into_keys();
        let resolved =
            BTreeSet::from_iter(conflicts.filter(|path| is_resolved(path)).cloned().chain(marked));
        transaction.after.work.resolve(is_resolved);
        self.replay(&mut transaction)?;
        self.finish(Command::Resolve, transaction).map(|()| Vec::from_iter(resolved))
    }

    /// The files that lack some of their edits until the conflicts have been resolved.
    pub fn waiting_paths(&self) -> BTreeSet<&RepoPath> {
        let edits = self.state.view.work.layers().flatten();
        edits.filter(|(_, edit)| edit.is_waiting).map(|(path, _)| path).collect()
    }

    /// The files whose conflicts the user has yet to resolve.
    pub fn unresolved(&self) -> Result<Vec<RepoPath>> {
        Ok(self.open_conflicts()?.into_keys().collect())
    }

    pub(super) fn open_conflicts(&self) -> Result<BTreeMap<RepoPath, ConflictKind>> {
        let (mut open, conflicts) = (BTreeMap::new(), self.state.view.work.conflicts());
        for (path, edit) in &conflicts {
            let cause = edit.conflict.as_ref().expect("the edit is a conflict").cause;
            open.extend(self.kind_if_open(path, cause)?.map(|kind| ((*path).clone(), kind)));
        }
        // The markers may have been moved or copied to another file.
        if !conflicts.is_empty() {
            let edits = self.edits(&Selection::everything())?;
            for path in
                self.adding_markers(&edits, |path, file| self.read_working_file(path, file))?
            {
                let kind = match open.get(&path) {
                    Some(ConflictKind::NotMerged | ConflictKind::Unreported) => {
                        ConflictKind::NotMergedWithMarkers
                    }
                    _ => ConflictKind::Markers,
                };
                open.insert(path, kind);
            }
        }
        Ok(open)
    }

    fn kind_if_open(&self, path: &RepoPath, cause: ConflictCause) -> Result<Option<ConflictKind>> {
        let head = &self.state.head;
        Ok(match (cause, self.working_file(path)?) {
            (ConflictCause::Markers, None) => None,
            (ConflictCause::Markers, Some(file)) => {
                let has_markers = match can_be_text(&file) {
                    true => count_markers(&self.read_working_file(path, &file)?) > 0,
                    false => file.size > TEXT_BYTES_MAX,
                };
                (has_markers && !head.allowed_markers.contains(&file.content))
                    .then_some(ConflictKind::Markers)
            }
            (ConflictCause::MovedAside, _) if !crate::files::is_aside_name(path) => {
                self.disk.stat(path)?.map(|_| ConflictKind::Stranded)
            }
            (ConflictCause::MovedAside, _) => {
                self.disk.stat(path)?.map(|_| ConflictKind::MovedAside)
            }
            (ConflictCause::Unconfirmed, now) => match head.reported.get(path) {
                None => Some(ConflictKind::Unreported),
                Some(then) => {
                    let mut rechunker = Rechunker::new(&self.disk, Some(&self.contents));
                    let now = now.map(|found| rechunker.recognize(found, &[*then]));
                    let conflicts = self.state.view.work.layers().filter_map(|it| it.get(path));
                    let mut theirs = conflicts.filter_map(|edit| edit.conflict.as_ref()?.theirs);
                    // A new mode settles only a conflict of modes.
                    let has_only_new_mode = now.zip(*then).is_some_and(|(now, then)| {
                        now.content == then.content && !theirs.any(|it| it.content == now.content)
                    });
                    (now == *then || has_only_new_mode).then_some(ConflictKind::NotMerged)
                }
            },
        })
    }

    /// Puts the resolutions into their commits, and replays the edits that were waiting. Fails if a
    /// conflict is open, before or afterwards. Says whether there was anything to do.
    pub(super) fn finish_resolving(&mut self) -> Result<bool> {
        let has_resolved = self.accept_resolutions()?;
        self.refuse_if_conflicted().map(|()| has_resolved)
    }

    /// Like [`Self::finish_resolving`], but lets the edits that were waiting make new conflicts.
    pub(super) fn accept_resolutions(&mut self) -> Result<bool> {
        if self.state.view.work.is_settled() && self.state.view.pull_start.is_none() {
            return Ok(false);
        }
        let (open, conflicts) = (self.unresolved()?, self.state.view.work.conflicts());
        // If markers have moved to another file, the file that they came from only seems resolved.
        let has_stray_markers = open.iter().any(|path| !conflicts.contains_key(path));
        if has_stray_markers || !open.is_empty() && open.len() == conflicts.len() {
            return Err(self.refusal_for(open));
        }
        let mut transaction = self.begin()?;
        transaction.after.work.follow_moved_conflicts(&self.state.view.work);
        if let Some((gone, files)) = unclear_renames(&transaction.after.work) {
            let unclear = Error::UnclearRenames { files, gone };
            return Err(if open.is_empty() { unclear } else { self.refusal_for(open) });
        }
        transaction.after.work.resolve(|path| open.binary_search(path).is_err());
        self.replay(&mut transaction)?;
        transaction.after.pull_start.take_if(|_| transaction.after.work.is_settled());
        self.finish(Command::Resolve, transaction)?;
        if !open.is_empty() {
            self.refuse_if_conflicted()?;
        }
        Ok(true)
    }

    pub(super) fn refuse_if_conflicted(&self) -> Result<()> {
        let work = &self.state.view.work;
        match work.is_settled() {
            true => Ok(()),
            false => Err(self.refusal_for(work.conflicts().into_keys().cloned().collect())),
        }
    }

    fn refusal_for(&self, conflicts: Vec<RepoPath>) -> Error {
        Error::Unresolved(conflicts, self.unfinished_pull().map(Box::new))
    }

    /// Records that the markers in these files are intended. That includes markers which only came
    /// along in a rename, because the two halves of the rename may go into different commits.
    pub(super) fn allow_markers_in(&mut self, edits: &[FileEdit]) -> Result<()> {
        let meant = parallel::map(edits, 16, |edit| {
            let Some(new) = edit.new.filter(can_be_text) else { return Ok(None) };
            Ok((count_markers(&self.disk.read(&edit.path, new.mode)?) > 0).then_some(new.content))
        })?;
        self.state.head.allowed_markers.extend(meant.into_iter().flatten());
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
            committed.chain(self.state.head.allowed_markers.iter().copied()).collect();
        let marked = parallel::map(edits, 16, |edit| {
            let Some(new) = edit.new.filter(|it| can_be_text(it) && !meant.contains(&it.content))
            else {
                return Ok(None);
            };
            let now = count_markers(&read(&edit.path, &new)?);
            let old = edit.old.filter(|file| now > 0 && can_be_text(file));
            let before =
                unless_purged(old.map(|file| self.contents.read(&file)).transpose())?.flatten();
            Ok((now > count_markers(&before.unwrap_or_default())).then(|| edit.path.clone()))
        })?;
        Ok(marked.into_iter().flatten().collect())
    }
}

/// The conflicted files of commits that are gone, and the uncommitted files that they may have become.
/// Such a deletion may be half of a rename, so the user must confirm it by name.
fn unclear_renames(work: &Work) -> Option<(Vec<RepoPath>, Vec<RepoPath>)> {
    let written = work.edits.iter().filter(|(_, edit)| edit.new.is_some());
    let files = Vec::from_iter(written.map(|(path, _)| path.clone()));
    let committed = work.stack.iter().flat_map(|commit| &commit.edits);
    let gone = committed.filter(|(_, edit)| edit.is_open_conflict() && edit.has_lost_its_file());
    let gone = BTreeSet::from_iter(gone.map(|(path, _)| path.clone()));
    (!gone.is_empty() && !files.is_empty()).then(|| (Vec::from_iter(gone), files))
}
