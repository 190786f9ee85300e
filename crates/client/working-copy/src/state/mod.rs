//! What a working copy remembers, in the file `.trunkline/state`.
//!
//! The state holds the only record of the local commits, so no version of the program may drop a
//! part of it. A newer version reads an older state. An older version reads a newer state if that
//! uses nothing unknown, and otherwise refuses it (see `file`). Add fields as `Option`, so that
//! older versions refuse only those working copies in which the field is in use.

mod base;
mod drafts;
pub(crate) mod file;
mod operation_log;
mod signpost;
mod version_6;
mod version_7;

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use minicbor::{Decode, Encode};
use trunkline_model::{
    ChangesetId, FileChange, FileEntry, Layer, RefName, RepoPath, Revision, Selection, Seq,
    TrunkId, codec, net_changes,
};
use trunkline_protocol::{Freshness, NewChangeset, new_retry_id};

use self::base::BaseFiles;
use self::version_7::StoredState;
use crate::OpenFolder;
use crate::disk::{STATE_FOLDER, slot_folder};
use crate::error::{Error, Result, WithPath, display_path};
use crate::git_guard::guard_from_git;
use crate::host::WorkingCopyHost;
use crate::lock::is_released;
use crate::work;

pub(crate) use self::drafts::{DraftRecords, SavedDraft, SavedVersion};
pub use self::operation_log::{Command, LogEntry};
pub(crate) use self::operation_log::{
    DiskMove, Head, MountMove, Operation, SentLand, Shelf, View, replace_state_file,
    state_file_bytes,
};
pub use self::signpost::{MOUNT_UPPER, has_signpost, signpost};

const STATE_FILE: &str = "state";

/// The head and the newest operation's result, as a command holds them in memory.
#[derive(Debug, Clone)]
pub(crate) struct State {
    pub(crate) head: Head,
    pub(crate) view: View,
    /// The commits of the view, without the edits that conflict or wait.
    pub(crate) stack: Vec<NewChangeset>,
    /// The first operation of a converted state, until it has been stored.
    unsaved: Option<(Command, Operation)>,
    /// Whether this command has made the newest operation, and `undo` could take that back.
    has_operated: bool,
    /// The operations that this command has begun to save.
    pub(crate) attempted: Vec<LogEntry>,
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
    /// The release branch that `base` is on. After a loss of data, another branch may have its number.
    #[n(6)]
    pub branch: Option<RefName>,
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
    /// Commits may have been sent, and no answer has come.
    #[n(1)]
    Unanswered,
    /// The stack has landed with this last number, and the base has yet to move past it.
    #[n(2)]
    Acknowledged(#[n(0)] Seq),
    /// The base has moved past the land, and nothing has been committed or pulled since.
    #[n(3)]
    Finished(#[n(0)] Seq),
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
/// Every CI job waits for this, so it makes only a few small files, and syncs nothing.
pub fn create<'a>(
    root: &Path,
    origin: Origin,
    files: impl IntoIterator<Item = (&'a RepoPath, &'a FileEntry)>,
) -> io::Result<Unsynced> {
    // Another user may own the root, so no symlink is followed and no file is overwritten.
    let folder = OpenFolder::make(&root.join(STATE_FOLDER))?;
    let write = |path: PathBuf, bytes: Vec<u8>| {
        File::create_new(path).and_then(|mut file| file.write_all(&bytes).map(|()| file))
    };
    // A mount's state has yet to move to its upper folder, and gets the guard there.
    if origin.layout == Layout::Checkout {
        guard_from_git(root)?;
    }
    let (base, list) = BaseFiles::of(files);
    let list = write(base.first_list(&folder).expect("a new base has its first list"), list)?;
    let state = write(folder.join(STATE_FILE), file::encode(&StoredState::new(origin, base)))?;
    Ok(Unsynced(vec![list, state, File::open(&*folder)?, File::open(root)?]))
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

/// The base from which a command has begun to move the mount with this upper folder, if that command
/// can still be taken back.
pub fn base_before_unfinished_move(upper: &Path) -> Option<ChangesetId> {
    let moving = State::load(&upper.join(STATE_FOLDER)).ok()?.head.pending?.mount_move?;
    moving.previous_state.map(|_| moving.from.base_id)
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
    pub(crate) fn load(folder: &Path) -> Result<Self> {
        enum Stored {
            Head(Box<Head>),
            Older(Box<StoredState>),
        }
        let older = |state| Stored::Older(Box::new(state));
        let current = |body: &[u8]| {
            let head = file::decode_losslessly::<Box<Head>>(body);
            let head = head.filter(|head| !head.log.is_empty()).map(Stored::Head);
            head.or_else(|| file::decode_losslessly(body).map(older))
        };
        let version_6 = |body: &[u8]| version_6::read_state(body, folder).map(older);
        let (view, mut head, unsaved) = match read_state_file(folder, current, version_6)? {
            Stored::Head(head) => (head.read(folder, head.newest())?.after, *head, None),
            Stored::Older(state) => {
                let (head, command, operation) = state.convert();
                (operation.after.clone(), head, Some((command, operation)))
            }
        };
        // Only a secret id can be withdrawn. The cluster refuses the programs that stored any other.
        for sent in head.sent.iter_mut().filter(|it| !it.retry_id.is_some_and(|id| id.is_secret()))
        {
            sent.retry_id = Some(new_retry_id().marked_secret());
        }
        // Joining another trunk changes the origin without an operation.
        let view = View { origin: head.origin.clone(), ..view };
        Ok(State {
            stack: view.work.changesets()?,
            head,
            view,
            unsaved,
            has_operated: false,
            attempted: Vec::new(),
        })
    }

    /// Writes the first operation of a converted state, so that further ones can follow it.
    pub(crate) fn begin_log(&mut self, folder: &Path) -> Result<()> {
        let Some((command, operation)) = self.unsaved.take() else { return Ok(()) };
        self.head.append(folder, command, &operation, 0, false)?;
        match fs::rename(folder.join("staged"), slot_folder(folder, self.head.newest())) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other.at(folder),
        }
    }

    /// Replaces the head on disk, atomically and durably.
    pub(crate) fn save(&mut self, folder: &Path) -> Result<()> {
        self.begin_log(folder)?;
        self.head.save(folder)
    }

    /// Makes `operation` take effect. The base's list changes by `base_changes`.
    pub(crate) fn append(
        &mut self,
        folder: &Path,
        command: Command,
        operation: Operation,
        base_changes: Vec<FileChange>,
    ) -> Result<()> {
        let stack = operation.after.work.changesets()?;
        let ids = BTreeSet::from_iter(stack.iter().map(|commit| &commit.change_id));
        assert_eq!(ids.len(), stack.len(), "each commit has its own change id");
        assert!(
            operation.after.origin.draft.is_none() || ids.is_empty(),
            "no commit builds on a draft's files"
        );
        let known = HashSet::<_>::from_iter(self.view.files());
        let files = operation.before.files().chain(operation.after.files());
        let fresh = HashSet::<_>::from_iter(files.filter(|file| !known.contains(file)));
        let content_bytes = fresh.iter().map(|file| file.size).sum();
        self.head.append(folder, command, &operation, content_bytes, self.has_operated)?;
        self.attempted.extend(self.head.log.last());
        self.has_operated = match command {
            Command::LateEdits | Command::Renames => self.has_operated,
            Command::Repair | Command::Landed(_) | Command::Undo(_) => false,
            _ => true,
        };
        self.head.expire();
        self.head.origin = operation.after.origin.clone();
        let has_new_list = self.head.base.change(folder, base_changes)?;
        self.head.save(folder)?;
        (self.view, self.stack) = (operation.after, stack);
        if has_new_list { self.head.base.remove_unused_lists(folder) } else { Ok(()) }
    }

    /// How the tip differs from the base: the newest change to each path that the stack touches.
    pub(crate) fn stack_changes(&self) -> Vec<FileChange> {
        net_changes(self.stack.iter().flat_map(|commit| commit.changes.iter()))
    }

    /// `paths`, and the paths of the work.
    pub(crate) fn with_stack_paths(&self, paths: &Selection) -> Selection {
        let work = &self.view.work;
        let beneath_edits = work.layers().take(work.stack.len() + work.held.len());
        paths.paths().iter().chain(beneath_edits.flat_map(work::Layer::keys)).cloned().collect()
    }

    /// Where the working files may differ from the tip, if only these paths have been `touched`.
    ///
    /// An overlay keeps no trace of a deleted file that it never held. A pull makes such a deletion when
    /// it follows the trunk's rename of a deleted file.
    pub(crate) fn roots_to_scan(&self, touched: &Selection) -> Selection {
        let is_checkout = self.head.origin.layout == Layout::Checkout;
        let deleted = self.view.work.edits.iter().filter(|(_, it)| is_checkout && it.new.is_none());
        let paths = touched.paths().iter().chain(deleted.map(|(path, _)| path));
        self.with_stack_paths(&paths.cloned().collect())
    }

    /// The files outside the tip that count as changes even if a rule ignores them.
    pub(crate) fn force_tracked(&self) -> BTreeSet<RepoPath> {
        let conflicts = self.view.work.conflicts().into_iter();
        let conflicted = conflicts.filter(|(_, edit)| edit.new.is_some()).map(|(path, _)| path);
        conflicted.chain(&self.view.tracked).cloned().collect()
    }

    /// A commit that has lost all its changes stays in the stack, to be amended, but never lands.
    pub(crate) fn commits_to_land(&self) -> impl Iterator<Item = &NewChangeset> {
        self.stack.iter().filter(|commit| !commit.changes.is_empty())
    }

    /// Whether some work exists only in the log's newest view, and not as an edit in the files.
    pub(crate) fn has_unlanded_commits(&self) -> bool {
        let landed = match (self.head.land_status, &self.head.sent) {
            (LandStatus::Acknowledged(_), Some(sent)) => &sent.stack[..],
            _ => &[],
        };
        self.commits_to_land().any(|commit| !landed.contains(commit))
            || !self.view.work.is_settled()
            || !self.view.shelves.is_empty()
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

    /// A number of the base's history as users write it, such as `41` or `release/1.56@2`.
    pub fn number_text(&self, seq: Seq) -> String {
        Revision::from(seq).text_on(self.branch.as_ref().filter(|_| seq.is_on_branch()))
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

    /// The newest number of the base's branch, or of the trunk, whether or not the base is still there.
    pub(crate) fn fetch_head(&self, host: &dyn WorkingCopyHost) -> Result<Seq> {
        host.head(self.base.with_number(0), Freshness::Confirmed)
    }

    /// Whether the trunk still has the base, which it may not after a loss of data.
    pub(crate) fn is_on_trunk(&self, host: &dyn WorkingCopyHost) -> Result<bool> {
        Ok(self.fetch_head(host)? >= self.base
            && host.manifest(self.base, Seq::ZERO, &Vec::new().into())?.at_id == self.base_id)
    }

    /// Fails if the trunk has another land under the base's number.
    pub(crate) fn confirm_base(&self, host: &dyn WorkingCopyHost) -> Result<()> {
        self.fetch_base(host, &Vec::new().into()).map(drop)
    }
}
