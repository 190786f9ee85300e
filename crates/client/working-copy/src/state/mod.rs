//! What a working copy remembers, in the file `.trunkline/state`.
//!
//! The state holds the only record of the local commits, so no version of the program may drop a
//! part of it. A newer version reads an older state. An older version reads a newer state if that
//! uses nothing unknown, and otherwise refuses it (see `file`). Add fields as `Option`, so that
//! older versions refuse only those working copies in which the field is in use.

mod base;
mod drafts;
pub(crate) mod file;
mod signpost;
mod version_6;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use minicbor::{Decode, Encode};
use trunkline_model::{
    Change, ChangeId, ChangesetId, ContentId, FileChange, FileEntry, Layer, RepoPath, Revision,
    Selection, Seq, TrunkId, codec, net_changes,
};
use trunkline_protocol::NewChangeset;

use self::base::BaseFiles;
use crate::disk::{STATE_FOLDER, sync_path};
use crate::error::{Error, Result, WithPath, display_path};
use crate::files::{FileEdit, Rename};
use crate::host::WorkingCopyHost;
use crate::lock::is_released;

pub(crate) use self::drafts::SavedDraft;
pub use self::signpost::{MOUNT_UPPER, has_signpost, signpost};

const STATE_FILE: &str = "state";

#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct State {
    #[n(0)]
    pub(crate) origin: Origin,
    /// The base's files, in a checkout. A mount lists none.
    #[n(1)]
    pub(crate) base: BaseFiles,
    /// The local commits, oldest first. Their contents are stored locally, or have landed before.
    #[n(2)]
    pub(crate) stack: Vec<NewChangeset>,
    #[n(3)]
    pub(crate) land_status: LandStatus,
    /// What must still be done to the working files to bring them in line with this state.
    #[n(4)]
    pub(crate) plan: Option<Plan>,
    #[n(5)]
    pub(crate) conflicts: Vec<Conflict>,
    /// Files that count as changes even if a rule ignores them. A merge, a backout or a dropped
    /// commit can leave a tracked file out of the tip, and a rule must not hide the file then.
    #[n(6)]
    pub(crate) force_tracked: BTreeSet<RepoPath>,
    /// Contents that may be committed although they hold conflict markers.
    #[n(7)]
    pub(crate) allowed_markers: Vec<ContentId>,
    /// New files that counted as changes when a pull brought other ignore rules.
    #[n(8)]
    pub(crate) newly_ignored: BTreeSet<RepoPath>,
    /// Set from the start of a pull until its last conflict has been resolved.
    #[n(9)]
    pub(crate) before_pull: Option<BeforePull>,
    /// Set while a pull is stopped at the newest commit of `stack`.
    #[n(10)]
    pub(crate) rebase: Option<Rebase>,
    /// The commits of the stack that have been sent as drafts. It is `None` rather than empty.
    #[n(11)]
    pub(crate) drafts: Option<BTreeMap<ChangeId, SavedDraft>>,
    /// Set only while a land with conditions is unanswered, so that it is sent again with them.
    #[n(12)]
    pub(crate) land_conditions: Option<LandConditions>,
    /// Files that stay hidden although a command has removed the rule that ignored them. While that
    /// command is under way, this also holds folders. It is `None` rather than empty.
    #[n(13)]
    pub(crate) formerly_ignored: Option<BTreeSet<RepoPath>>,
    /// Set while a land is unanswered, so that a refusal of its next copy also holds for the first.
    #[n(20)]
    pub(crate) land_retry_id: Option<trunkline_model::RetryId>,
    /// Set while a mount shows a new trunk's head, and its work has yet to be replayed from this land.
    #[n(21)]
    pub(crate) lost_base_id: Option<ChangesetId>,
}

/// What a land asks of the trunk, beside its commits.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct LandConditions {
    /// Files and folders that no land after the base may have touched.
    #[n(0)]
    pub unchanged: Vec<RepoPath>,
    /// An administrator's reason for overriding the policy.
    #[n(1)]
    pub override_reason: Option<String>,
}

/// What a working copy is a copy of.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Origin {
    /// The history that `base` belongs to.
    #[n(0)]
    pub trunk: TrunkId,
    /// The number that local work is written against.
    #[n(1)]
    pub base: Seq,
    /// The files and folders that the working copy holds.
    #[n(2)]
    pub selection: Selection,
    /// How the working copy holds them.
    #[n(3)]
    pub layout: Layout,
    /// The land that had the number `base`. After a loss of data, another land may have that number.
    #[n(4)]
    pub base_id: ChangesetId,
    /// A draft's version that lies over `base`. Such a working copy is for reading and testing: it
    /// has no commits, and its base never moves.
    #[n(5)]
    pub draft: Option<Layer>,
}

/// How the base's files reach the working copy's folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum Layout {
    /// All files are there, as plain files or through overlayfs, and the state lists them.
    #[n(0)]
    Checkout,
    /// The node cache serves each file on first use, and is asked what the base holds.
    #[n(1)]
    Mount,
}

/// How far the latest land has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum LandStatus {
    /// No land is under way.
    #[n(0)]
    Idle,
    /// The stack may have been sent, and no answer has come. The stack must not change.
    #[n(1)]
    Unanswered,
    /// The stack has landed with this last number, and the base has yet to move past it.
    #[n(2)]
    Acknowledged(#[n(0)] Seq),
    /// The base has moved past the land, and nothing has been committed or pulled since.
    #[n(3)]
    Finished(#[n(0)] Seq),
}

/// Changes to the working files that are recorded before they are made.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct Plan {
    /// What each file is expected to hold, and what it should hold, in path order.
    #[n(0)]
    pub(crate) steps: Vec<FileEdit>,
    /// Comes before the steps.
    #[n(1)]
    pub(crate) mount_move: Option<MountMove>,
    /// Where the steps' new files come from, for conflict markers.
    #[n(2)]
    pub(crate) label: String,
    /// Files and folders that return from their second path to their first, after the steps.
    #[n(3)]
    pub(crate) move_back: Vec<Rename>,
    /// Set if the steps have slots (see `staging`). Older versions saved plans without them.
    #[n(4)]
    pub(crate) is_staged: Option<bool>,
    /// Set if the steps take the waiting commits and the uncommitted edits out of the working files,
    /// because a pull has stopped at an earlier commit.
    #[n(5)]
    pub(crate) sets_work_aside: Option<bool>,
    /// The number of the folder in `reverted` that gets the files which the steps replace.
    #[n(6)]
    pub(crate) revert_number: Option<u64>,
}

/// The move of a mount to the state's base. The mount changes its untouched files itself.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct MountMove {
    #[n(0)]
    pub(crate) from: Origin,
    #[n(1)]
    pub(crate) changes: Vec<FileChange>,
}

/// A merge that the user must finish.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct Conflict {
    #[n(0)]
    pub(crate) path: RepoPath,
    /// The local commit that the resolution belongs in.
    #[n(1)]
    pub(crate) commit: Option<ChangeId>,
    #[n(2)]
    pub(crate) open_while: OpenWhile,
    /// The file that the merge left at the path.
    #[n(3)]
    pub(crate) merged_file: Option<FileEntry>,
}

/// The condition under which a conflict counts as unresolved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) enum OpenWhile {
    #[n(0)]
    HasMarkers,
    /// The path still holds this file.
    #[n(1)]
    Unchanged(#[n(0)] Option<FileEntry>),
    /// Something is still at the path, to which it was moved out of the trunk's way.
    #[n(2)]
    Exists,
    /// The conflict is resolved, whatever the file holds.
    #[n(3)]
    Never,
    /// The conflict has no markers, and the user may not know of it. So it is open, whatever the
    /// file holds. It becomes `Unchanged` once a command has reported it.
    #[n(4)]
    Unreported,
}

/// What `pull --abort` goes back to.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct BeforePull {
    #[n(0)]
    pub(crate) origin: Origin,
    #[n(1)]
    pub(crate) stack: Vec<NewChangeset>,
    #[n(2)]
    pub(crate) force_tracked: BTreeSet<RepoPath>,
    /// The uncommitted files that the pull or its resolutions may replace. Their contents are stored.
    #[n(3)]
    pub(crate) uncommitted: Vec<FileChange>,
    /// What was found in the way of the trunk's files, and where it was moved.
    #[n(4)]
    pub(crate) moved_aside: Vec<Rename>,
    #[n(5)]
    pub(crate) drafts: Option<BTreeMap<ChangeId, SavedDraft>>,
    #[n(6)]
    pub(crate) formerly_ignored: Option<BTreeSet<RepoPath>>,
}

/// A rebase that is under way. The `rebase` module explains its two trees.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct Rebase {
    /// The base that the commits were written against.
    #[n(0)]
    pub(crate) old_base: Seq,
    /// Holds every path of the local work, and the trunk's changes at, above or beneath those paths.
    #[n(1)]
    pub(crate) paths: BTreeMap<RepoPath, RebasedPath>,
    /// The commits that have yet to be replayed, oldest first, as they were written.
    #[n(2)]
    pub(crate) waiting: Vec<NewChangeset>,
    /// Uncommitted edits that were taken out of the working files when the rebase stopped.
    #[n(3)]
    pub(crate) set_aside: Vec<Change>,
    /// How the trunk has changed files since it got them from a land that a waiting commit may still
    /// repeat. It is `None` rather than empty.
    #[n(4)]
    pub(crate) since_lands: Option<Vec<(ChangeId, FileEdit)>>,
    /// The new files that stayed uncommitted when the previous stop was resolved. It is `None` rather
    /// than empty.
    #[n(5)]
    pub(crate) older_files: Option<Vec<FileChange>>,
    /// Set if the commits move onto newer versions of the drafts beneath them, and not onto lands.
    #[n(6)]
    pub(crate) is_restack: Option<bool>,
}

#[derive(Debug, Clone, Default, Encode, Decode)]
pub(crate) struct RebasedPath {
    #[n(0)]
    pub(crate) original: Option<FileEntry>,
    #[n(1)]
    pub(crate) rebased: Option<FileEntry>,
    /// Where the original tree's file is in the rebased tree, if it is at another path.
    #[n(2)]
    pub(crate) moved_to: Option<RepoPath>,
    /// The trunk's path for this file, if a local commit has renamed the file.
    #[n(3)]
    pub(crate) trunk_path: Option<RepoPath>,
}

/// The files and folders that must be synced before a new working copy can survive a power cut.
pub struct Unsynced(pub Vec<File>);

impl Unsynced {
    /// Makes the files durable.
    pub fn sync(self) -> io::Result<()> {
        self.0.iter().try_for_each(File::sync_all)
    }
}

/// Makes `root` a working copy whose base holds `files`, given in path order.
///
/// Every CI job waits for this, so it makes only one folder and three files, and syncs nothing.
pub fn create<'a>(
    root: &Path,
    origin: Origin,
    files: impl IntoIterator<Item = (&'a RepoPath, &'a FileEntry)>,
) -> io::Result<Unsynced> {
    let folder = root.join(STATE_FOLDER);
    fs::create_dir_all(&folder)?;
    hide_from_git(&folder)?;
    let write = |path: PathBuf, bytes: Vec<u8>| {
        File::create(path).and_then(|mut file| file.write_all(&bytes).map(|()| file))
    };
    let (base, list) = BaseFiles::of(files);
    let list = write(base.first_list(&folder).expect("a new base has its first list"), list)?;
    let state = write(folder.join(STATE_FILE), file::encode(&State::new(origin, base)))?;
    Ok(Unsynced(vec![list, state, File::open(&folder)?, File::open(root)?]))
}

/// Keeps a Git repository around the working copy from adding, stashing or cleaning the state.
pub(crate) fn hide_from_git(state_folder: &Path) -> io::Result<()> {
    let rules = state_folder.join(".gitignore");
    if rules.metadata().is_ok_and(|file| file.len() > 0) { Ok(()) } else { fs::write(rules, "*\n") }
}

/// What the working copy at `root` is a copy of. The rest of the state is skipped, so a node cache
/// can go on serving a working copy that a newer command has changed.
pub fn origin(root: &Path) -> Result<Origin> {
    #[derive(Decode)]
    struct FirstField(#[n(0)] Origin);

    let current = |body: &[u8]| codec::decode(body).ok().map(|FirstField(origin)| origin);
    let read =
        |root: &Path| read_state_file(&root.join(STATE_FOLDER), current, version_6::read_origin);
    match read(root) {
        Err(Error::MountLost) if has_signpost(root) => match read(&root.join(MOUNT_UPPER)) {
            Err(Error::Released(_)) => Err(Error::Released(display_path(root))),
            other => other,
        },
        other => other,
    }
}

/// Decodes the state file in `folder` with the function for its version.
fn read_state_file<T>(
    folder: &Path,
    current: impl FnOnce(&[u8]) -> Option<T>,
    version_6: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T> {
    let (root, path) = (folder.parent().unwrap_or(folder), folder.join(STATE_FILE));
    // The state says which files to write and remove, so another user's state is not trusted.
    let is_trusted = |owner| owner == 0 || owner == rustix::process::geteuid().as_raw();
    if folder.symlink_metadata().is_ok_and(|it| !is_trusted(it.uid())) {
        return Err(Error::NotOurs(display_path(folder)));
    }
    let bytes = match fs::read(&path) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(cause).at(&path),
        Err(_) if is_released(root) => return Err(Error::Released(display_path(root))),
        Err(_) => return Err(Error::NotAWorkingCopy(display_path(root))),
        Ok(bytes) if bytes == signpost() => return Err(Error::MountLost),
        Ok(bytes) => bytes,
    };
    match file::open(&path, &bytes)? {
        // The checksum is right, so a body that does not decode is not damaged.
        (file::VERSION, body) => {
            current(body).ok_or_else(|| Error::NewerVersion(display_path(&path)))
        }
        (version_6::VERSION, body) => {
            version_6(body).ok_or_else(|| Error::unreadable(&path, &bytes))
        }
        _ => Err(Error::unreadable(&path, &bytes)),
    }
}

impl State {
    fn new(origin: Origin, base: BaseFiles) -> Self {
        State {
            origin,
            base,
            stack: Vec::new(),
            land_status: LandStatus::Idle,
            plan: None,
            conflicts: Vec::new(),
            force_tracked: BTreeSet::new(),
            allowed_markers: Vec::new(),
            newly_ignored: BTreeSet::new(),
            before_pull: None,
            rebase: None,
            drafts: None,
            land_conditions: None,
            land_retry_id: None,
            lost_base_id: None,
            formerly_ignored: None,
        }
    }

    pub(crate) fn load(folder: &Path) -> Result<Self> {
        read_state_file(folder, file::decode_losslessly, |body| version_6::read_state(body, folder))
    }

    /// Replaces the state on disk, atomically and durably.
    pub(crate) fn save(&self, folder: &Path) -> Result<()> {
        self.assert_invariants();
        if let Some(list) = self.base.first_list(folder)
            && self.origin.layout == Layout::Checkout
        {
            // `create` did not sync this list, and the state is useless without it.
            sync_path(&list)?;
        }
        let (path, next) = (folder.join(STATE_FILE), folder.join("state.new"));
        trunkline_durable::replace(&path, &next, &file::encode(self)).at(&next)
    }

    /// Applies `changes` to the base, and saves the state.
    pub(crate) fn save_changing_base(
        &mut self,
        folder: &Path,
        changes: Vec<FileChange>,
    ) -> Result<()> {
        let has_new_list = self.base.change(folder, changes)?;
        self.save(folder)?;
        if has_new_list { self.base.remove_unused_lists(folder) } else { Ok(()) }
    }

    /// Runs before every save, so that a bug ends the command instead of replacing a good state.
    fn assert_invariants(&self) {
        let commits = self.stack.iter().chain(self.waiting_commits());
        let ids = BTreeSet::from_iter(commits.clone().map(|commit| &commit.change_id));
        assert_eq!(ids.len(), commits.count(), "each commit has its own change id");
        assert!(
            self.origin.draft.is_none() || ids.is_empty(),
            "no commit builds on a draft's files"
        );
        if self.is_landing() {
            assert!(self.commits_to_land().next().is_some(), "a land has a commit to land");
            assert!(self.before_pull.is_none(), "a land starts only after a pull has finished");
        }
        if self.rebase.is_some() {
            assert!(self.before_pull.is_some(), "a stopped pull can be aborted");
            assert!(!self.stack.is_empty(), "a pull stops at a commit");
        }
        if let Some(Plan { steps, mount_move, .. }) = &self.plan {
            assert!(steps.is_sorted_by(|one, next| one.path < next.path), "a path has one step");
            assert!(mount_move.is_none() || self.origin.layout == Layout::Mount);
        }
    }

    /// Whether a land has been started, and the base has not yet moved past it.
    pub(crate) fn is_landing(&self) -> bool {
        matches!(self.land_status, LandStatus::Unanswered | LandStatus::Acknowledged(_))
    }

    /// A pull is finished once its files are written and no conflict is left.
    pub(crate) fn forget_finished_pull(&mut self) {
        if self.plan.is_none() && self.conflicts.is_empty() && self.rebase.is_none() {
            self.before_pull = None;
            if let Some(drafts) = &mut self.drafts {
                drafts.retain(|id, _| self.stack.iter().any(|commit| commit.change_id == *id));
            }
            self.drafts.take_if(|drafts| drafts.is_empty());
        }
    }

    /// The commits that a stopped pull has yet to replay.
    pub(crate) fn waiting_commits(&self) -> &[NewChangeset] {
        self.rebase.as_ref().map_or(&[], |rebase| &rebase.waiting)
    }

    /// Whether a stopped pull has yet to replay a commit or an uncommitted edit of `path`.
    pub(crate) fn has_waiting_work_at(&self, path: &RepoPath) -> bool {
        let has_path =
            |changes: &[Change]| changes.binary_search_by(|it| it.path.cmp(path)).is_ok();
        self.waiting_commits().iter().any(|commit| has_path(&commit.changes))
            || self.rebase.as_ref().is_some_and(|rebase| has_path(&rebase.set_aside))
    }

    /// Records `file`, whose content is stored, as the uncommitted version of `path` from before a
    /// stopped pull. The pull replays that version last, and an abort restores it.
    pub(crate) fn set_aside(&mut self, path: &RepoPath, file: Option<FileEntry>) {
        let (Some(rebase), Some(before)) = (&mut self.rebase, &mut self.before_pull) else {
            unreachable!("only a stopped pull sets edits aside");
        };
        let edits = &mut rebase.set_aside;
        match edits.binary_search_by(|edit| edit.path.cmp(path)) {
            Ok(at) => {
                edits[at].file = file;
                edits[at].copied_from.take_if(|_| file.is_none());
            }
            Err(at) => edits.insert(at, Change { path: path.clone(), file, copied_from: None }),
        }
        before.uncommitted.retain(|edit| edit.path != *path);
        before.uncommitted.push(FileChange { path: path.clone(), file });
    }

    /// How the tip differs from the base: the newest change to each path that the stack touches.
    pub(crate) fn stack_changes(&self) -> Vec<FileChange> {
        net_changes(self.stack.iter().flat_map(|commit| commit.changes.iter()))
    }

    /// `paths`, and the paths that the stack touches.
    pub(crate) fn with_stack_paths(&self, paths: &Selection) -> Selection {
        let committed = self.stack_changes().into_iter().map(|change| change.path);
        paths.paths().iter().cloned().chain(committed).collect()
    }

    /// A commit that has lost all its changes stays in the stack, to be amended, but never lands.
    pub(crate) fn commits_to_land(&self) -> impl Iterator<Item = &NewChangeset> {
        self.stack.iter().filter(|commit| !commit.changes.is_empty())
    }

    pub(crate) fn has_unlanded_commits(&self) -> bool {
        let has_landed = matches!(self.land_status, LandStatus::Acknowledged(_));
        self.before_pull.is_some() || self.commits_to_land().next().is_some() && !has_landed
    }

    /// The place in the stack of the commit that the resolution of `path` belongs in.
    pub(crate) fn commit_waiting_for(&self, path: &RepoPath) -> Option<usize> {
        let id = self.conflicts.iter().find(|it| it.path == *path)?.commit.as_ref()?;
        self.stack.iter().position(|commit| commit.change_id == *id)
    }

    pub(crate) fn conflict_at(&mut self, path: &RepoPath) -> Option<&mut Conflict> {
        self.conflicts.iter_mut().find(|conflict| conflict.path == *path)
    }

    pub(crate) fn note_conflict(
        &mut self,
        path: &RepoPath,
        open_while: OpenWhile,
        merged_file: Option<FileEntry>,
    ) {
        match self.conflict_at(path) {
            Some(conflict) => {
                (conflict.open_while, conflict.merged_file) = (open_while, merged_file)
            }
            None => self.conflicts.push(Conflict {
                path: path.clone(),
                commit: None,
                open_while,
                merged_file,
            }),
        }
    }
}

impl Origin {
    /// Reads an origin that was stored on its own with [`codec::encode`], or by version 6.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes).ok().or_else(|| version_6::read_origin(bytes))
    }

    /// The tree that the working files are compared with.
    pub fn revision(&self) -> Revision {
        Revision::with_layer(self.base, self.draft)
    }

    /// Fails unless `id`, which the trunk has just given for the base's number, is the base's id.
    pub(crate) fn check_base(&self, id: ChangesetId) -> Result<()> {
        let lost = || trunkline_protocol::Error::lost_base(self.base).into();
        (id == self.base_id).then_some(()).ok_or_else(lost)
    }

    /// The base's files at these paths, as the trunk lists them.
    pub(crate) fn fetch_base(
        &self,
        host: &dyn WorkingCopyHost,
        paths: &Selection,
    ) -> Result<Vec<FileChange>> {
        let manifest = host.manifest_between(self.revision(), Revision::EMPTY, paths)?;
        self.check_base(manifest.at_id).map(|()| manifest.items)
    }

    /// Fails if the trunk has another land under the base's number.
    pub(crate) fn confirm_base(&self, host: &dyn WorkingCopyHost) -> Result<()> {
        self.fetch_base(host, &Vec::new().into()).map(drop)
    }
}

impl Plan {
    pub(crate) fn new(steps: Vec<FileEdit>, label: String) -> Self {
        let (mount_move, move_back, is_staged, sets_work_aside, revert_number) = Default::default();
        Plan { steps, mount_move, label, move_back, is_staged, sets_work_aside, revert_number }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.mount_move.is_none() && self.move_back.is_empty()
    }
}
