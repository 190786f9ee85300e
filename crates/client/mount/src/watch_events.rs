//! Telling editors and file watchers what a move of the base has changed.
//!
//! The kernel raises an inotify event only for a system call, and a move of the base makes none. So
//! afterwards the loopback thread *replays* each change through the mount: `mknod` for a new file,
//! `unlink` for a deleted one, `utimensat` for a modified one. The `fuse` module recognises these
//! requests and changes nothing. It only confirms those that match what the tree shows by then, so
//! the kernel's cache stays right even if the user has changed the same name meanwhile.
//!
//! A deleted folder can be entered only while the kernel has it cached. So the deletions of its files are
//! replayed before the kernel is told that it has gone.
//!
//! Only a folder that the kernel knows can be watched, so no other folder costs anything.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{
    self, AtFlags, FileType, Mode, OFlags, ResolveFlags, StatxFlags, Timespec, Timestamps,
};
use trunkline_model::{Mode as FileMode, PathEntry, TreeSource, View, resolve};

use crate::error::Result;
use crate::limits::{DELETED_FOLDER_WAIT, WATCH_EVENTS_WAIT};
use crate::loopback;
use crate::source::TrunkSource;
use crate::tree::{BaseMove, StaleName, disk_path};

/// An inode number that no file has. Only the loopback thread is shown it.
pub(crate) const STAND_IN_INODE: INodeNo = INodeNo(u64::MAX - 1);

/// What happened to one name in a folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum NameChange {
    Created(FileType),
    Modified,
    Deleted(FileType),
}

#[derive(Clone)]
struct WatchEvent {
    folder: INodeNo,
    folder_path: PathBuf,
    name: OsString,
    change: NameChange,
}

impl WatchEvent {
    fn new((folder, name): &(INodeNo, OsString), stale: &StaleName, change: NameChange) -> Self {
        let folder_path = disk_path(&stale.path).parent().unwrap_or(Path::new("")).to_owned();
        WatchEvent { folder: *folder, folder_path, name: name.clone(), change }
    }
}

/// What the loopback thread and the `fuse` module share about one mount.
#[derive(Default)]
pub(crate) struct Replay {
    current: Mutex<Option<WatchEvent>>,
    /// The deleted folders whose events are being replayed, each by its folder and its name there.
    deleted_folders: Mutex<HashMap<(INodeNo, OsString), INodeNo>>,
    /// Set when this mount answers a `statfs` of the loopback thread.
    has_been_probed: AtomicBool,
    /// How many values of [`PendingEvents`] there are.
    pending_count: AtomicUsize,
}

/// Lives from before a move of the base until its events have been raised.
pub(crate) struct PendingEvents(Arc<Replay>);

impl Drop for PendingEvents {
    fn drop(&mut self) {
        self.0.pending_count.fetch_sub(1, Ordering::SeqCst);
    }
}

impl Replay {
    pub fn expect_events(self: &Arc<Self>) -> PendingEvents {
        self.pending_count.fetch_add(1, Ordering::SeqCst);
        PendingEvents(self.clone())
    }

    /// Whether the kernel must not cache that a name is missing. It would refuse to replay the
    /// deletion of such a name.
    pub fn has_pending_events(&self) -> bool {
        self.pending_count.load(Ordering::SeqCst) > 0
    }

    /// The change to this name that is being replayed, if any.
    pub fn change_of(&self, folder: INodeNo, name: &OsStr) -> Option<NameChange> {
        let current = self.current.lock();
        current.as_ref().filter(|it| it.folder == folder && it.name == name).map(|it| it.change)
    }

    /// The deleted folder of this name that the loopback thread needs to enter, if any.
    pub fn deleted_folder(&self, folder: INodeNo, name: &OsStr) -> Option<INodeNo> {
        self.deleted_folders.lock().get(&(folder, name.to_owned())).copied()
    }

    pub fn note_probe(&self) {
        self.has_been_probed.store(true, Ordering::SeqCst);
    }

    /// Raises the events in the folders that the move has deleted, from the bottom up.
    pub async fn announce_in_deleted_folders(self: &Arc<Self>, root: PathBuf, moved: &BaseMove) {
        let names = moved.stale_names.iter();
        let deleted = names.clone().filter_map(|(at, it)| Some((at.clone(), it.deleted_folder()?)));
        let deleted = HashMap::from_iter(deleted);
        let numbers: HashSet<_> = deleted.values().copied().collect();
        let inner = names.filter(|((folder, _), _)| numbers.contains(folder));
        let mut events = Vec::from_iter(inner.map(|(at, stale)| {
            let kind = if stale.is_folder { FileType::Directory } else { FileType::RegularFile };
            WatchEvent::new(at, stale, NameChange::Deleted(kind))
        }));
        if events.is_empty() {
            return;
        }
        events.sort_by(|left, right| right.folder_path.cmp(&left.folder_path));
        *self.deleted_folders.lock() = deleted;
        self.clone().raise(root, events, self.expect_events(), DELETED_FOLDER_WAIT).await;
        self.deleted_folders.lock().clear();
    }

    /// Raises the other events for the mount at `root`, and waits a while for the watchers to have them all.
    pub async fn announce(
        self: Arc<Self>,
        root: PathBuf,
        source: Arc<TrunkSource>,
        [old, new]: [Arc<View>; 2],
        moved: BaseMove,
        pending: PendingEvents,
    ) -> Result<()> {
        let mut events = resolve(&*source, |trees| list_events(trees, &old, &new, &moved)).await?;
        // Each folder is opened once. The sort is stable, so a deletion stays before its replacement.
        events.sort_by(|left, right| left.folder_path.cmp(&right.folder_path));
        self.raise(root, events, pending, WATCH_EVENTS_WAIT).await;
        Ok(())
    }

    async fn raise(
        self: Arc<Self>,
        root: PathBuf,
        events: Vec<WatchEvent>,
        pending: PendingEvents,
        wait: Duration,
    ) {
        // Not an async channel: waking the runtime takes a descriptor, which the loopback thread lacks.
        let (job_ended, ending) = std::sync::mpsc::channel::<()>();
        loopback::submit(move || {
            events.chunk_by(|left, right| left.folder == right.folder).for_each(|in_folder| {
                if let Some(folder) = self.open_folder(&root, &in_folder[0]) {
                    in_folder.iter().for_each(|event| self.replay(&folder, event));
                }
            });
            drop((pending, job_ended));
        });
        let _ = tokio::task::spawn_blocking(move || ending.recv_timeout(wait)).await;
    }

    /// Opens the event's folder, if it is still in this mount. Anywhere else, as in the folder that a
    /// stopped mount has uncovered, a replayed `unlink` would really delete a file.
    fn open_folder(&self, root: &Path, event: &WatchEvent) -> Option<OwnedFd> {
        let (path, flags) = (root.join(&event.folder_path), OFlags::PATH | OFlags::DIRECTORY);
        let folder =
            fs::openat2(fs::CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS).ok()?;
        // The kernel never answers `statfs` from its cache, so the request shows who serves the folder.
        self.has_been_probed.store(false, Ordering::SeqCst);
        fs::fstatfs(&folder).ok()?;
        let is_ours = self.has_been_probed.load(Ordering::SeqCst);
        (is_ours && fs::fstat(&folder).ok()?.st_ino == event.folder.0).then_some(folder)
    }

    /// A call that fails has met a newer change to the name, which has raised its own event.
    fn replay(&self, folder: &OwnedFd, event: &WatchEvent) {
        *self.current.lock() = Some(event.clone());
        let name = &*event.name;
        let _ = match event.change {
            NameChange::Created(FileType::Directory) => fs::mkdirat(folder, name, Mode::RWXU),
            NameChange::Created(FileType::Symlink) => fs::symlinkat("unused", folder, name),
            NameChange::Created(kind) => fs::mknodat(folder, name, kind, Mode::RUSR, 0),
            NameChange::Deleted(FileType::Directory) => {
                fs::unlinkat(folder, name, AtFlags::REMOVEDIR)
            }
            NameChange::Deleted(_) => fs::unlinkat(folder, name, AtFlags::empty()),
            NameChange::Modified => Ok(()),
        };
        *self.current.lock() = None;
        // A creation fails if a program has looked up the new name first, so this follows it in any case.
        if !matches!(event.change, NameChange::Deleted(_)) {
            let _ = self.replay_write(folder, event);
        }
    }

    /// Raises `IN_MODIFY` and, for a regular file, `IN_CLOSE_WRITE`.
    fn replay_write(&self, folder: &OwnedFd, event: &WatchEvent) -> rustix::io::Result<()> {
        // Something may be mounted on the name by now, and must keep its times.
        let open = |flags| {
            let flags = flags | OFlags::NOFOLLOW;
            fs::openat2(folder, &*event.name, flags, Mode::empty(), ResolveFlags::NO_XDEV)
        };
        let entry = open(OFlags::PATH)?;
        let mode = fs::fstat(&entry)?.st_mode;
        let _written = match FileType::from_raw_mode(mode) {
            FileType::RegularFile if mode & 0o111 == 0 => {
                open(OFlags::WRONLY | OFlags::NONBLOCK).ok()
            }
            // A program cannot be started while it is open for writing, so a stand-in is opened instead.
            // The kernel does not ask for one if another program has looked up the new file already.
            FileType::RegularFile => {
                let change = NameChange::Deleted(FileType::RegularFile);
                *self.current.lock() = Some(WatchEvent { change, ..event.clone() });
                let found = open(OFlags::PATH);
                *self.current.lock() = None;
                found.ok().and_then(|found| open_stand_in(&found))
            }
            _ => None,
        };
        // Setting only the mtime counts as a modification. Setting both times would raise `IN_ATTRIB`.
        let time = |tv_nsec| Timespec { tv_sec: 0, tv_nsec };
        let times = Timestamps {
            last_access: time(fs::UTIME_OMIT),
            last_modification: time(fs::UTIME_NOW),
        };
        fs::utimensat(&entry, "", &times, AtFlags::EMPTY_PATH)
    }
}

/// Opens `found` for writing, unless it is a real file.
fn open_stand_in(found: &OwnedFd) -> Option<OwnedFd> {
    let cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    fs::statx(found, "", cached, StatxFlags::INO)
        .ok()
        .filter(|it| it.stx_ino == STAND_IN_INODE.0)?;
    let path = format!("/proc/thread-self/fd/{}", found.as_raw_fd());
    fs::open(path, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty()).ok()
}

/// Compares the two bases at each stale name.
fn list_events(
    trees: &dyn TreeSource,
    old: &View,
    new: &View,
    moved: &BaseMove,
) -> Result<Vec<WatchEvent>, trunkline_model::MissingNodes> {
    let (mut events, mut missing) = (Vec::new(), Vec::new());
    let replaced: HashSet<_> = moved.stale_names.values().filter_map(|it| it.old_inode).collect();
    // A deleted folder has had its events.
    for (at, stale) in moved.stale_names.iter().filter(|(at, _)| !replaced.contains(&at.0)) {
        let mut find =
            |view: &View| view.find(trees, &stale.path).map_err(|lack| missing.extend(lack.0));
        let (Ok(before), Ok(after)) = (find(old), find(new)) else { continue };
        let (old_kind, new_kind) = (before.map(file_type), after.map(file_type));
        let changes = match old_kind == new_kind {
            true if before == after || new_kind == Some(FileType::Directory) => [None, None],
            true => [Some(NameChange::Modified), None],
            false => [old_kind.map(NameChange::Deleted), new_kind.map(NameChange::Created)],
        };
        events.extend(changes.into_iter().flatten().map(|it| WatchEvent::new(at, stale, it)));
    }
    missing.sort_unstable();
    missing.dedup();
    if missing.is_empty() { Ok(events) } else { Err(trunkline_model::MissingNodes(missing)) }
}

fn file_type(found: PathEntry) -> FileType {
    match found.file().map(|file| file.mode) {
        Some(FileMode::File | FileMode::Exec) => FileType::RegularFile,
        Some(FileMode::Symlink) => FileType::Symlink,
        Some(FileMode::Gitlink) | None => FileType::Directory,
    }
}
