//! Changing the stack of local commits, and undoing edits and lands.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::time::Duration;

use trunkline_model::{
    Change, ChangeId, Changes, ContentId, FileEntry, Mode, RepoPath, Selection, Seq, net_changes,
};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use super::plan::FoundFiles;
use crate::contents::DROPPED;
use crate::disk::{DiskEntry, SyncMethod};
use crate::error::{Error, Result, WithPath, display_path};
use crate::files::{FileEdit, FileList};
use crate::host::{WorkingCopyHost, edits_between};
use crate::ignores::is_rules_path;
use crate::limits::NEW_FILE_BYTES_MAX;
use crate::rebase::{deleted_by_lands, later_names, short_id};
use crate::state::{LandStatus, OpenWhile, Plan};
use crate::{parallel, renames, reverted};

/// An editor may save by moving the old file away and then writing a new one. A tracked file that
/// vanishes during a commit gets this many more looks before it counts as deleted.
const REAPPEAR_LOOKS_MAX: usize = 20;
const REAPPEAR_INTERVAL: Duration = Duration::from_millis(5);

/// The outcome of a revert.
#[derive(Debug, Clone)]
pub struct RevertOutcome {
    /// The files that differed from the tip.
    pub paths: Vec<RepoPath>,
    /// The folder that holds the edited and the new files as they were, if there were any.
    pub kept_in: Option<PathBuf>,
}

impl WorkingCopy<'_> {
    /// The new files that this command has committed, leaving out renamed ones.
    pub fn just_added(&self) -> &[RepoPath] {
        &self.just_added
    }

    /// Adds the selected edits to the stack as a new commit, and gives the newest commit.
    ///
    /// The resolution of a conflict in a local commit goes into that commit. If there is nothing
    /// besides, no commit is added.
    pub fn commit(&mut self, message: &str, selection: &Selection) -> Result<&NewChangeset> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        let resolved = self.finish_resolving()?;
        if !self.commit_edits(message, self.committable_edits(selection)?)? && !resolved {
            return Err(Error::NothingChanged);
        }
        self.state.stack.last().ok_or(Error::NothingChanged)
    }

    /// Adds the selected edits to the newest commit, which keeps its change id.
    pub fn amend(&mut self, message: Option<&str>, selection: &Selection) -> Result<&NewChangeset> {
        self.settle_land()?;
        // While later commits wait to be replayed, the commit to amend is the one just resolved.
        if self.state.waiting_commits().is_empty() {
            self.finish_resolving()?;
        } else {
            self.commit_resolutions()?;
        }
        let newest = self.state.stack.len().checked_sub(1).ok_or(Error::NoCommit)?;
        let edits = self.prepare_edits(self.committable_edits(selection)?)?;
        self.prune_force_tracked(&edits);
        self.fold_into(newest, &edits)?;
        if let Some(message) = message {
            self.state.stack[newest].message = message.to_owned();
        }
        self.save()?;
        Ok(&self.state.stack[newest])
    }

    /// Makes the edits part of the commit at `index`. No later commit may touch their paths.
    pub(super) fn fold_into(&mut self, index: usize, edits: &[FileEdit]) -> Result<()> {
        self.state.stack[index].changes = self.changes_of(self.commit_with(index, edits)?)?;
        Ok(())
    }

    /// What the local commit at `index` does to the tree below it.
    pub fn edits_of(&self, index: usize) -> Result<Vec<FileEdit>> {
        let Some(index) = index.checked_sub(self.state.stack.len()) else {
            return self.commit_with(index, &[]);
        };
        let rebase = self.state.rebase.as_ref().ok_or(Error::NoCommit)?;
        let parent = rebase.original_tree(index);
        let edit =
            |it: &Change| FileEdit { path: it.path.clone(), old: parent[&it.path], new: it.file };
        Ok(rebase.waiting[index].changes.iter().map(edit).collect())
    }

    fn commit_with(&self, index: usize, edits: &[FileEdit]) -> Result<Vec<FileEdit>> {
        let (below, own) = (&self.state.stack[..index], &self.state.stack[index].changes);
        let outcomes =
            net_changes(own.iter()).into_iter().chain(edits.iter().map(FileEdit::outcome));
        let outcomes: BTreeMap<_, _> = outcomes.map(|it| (it.path.clone(), it)).collect();
        let parent = self.base(&outcomes.keys().cloned().collect())?;
        let parent = parent.with(net_changes(below.iter().flat_map(|it| it.changes.iter())));
        Ok(parent.edits_by(outcomes.into_values()))
    }

    /// Takes the newest commit off the stack. Its changes stay in the files, as edits.
    pub fn drop_commit(&mut self) -> Result<NewChangeset> {
        self.settle_land()?;
        if self.state.before_pull.is_some() {
            self.finish_resolving()?;
        }
        let commit = self.state.stack.pop().ok_or(Error::NoCommit)?;
        let deleted = commit.changes.iter().filter(|it| it.file.is_none());
        self.refuse_inside_other_working_copies(deleted.map(|it| &it.path))?;
        let written = commit.changes.iter().filter_map(|it| Some((&it.path, it.file?)));
        let written = Vec::from_iter(written.filter(|(_, file)| file.mode != Mode::Gitlink));
        self.force_track_ignored(written.iter().map(|(path, _)| *path))?;
        self.contents.prepare(&self.disk)?;
        for (path, file) in written {
            if self.disk.file(path)? != Some(file) {
                self.copy_displaced(&format!("{}-{DROPPED}", short_id(&commit)), path, file)?;
            }
        }
        self.save()?;
        Ok(commit)
    }

    /// Adds a commit of `edits`, and says whether there was anything to commit.
    pub(super) fn commit_edits(&mut self, message: &str, edits: Vec<FileEdit>) -> Result<bool> {
        let edits = self.prepare_edits(edits)?;
        if edits.is_empty() {
            return Ok(false);
        }
        self.prune_force_tracked(&edits);
        let added = edits.iter().filter(|edit| edit.old.is_none()).map(|edit| edit.path.clone());
        let added: HashSet<_> = added.collect();
        let changes = self.changes_of(edits)?;
        let is_added = |it: &&Change| it.copied_from.is_none() && added.contains(&it.path);
        self.just_added = changes.iter().filter(is_added).map(|it| it.path.clone()).collect();
        self.state.stack.push(NewChangeset {
            change_id: new_change_id(),
            message: message.to_owned(),
            authorship: None,
            changes,
            git_commit: None,
        });
        self.state.land_status = LandStatus::Idle;
        self.save()?;
        Ok(true)
    }

    /// The selected edits, and the deletion of any file that a selected folder has replaced.
    pub(super) fn committable_edits(&self, selection: &Selection) -> Result<Vec<FileEdit>> {
        let found = self.differences(&Selection::everything())?;
        self.refuse_possibly_ignored(&found, selection)?;
        self.refuse_doubtful_moves(&found, selection)?;
        let mut edits = found.edits;
        let selected = edits.iter().filter(|edit| selection.covers(&edit.path));
        let written = FileList::of_manifest(selected.map(FileEdit::outcome).collect());
        edits.retain(|edit| selection.covers(&edit.path) || written.has_folder(&edit.path));
        refuse_stray_large_files(&edits, selection, self.host)?;
        Ok(edits)
    }

    /// Stores the edits' contents, and fails if they add conflict markers, or if Git would convert
    /// them. Every edit passes through here on its way into a commit.
    pub(super) fn prepare_edits(&mut self, edits: Vec<FileEdit>) -> Result<Vec<FileEdit>> {
        let mut edits = self.store_contents(edits)?;
        edits.retain(|edit| edit.old != edit.new);
        let marked = self.adding_markers(&edits, |_, file| self.contents.read(file))?;
        if marked.is_empty() {
            let committed = self.state.stack_changes().into_iter().map(|change| change.path);
            let committed: HashSet<_> = committed.collect();
            let first_edits = edits.iter().filter(|edit| !committed.contains(&edit.path));
            self.record_ancestors(first_edits.map(|edit| edit.clone().reversed().outcome()));
            return self.refuse_unconverted_edits(&edits).map(|()| edits);
        }
        marked.iter().for_each(|path| self.state.note_conflict(path, OpenWhile::HasMarkers, None));
        self.save()?;
        Err(Error::Unresolved(marked, None))
    }

    /// Copies the edits' new contents into the store. A file may have changed again since the scan,
    /// so the caller must use the edits that are returned.
    ///
    /// The working files are synced too, because a file that a power cut emptied would look like a
    /// further edit.
    pub(super) fn store_contents(&self, edits: Vec<FileEdit>) -> Result<Vec<FileEdit>> {
        if edits.is_empty() {
            return Ok(edits);
        }
        let known: HashSet<_> = edits.iter().filter_map(|edit| Some(edit.old?.content)).collect();
        let sync_method = self.disk.sync_method_for_commit(edits.len());
        self.contents.prepare(&self.disk)?;
        let kept = parallel::map(&edits, 4, |edit| {
            self.host.progress("Committing", edits.len());
            Ok(FileEdit {
                new: self.store_current_version(edit, &known, sync_method)?,
                ..edit.clone()
            })
        })?;
        if sync_method == SyncMethod::EachFile {
            self.disk.sync_folders_above(edits.iter().map(|edit| &edit.path))?;
        }
        self.contents.sync(&self.disk, sync_method)?;
        self.sync_checkout_if_cheap()?;
        self.lock.check_not_released().map(|()| kept)
    }

    /// Stores what is at the edit's path now, unless its content is among the `known` ones.
    fn store_current_version(
        &self,
        edit: &FileEdit,
        known: &HashSet<ContentId>,
        sync_method: SyncMethod,
    ) -> Result<Option<FileEntry>> {
        let (path, sync) = (&edit.path, || match sync_method {
            SyncMethod::EachFile => self.disk.sync_file(&edit.path),
            SyncMethod::AllAtOnce => Ok(()),
        });
        if edit.new.is_some_and(|file| file.mode == Mode::Gitlink) {
            return Ok(edit.new);
        }
        let known = edit.new.filter(|file| known.contains(&file.content));
        let keep = |mode| {
            sync()?;
            let bytes = self.disk.reader(path, mode)?;
            self.contents
                .store(&self.disk, bytes, mode, sync_method)
                .at(self.disk.display_path(path))
        };
        let mut looks_left = REAPPEAR_LOOKS_MAX;
        loop {
            match self.disk.stat(path)? {
                Some(DiskEntry::File(_)) if known.is_some() => return sync().map(|()| known),
                Some(DiskEntry::File(stat)) => match keep(stat.mode) {
                    Err(error) if error.is_vanished() && looks_left > 0 => {}
                    other => return other.map(Some),
                },
                None if edit.old.is_some() && edit.new.is_some() && looks_left > 0 => {}
                _ => return Ok(None),
            }
            looks_left -= 1;
            std::thread::sleep(REAPPEAR_INTERVAL);
        }
    }

    pub(super) fn changes_of(&self, edits: Vec<FileEdit>) -> Result<Changes> {
        let mut sources = renames::find(&edits, &self.contents, &|_, it| self.contents.read(it));
        let change = |edit: FileEdit| Change {
            copied_from: sources.remove(&edit.path),
            path: edit.path,
            file: edit.new,
        };
        Ok(Changes::new(edits.into_iter().map(change).collect())?)
    }

    /// Restores the selected files to their versions at the tip. The edited and the new files move to
    /// a folder under `.trunkline/reverted`, and ignored files are left alone.
    pub fn revert(&mut self, selection: &Selection) -> Result<RevertOutcome> {
        let number = reverted::next_number(&self.disk)?;
        let found = self.differences(selection)?;
        self.refuse_possibly_ignored(&found, selection)?;
        // Which files are ignored is known only once the rules are the tip's again. An added
        // `.gitignore` may itself lie in a folder that the restored rules ignore.
        let (mut edits, mut paths) = (found.edits, Vec::new());
        for is_tracked in [true, false] {
            let is_due = |it: &FileEdit| is_rules_path(&it.path) && it.old.is_some() == is_tracked;
            let rules = edits.iter().filter(|it| is_due(it)).map(|it| it.path.clone());
            let rules = Selection::from_iter(rules);
            if !rules.paths().is_empty() {
                // What is in the way of a restored file must go at the same time.
                let goes_now =
                    |it: &mut FileEdit| is_due(it) || is_tracked && rules.overlaps(&it.path);
                let first = Vec::from_iter(edits.extract_if(.., goes_now));
                paths.extend(self.undo_edits(first, number)?);
                edits = self.without_ignored(edits)?;
            }
        }
        for conflict in self.state.conflicts.iter_mut().filter(|it| selection.covers(&it.path)) {
            conflict.open_while = OpenWhile::Never;
            // A file that this command deletes has not been renamed, although a copy may remain.
            // One that it restores may yet be renamed.
            match edits.iter().find(|it| it.path == conflict.path) {
                Some(edit) if edit.new.is_some() => conflict.merged_file = edit.old,
                // The file is gone, and the tip has none either. This confirms the deletion.
                None if !matches!(self.disk.stat(&conflict.path)?, Some(DiskEntry::File(_))) => {
                    conflict.merged_file = None
                }
                _ => {}
            }
        }
        paths.extend(self.undo_edits(edits, number)?);
        if self.forget_gone_force_tracked(selection) {
            self.save()?;
        }
        paths.sort_unstable();
        let folder = reverted::folder(&self.disk, number);
        Ok(RevertOutcome { paths, kept_in: folder.exists().then(|| display_path(&folder)) })
    }

    fn undo_edits(&mut self, edits: Vec<FileEdit>, number: u64) -> Result<Vec<RepoPath>> {
        let paths = edits.iter().map(|edit| edit.path.clone()).collect();
        let steps = edits.into_iter().map(FileEdit::reversed).collect();
        let plan = Plan { revert_number: Some(number), ..Plan::new(steps, "reverted".to_owned()) };
        self.apply(plan).map(|()| paths)
    }

    /// Leaves out the added files that the present rules hide.
    fn without_ignored(&self, mut edits: Vec<FileEdit>) -> Result<Vec<FileEdit>> {
        let added = edits.iter().filter(|edit| edit.old.is_none()).map(|edit| &edit.path);
        let added = added.filter(|path| !self.state.force_tracked.contains(path));
        let (ignored, _) = self.ignored_among(added)?;
        edits.retain(|edit| ignored.binary_search(&edit.path).is_err());
        Ok(edits)
    }

    /// Adds a local commit that undoes the land `seq`, merged with whatever has changed since. If
    /// that does not merge, the files are left with their markers and nothing is committed.
    pub fn back_out(&mut self, seq: Seq, message: &str) -> Result<&NewChangeset> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        let base = self.state.origin.base;
        if seq == Seq::ZERO || seq > base {
            return Err(Error::NotInBase { seq, base });
        }
        self.state.origin.confirm_base(self.host)?;
        let mut steps = edits_between(self.host, seq, Seq(seq.0 - 1), &Selection::everything())?;
        let mut paths = self.select_unedited(&steps)?;
        if self.follow_later_renames(seq, &mut steps, &paths)? {
            paths = self.select_unedited(&steps)?;
        }
        self.refuse_ignored_files_at(&steps, &paths)?;
        let links = self.link_edits(&steps, &paths)?;
        self.note_files_at_risk_of_being_ignored(&Vec::from_iter(
            steps.iter().map(FileEdit::outcome),
        ))?;
        self.note_taken_from_cluster(steps.iter().filter_map(|step| step.new))?;
        let restored = steps.iter().filter(|step| step.new.is_some());
        self.state.force_tracked.extend(restored.map(|step| step.path.clone()));
        self.apply(Plan::new(steps, format!("before land {seq}")))?;
        self.forget_files_that_stayed_unignored()?;

        self.finish_resolving()?;
        let edits = self.committable_edits(&paths)?.into_iter().chain(links);
        let edits: BTreeMap<_, _> = edits.map(|edit| (edit.path.clone(), edit)).collect();
        let is_committed = self.commit_edits(message, edits.into_values().collect())?;
        self.state.stack.last().filter(|_| is_committed).ok_or(Error::NothingChanged)
    }

    /// Adds the steps' paths to a checkout, and gives them. Fails if one has an uncommitted edit.
    fn select_unedited(&mut self, steps: &[FileEdit]) -> Result<Selection> {
        let paths = steps.iter().map(|step| step.path.clone()).collect();
        let edited = self.edits(&paths)?;
        if !edited.is_empty() {
            return Err(Error::LocalChanges(edited.into_iter().map(|edit| edit.path).collect()));
        }
        self.select(&paths)?;
        self.finish_resolving().map(|_| paths)
    }

    /// Fails if a step would change a file that the tip lacks. Such a file is an ignored one, since
    /// the steps' paths have no edits.
    fn refuse_ignored_files_at(&self, steps: &[FileEdit], paths: &Selection) -> Result<()> {
        let tip = self.tip(paths)?;
        let untracked =
            Vec::from_iter(steps.iter().filter(|it| tip.get(&it.path).is_none()).cloned());
        let found = untracked.iter().zip(self.find_all(&untracked, &FoundFiles::new())?);
        let in_the_way = found.filter(|(step, (entry, file))| {
            matches!(entry, Some(DiskEntry::File(_))) && *file != step.new
        });
        let in_the_way = Vec::from_iter(in_the_way.map(|(step, _)| step.path.clone()));
        if in_the_way.is_empty() { Ok(()) } else { Err(Error::IgnoredInTheWay(in_the_way)) }
    }

    /// Moves each step that undoes a part of the land `seq` to the name that its file has now, and
    /// says whether any has moved.
    fn follow_later_renames(
        &self,
        seq: Seq,
        steps: &mut [FileEdit],
        paths: &Selection,
    ) -> Result<bool> {
        let tip = self.tip(paths)?;
        let changed = steps.iter().filter(|it| it.old.is_some() && tip.get(&it.path) != it.old);
        let (changed, lands) = (changed.map(|step| &step.path), (seq, self.state.origin.base));
        let mut names = later_names(self.host, changed, lands, &self.state.stack)?;
        // A rename of the land that has been undone already needs no following.
        let step_at =
            |path: &_| steps.binary_search_by(|it| it.path.cmp(path)).map(|at| &steps[at]);
        names.retain(|from, to| {
            !(step_at(from).is_ok_and(|it| it.new.is_none())
                && step_at(to).is_ok_and(|it| it.old.is_none()))
        });
        // Once a land has deleted a file, a local commit may have renamed another file of that name.
        // Only the content tells whether it is the deleted file, restored.
        let committed = FileList::of_manifest(self.state.stack_changes());
        let local = names.iter().filter(|(_, to)| committed.get(to).is_some());
        for from in deleted_by_lands(self.host, local.map(|(from, _)| from), lands)? {
            let (old, to) = (step_at(&from).ok().and_then(|step| step.old), names[&from].clone());
            let new = committed.get(&to);
            // The comparison finds no rename if it cannot read a file.
            self.contents.prefetch(old.into_iter().chain(new))?;
            let deleted = FileEdit { path: from.clone(), old, new: None };
            let added = FileEdit { path: to, old: None, new };
            if renames::stored_renames(&[deleted, added], &self.contents).is_empty() {
                names.remove(&from);
            }
        }
        for step in steps.iter_mut() {
            step.path = names.get(&step.path).unwrap_or(&step.path).clone();
        }
        steps.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        match steps.windows(2).find(|pair| pair[0].path == pair[1].path) {
            Some(pair) => Err(Error::RenamedOntoAnother(pair[0].path.clone())),
            None => Ok(!names.is_empty()),
        }
    }

    /// The steps that change submodule links. A scan cannot find these, because a link's folder
    /// does not show what the link points to.
    fn link_edits(&self, steps: &[FileEdit], paths: &Selection) -> Result<Vec<FileEdit>> {
        let tip = self.tip(paths)?;
        let is_link =
            |it: &&FileEdit| [it.old, it.new].iter().flatten().any(|it| it.mode == Mode::Gitlink);
        let due = steps.iter().filter(is_link).filter(|step| tip.get(&step.path) != step.new);
        due.map(|step| match tip.get(&step.path) == step.old {
            true => Ok(step.clone()),
            false => Err(Error::LinkChanged(step.path.clone())),
        })
        .collect()
    }
}

/// No id starts with `d`, so that its start never reads as a version such as `d4`.
pub(super) fn new_change_id() -> ChangeId {
    let mut ids = std::iter::repeat_with(|| format!("{:032x}", rand::random::<u128>()));
    let id = ids.find(|id| !id.starts_with('d')).expect("the ids never end");
    ChangeId::new(id).expect("32 bytes are within the limit")
}

/// Fails if very large new files that are not selected by name come with other changes.
/// The host decides about a change of nothing but such files.
fn refuse_stray_large_files(
    edits: &[FileEdit],
    selection: &Selection,
    host: &dyn WorkingCopyHost,
) -> Result<()> {
    let moved: HashSet<_> = edits.iter().filter_map(|edit| Some(edit.old?.content)).collect();
    let is_large =
        |file: FileEntry| file.size > NEW_FILE_BYTES_MAX && !moved.contains(&file.content);
    let large = edits.iter().filter(|edit| edit.old.is_none() && edit.new.is_some_and(is_large));
    let large = Vec::from_iter(large.filter(|edit| !selection.paths().contains(&edit.path)));
    if large.is_empty() || large.len() == edits.len() && host.accepts_large_files(edits) {
        return Ok(());
    }
    Err(Error::LargeNewFiles(large.into_iter().map(|edit| edit.path.clone()).collect()))
}
