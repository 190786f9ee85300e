//! An open working copy: opening it, and asking what it holds.
//!
//! Each submodule adds one group of commands to [`WorkingCopy`].

mod backout;
mod blocked_move;
mod commit;
mod conflicts;
mod drafts;
mod history;
mod ignored_in_the_way;
mod land;
mod landed;
mod late_edits;
mod lost_base;
mod lost_rules;
mod overlay_copy;
mod power_cut;
mod pull;
mod release;
mod tracking;
mod transaction;
mod undo;
mod withdrawal;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use trunkline_model::{FileEntry, RepoPath, Selection, Seq, TrunkId};
use trunkline_protocol::NewChangeset;

use crate::attributes::AttributeRules;
use crate::contents::{ContentStore, displaced_folder, sole_copy_folders};
use crate::disk::{Disk, STATE_FOLDER};
use crate::error::{Error, Result, display_path};
use crate::files::{FileEdit, FileList, Rename};
use crate::git_guard::guard_from_git;
use crate::held_open;
use crate::host::{ChangedPaths, WorkingCopyHost};
use crate::ignores::Ignores;
use crate::lock::WorkingCopyLock;
use crate::renames;
use crate::scan::{Differences, compare};
use crate::state::{LandStatus, Layout, Origin, State};
use crate::trees::Trees;
use crate::work::{Outcomes, short_id};

pub use self::conflicts::{ConflictKind, MarkerPolicy, mark_conflicts_reported};
pub use self::drafts::{DraftStatus, SaveOptions, SaveOutcome};
pub use self::history::{LineSource, LocalHistory, LocalRevision, LocalWriter};
pub use self::land::LandOutcome;
pub use self::lost_base::substitute_lost_layers;
pub use self::overlay_copy::mark_as_overlay;
pub use self::power_cut::{PowerCutRecovery, boot_id, mark_unsynced, mark_untrusted};
pub use self::pull::PullOutcome;

/// A working copy that is open for one command. Other commands wait until this value is dropped.
pub struct WorkingCopy<'a> {
    host: &'a dyn WorkingCopyHost,
    disk: Disk,
    contents: ContentStore<'a>,
    state: State,
    /// A checkout's base, once it has been read.
    listed: OnceLock<Arc<FileList>>,
    lock: WorkingCopyLock,
    recovered: PowerCutRecovery,
    /// The missing files that became conflicts when the working copy was opened.
    maybe_not_copied: Vec<RepoPath>,
    /// The folder to which this command has copied versions that left a commit.
    just_displaced: Option<PathBuf>,
    /// The new files that this command has committed.
    just_added: Vec<RepoPath>,
    /// The files whose deletion this command has committed.
    just_deleted: Vec<RepoPath>,
    /// The renames that this command has followed in a merge.
    just_followed: BTreeMap<RepoPath, RepoPath>,
    just_left_out: Vec<RepoPath>,
    /// The files whose late edits this command has had to set aside.
    just_set_aside: Vec<RepoPath>,
    /// What a blocked move has yet to put at each path.
    unmoved: Outcomes,
    /// What keeps that move from finishing, if a commit may be made beside it.
    obstacle: Option<Error>,
    /// See [`Self::promise_snapshot`].
    owes_snapshot: bool,
}

/// What has not been committed.
#[derive(Debug, Clone)]
pub struct WorkingCopyStatus {
    /// How the files differ from the tip, in path order.
    pub edits: Vec<FileEdit>,
    /// Files whose merge the user has yet to finish.
    pub unresolved: BTreeMap<RepoPath, ConflictKind>,
    /// The edits that resolve a conflict, and will go into the commit that had the conflict.
    pub resolutions: Vec<RepoPath>,
    /// Submodule links whose folders hold something, which can neither be committed nor land.
    pub filled_links: Vec<RepoPath>,
    /// The roots of other working copies inside this one. Their files are not scanned.
    pub nested: Vec<RepoPath>,
    /// Whether some ignore rules could not be fetched, so that an added file may be an ignored one.
    pub lacks_rules: bool,
}

/// The root of the working copy that holds the folder `start`.
pub fn find_root(start: &Path) -> Result<&Path> {
    let root = start.ancestors().find(|folder| folder.join(STATE_FOLDER).is_dir());
    root.ok_or_else(|| Error::NotAWorkingCopy(start.to_owned()))
}

/// Whether a checkout holds local commits or changed files. Needs no network.
///
/// A mount counts as holding some. Only [`WorkingCopy::has_unlanded_work`] can tell that it does not.
pub fn has_unlanded_work(root: &Path, touched: &ChangedPaths) -> Result<bool> {
    let disk = Disk::open(root)?;
    let state = State::load(&disk.state_folder())?;
    if state.has_unlanded_commits()
        || state.head.pending.is_some()
        || state.head.origin.layout == Layout::Mount
    {
        return Ok(true);
    }
    let base = state.head.base.load(&disk.state_folder())?;
    let roots = state.roots_to_scan(&touched.roots(&disk, &base)?);
    let ignores = Ignores::new(&disk, &state.head.origin, None);
    Ok(!compare(&state, &disk, base, &roots, ignores, None)?.is_empty())
}

/// Makes the working copy at `root` one of `trunk`, which `host` reaches, as is needed after a
/// restore from a backup. A land's id covers all history before it. So if `trunk` has the base under
/// the same id, the working copy is as valid there as it was on its own trunk.
///
/// Otherwise the files of each local commit are copied out for the user. A mount then moves to the
/// head, and replays its work when it is next opened. A checkout stays as it is, and can use
/// [`WorkingCopy::pull_from_lost_base`]. Neither moves if the trunk has lost its whole branch.
pub fn reattach(root: &Path, trunk: TrunkId, host: &dyn WorkingCopyHost) -> Result<()> {
    let (_lock, disk, mut state) = lock_and_load(root)?;
    let base = state.head.origin.base;
    let present_name = match host.branch_of(base) {
        Err(Error::Trunk(cause)) if cause.code == trunkline_protocol::ErrorCode::NotFound => None,
        found => found?,
    };
    let lost_branch =
        state.head.origin.branch.clone().filter(|name| Some(name) != present_name.as_ref());
    if lost_branch.is_some() || !state.head.origin.is_on_trunk(host)? {
        let contents = ContentStore::of(host, &disk);
        for commit in &state.stack {
            for change in commit.changes.iter() {
                let Some(file) = change.file.filter(|file| contents.is_local(file)) else {
                    continue;
                };
                contents.copy_displaced(&disk, base, &short_id(commit), &change.path, file)?;
            }
        }
        let copies = Some(displaced_folder(&disk, base)).filter(|folder| folder.exists());
        if let Some(name) = lost_branch {
            return Err(Error::BranchNotOnTrunk(name, copies.as_deref().map(display_path)));
        }
        if state.head.origin.layout == Layout::Mount && state.can_leave_lost_base() {
            return lost_base::move_mount_to_head(&mut state, &disk, trunk, host);
        }
        return Err(Error::BaseNotOnTrunk(base, copies.as_deref().map(display_path)));
    }
    state.head.origin.trunk = trunk;
    // The backup may lack versions of drafts, and `status` does not ask the cluster.
    for (id, record) in &mut state.head.drafts {
        record.forget_lost_versions(host.draft(id)?.as_ref(), base);
    }
    state.save(&disk.state_folder())
}

fn lock_and_load(root: &Path) -> Result<(WorkingCopyLock, Disk, State)> {
    let lock = WorkingCopyLock::acquire(root)?;
    let lock = lock.ok_or_else(|| Error::NotAWorkingCopy(root.to_owned()))?;
    let disk = Disk::open(root)?;
    // A mount may have stopped, and another taken its place, between these two steps.
    if !lock.guards(&disk.state_folder())? {
        return Err(Error::MountLost);
    }
    let state = State::load(&disk.state_folder())?;
    Ok((lock, disk, state))
}

impl<'a> WorkingCopy<'a> {
    /// Opens the working copy at `root`, and finishes what a killed command was doing to its files.
    pub fn open(root: &Path, host: &'a dyn WorkingCopyHost) -> Result<Self> {
        let (working_copy, obstacle) = WorkingCopy::open_to_read(root, host)?;
        obstacle.map_or(Ok(working_copy), Err)
    }

    /// Like [`Self::open`], for a command that changes nothing. If something keeps a killed command's
    /// changes to the files from being finished, this gives that error too. The files that have yet
    /// to be changed are then read as they will be afterwards.
    pub fn open_to_read(
        root: &Path,
        host: &'a dyn WorkingCopyHost,
    ) -> Result<(Self, Option<Error>)> {
        let (lock, disk, state) = lock_and_load(root)?;
        if state.head.origin.layout == Layout::Mount && !disk.is_live_fuse_mount() {
            return Err(Error::MountLost);
        }
        overlay_copy::refuse_upper_folder(&disk, &state)?;
        let may_be_upper_folder = overlay_copy::may_be_upper_folder(&disk, &state);
        // An older version or a power cut may have left the guard out. In a read-only folder this
        // fails, which does no harm.
        let _ = guard_from_git(disk.state_folder().parent().expect("it lies in the root"));
        let (contents, recovered) = (ContentStore::of(host, &disk), PowerCutRecovery::default());
        let mut working_copy = WorkingCopy {
            host,
            disk,
            contents,
            state,
            listed: OnceLock::new(),
            lock,
            recovered,
            maybe_not_copied: Vec::new(),
            just_displaced: None,
            just_added: Vec::new(),
            just_deleted: Vec::new(),
            just_followed: BTreeMap::new(),
            just_left_out: Vec::new(),
            just_set_aside: Vec::new(),
            unmoved: Outcomes::new(),
            obstacle: None,
            owes_snapshot: false,
        };
        if let Err(error) = working_copy.resume_moving() {
            return working_copy.leave_move_unfinished(error);
        }
        held_open::review(&working_copy.disk, &working_copy.contents, working_copy.origin().base)?;
        working_copy.remove_expired()?;
        working_copy.anchor()?;
        working_copy.replay_mount_from_lost_base()?;
        working_copy.recovered = working_copy.recover_from_power_cut()?;
        if may_be_upper_folder {
            working_copy.maybe_not_copied = working_copy.question_missing_files()?;
        }
        Ok((working_copy, None))
    }

    /// The missing files that have just become conflicts, because this folder may be a copy of only
    /// the changed files of an overlay checkout.
    pub fn maybe_not_copied(&self) -> &[RepoPath] {
        &self.maybe_not_copied
    }

    /// What was repaired after a power cut when the working copy was opened.
    pub fn recovered(&self) -> &PowerCutRecovery {
        &self.recovered
    }

    /// What the working copy is a copy of.
    pub fn origin(&self) -> &Origin {
        &self.state.head.origin
    }

    /// The local commits, oldest first, without the edits that conflict or wait.
    pub fn stack(&self) -> Vec<&NewChangeset> {
        self.state.stack.iter().collect()
    }

    /// How far the last land has come.
    pub fn land_status(&self) -> LandStatus {
        self.state.head.land_status
    }

    /// What has not been committed among the selected files, and all conflicts.
    pub fn status(&self, selection: &Selection) -> Result<WorkingCopyStatus> {
        let found = self.differences(selection)?;
        let Differences { edits, filled_links, nested, lacks_rules, .. } = found;
        let unresolved = self.open_conflicts()?;
        let committed = self.state.view.work.stack.iter().flat_map(|commit| &commit.edits);
        let awaited = committed.filter(|(_, edit)| edit.is_open_conflict()).map(|(path, _)| path);
        let is_resolved =
            |path: &&RepoPath| selection.covers(path) && !unresolved.contains_key(*path);
        let resolutions = Vec::from_iter(BTreeSet::from_iter(awaited.filter(is_resolved).cloned()));
        Ok(WorkingCopyStatus { edits, unresolved, resolutions, filled_links, nested, lacks_rules })
    }

    /// Whether there are local commits or changed files.
    pub fn has_unlanded_work(&self) -> Result<bool> {
        Ok(self.state.has_unlanded_commits()
            || !self.differences(&Selection::everything())?.is_empty())
    }

    /// How the selected files differ from the tip, in path order.
    pub fn edits(&self, selection: &Selection) -> Result<Vec<FileEdit>> {
        Ok(self.differences(selection)?.edits)
    }

    /// Fails if a selected new file may be an ignored one, unless it is selected by its own name.
    fn refuse_possibly_ignored(&self, found: &Differences, selection: &Selection) -> Result<()> {
        let is_in_doubt = |FileEdit { path, old, .. }: &&FileEdit| {
            found.lacks_rules
                && old.is_none()
                && selection.covers(path)
                && selection.paths().binary_search(path).is_err()
                && !self.state.view.tracked.contains(path)
        };
        found
            .edits
            .iter()
            .find(is_in_doubt)
            .map_or(Ok(()), |it| Err(Error::RulesUnknown(it.path.clone())))
    }

    fn differences(&self, selection: &Selection) -> Result<Differences> {
        self.differences_where(&self.host.touched()?, selection, self.trees().ignores())
    }

    fn trees(&self) -> Trees<'_> {
        let WorkingCopy { host, disk, contents, state, listed, .. } = self;
        Trees { host: *host, disk, contents, state, listed }
    }

    fn attribute_rules(&self) -> AttributeRules<'_> {
        AttributeRules(self.trees())
    }

    fn differences_where(
        &self,
        touched: &ChangedPaths,
        selection: &Selection,
        ignores: Ignores<'_>,
    ) -> Result<Differences> {
        let listed = self.trees().listed_base()?;
        let roots = touched.roots(&self.disk, listed.as_deref().unwrap_or(&FileList::default()))?;
        let roots = self.state.roots_to_scan(&roots);
        // These roots are not cut down to the selection, because a selected path may lie inside a
        // submodule link, and the scan must see the link.
        let near = roots.paths().iter().filter(|root| selection.overlaps(root));
        let near = Selection::from_iter(near.cloned());
        let base = self.trees().base(&near)?.near(&near);
        let roots = intersect(&roots, selection);
        let found = compare(&self.state, &self.disk, base, &roots, ignores, Some(&self.contents));
        let mut found = self.lock.check_not_released().and(found)?;
        self.anticipate_move(&mut found.edits, selection)?;
        Ok(found)
    }

    /// How the selected files differ from the base: the stack and the edits together.
    pub fn edits_since_base(&self, selection: &Selection) -> Result<Vec<FileEdit>> {
        let mut changes = BTreeMap::new();
        let uncommitted = self.edits(selection)?;
        let committed =
            self.state.stack_changes().into_iter().filter(|it| selection.covers(&it.path));
        for change in committed.chain(uncommitted.iter().map(FileEdit::outcome)) {
            changes.insert(change.path.clone(), change);
        }
        let base = self.trees().base(&changes.keys().cloned().collect())?;
        Ok(base.edits_by(changes.into_values()))
    }

    /// The selected paths at which the disk may differ from the base, in any order. These are the changed
    /// files, and the files and folders that are ignored or belong to something else.
    pub fn paths_unlike_base(&self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let Differences { edits, filled_links, nested, ignored, .. } =
            self.differences(selection)?;
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let changed = committed.chain(edits.into_iter().map(|edit| edit.path));
        let paths = changed.chain(filled_links).chain(nested).chain(ignored);
        Ok(paths.filter(|path| selection.overlaps(path)).collect())
    }

    /// Makes the folder at `path` and the missing folders above it.
    ///
    /// A forced release of a mount does not wait for the lock. This works through the open root, so it
    /// then fails, where a call with a whole path would make the released folder again.
    pub fn make_folders(&self, path: &RepoPath) -> Result<()> {
        let upward = Vec::from_iter(std::iter::successors(Some(path.clone()), RepoPath::parent));
        for folder in upward.iter().rev() {
            if self.disk.folder(folder)?.is_none() {
                self.disk.make_folder(folder)?;
            }
        }
        Ok(())
    }

    /// Releases the lock early. This is for a command that only reads from now on, and may wait for
    /// a pager.
    pub fn unlock(&self) -> Result<()> {
        self.lock.unlock()
    }

    /// The contents of the base and of the stack.
    pub fn contents(&self) -> &ContentStore<'a> {
        &self.contents
    }

    /// Those of the selected paths that are neither on disk, nor in the base or a local commit.
    pub fn unknown_paths(&self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let mut absent = Vec::new();
        for path in selection.paths() {
            absent.extend(self.disk.stat(path)?.is_none().then(|| path.clone()));
        }
        absent.retain(|path| !self.state.view.tracked.contains(path));
        if !absent.is_empty() {
            let (base, stack) =
                (self.trees().base(&absent.clone().into())?, self.state.stack_changes());
            let is_committed = |path: &RepoPath| stack.iter().any(|it| path.covers(&it.path));
            let is_conflict = |path: &RepoPath| {
                self.state.view.work.conflicts().into_keys().any(|inner| path.covers(inner))
            };
            absent.retain(|path| {
                base.under(path).is_empty() && !is_committed(path) && !is_conflict(path)
            });
        }
        Ok(absent)
    }

    /// The selected files of the base.
    pub fn base_files(&self, selection: &Selection) -> Result<Vec<FileEntry>> {
        let base = self.trees().base(selection)?;
        Ok(selection.paths().iter().flat_map(|path| base.under(path)).map(|it| it.1).collect())
    }

    /// The renames among uncommitted edits, as a commit of them would record them.
    pub fn renames(&self, edits: &[FileEdit]) -> Vec<Rename> {
        let read = |path: &RepoPath, file: &FileEntry| self.read_working_file(path, file);
        renames::as_pairs(renames::find(edits, &self.contents, &read))
    }

    /// Like [`Self::renames`], but leaves out the edited files if the trunk does not answer soon.
    pub fn renames_without_waiting(&self, edits: &[FileEdit]) -> Vec<Rename> {
        let read = |path: &RepoPath, file: &FileEntry| self.read_working_file(path, file);
        let can_read = |files| self.contents.prefetch_soon(files);
        let search = renames::search_if_readable(edits, &self.contents, &read, can_read);
        renames::as_pairs(search.finish())
    }

    fn save(&mut self) -> Result<()> {
        self.state.save(&self.disk.state_folder())
    }

    /// The folder of the versions that left a commit at the present base, or in moving to it, if
    /// there are any.
    pub fn displaced(&self) -> Option<PathBuf> {
        Some(displaced_folder(&self.disk, self.state.head.origin.base))
            .filter(|folder| folder.exists())
            .map(|it| display_path(&it))
    }

    /// The folders, at any base, of the displaced files that exist nowhere else. Such a file holds what a
    /// program wrote just as it was replaced, or a version that left the work without being reverted.
    pub fn sole_copies(&self) -> Result<Vec<PathBuf>> {
        Ok(sole_copy_folders(&self.disk)?.iter().map(|it| display_path(it)).collect())
    }

    fn copy_displaced(
        &mut self,
        base: Seq,
        folder: &str,
        path: &RepoPath,
        file: FileEntry,
    ) -> Result<()> {
        self.just_displaced = Some(displaced_folder(&self.disk, base));
        self.contents.copy_displaced(&self.disk, base, folder, path, file)
    }

    /// The folder to which this command has copied versions that left a commit, if it has copied
    /// any.
    pub fn just_displaced(&self) -> Option<PathBuf> {
        self.just_displaced.as_deref().map(display_path)
    }
}

/// The paths that both selections cover.
fn intersect(left: &Selection, right: &Selection) -> Selection {
    let of_left = left.paths().iter().filter(|path| right.covers(path));
    of_left.chain(right.paths().iter().filter(|path| left.covers(path))).cloned().collect()
}
