//! The two layers as one tree.
//!
//! An operation runs under the tree's lock, so it never waits for the network. An operation that
//! lacks a tree node or a file's content ends with an `AttemptError` that names what it needs.

mod attributes;
mod change;
mod copy_up;
mod held;
mod inodes;
mod journal;
mod list;
mod numbers;
mod rebase;
mod restamp;
#[cfg(test)]
mod tests;
mod times;
mod whiteouts;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::{FileAttr, INodeNo};
use rustix::fs::{FileType, Stat};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, PathEntry, RepoPath, TreeId, TreeNode, TreeSource, View};

use self::inodes::{Backing, Inodes};
use self::journal::Journal;
use self::whiteouts::Whiteouts;
use crate::error::{Attempt, AttemptError};
use crate::limits::{NAME_BYTES_MAX, OPEN_FILES_MAX, READ_AHEAD_INTERVAL_BYTES};
use crate::page_log::PageLog;
use crate::upper::{PRIVATE_FOLDER, TemporaryFile, UnsyncedFolders, UpperLayer, kind_of};

pub(crate) use attributes::fuse_kind;
pub(crate) use change::NewEntry;
pub(crate) use held::Pages;
pub(crate) use rebase::{BaseMove, StaleName};
pub(crate) use times::BaseTimes;
#[cfg(feature = "fuzzing")]
pub use whiteouts::hidden_by;

/// What has been fetched for one operation. It is kept here so that no cache can evict it between
/// two attempts.
pub(crate) struct Fetched {
    cached_trees: Arc<dyn TreeSource + Send + Sync>,
    pub trees: HashMap<TreeId, Arc<TreeNode>>,
    pub copies: HashMap<FileEntry, TemporaryFile>,
}

impl Fetched {
    pub fn new(cached_trees: Arc<dyn TreeSource + Send + Sync>) -> Self {
        Fetched { cached_trees, trees: HashMap::new(), copies: HashMap::new() }
    }

    /// For an operation that looks only at the upper layer.
    fn nothing() -> Self {
        Fetched::new(Arc::new(HashMap::new()))
    }

    fn take_copy(&mut self, file: FileEntry) -> Attempt<TemporaryFile> {
        self.copies.remove(&file).ok_or(AttemptError::NeedsCopy(file))
    }
}

impl TreeSource for Fetched {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.trees.node(id).or_else(|| self.cached_trees.node(id))
    }
}

/// Where the bytes for a read are.
pub(crate) enum ReadSource {
    UpperFile(Arc<File>),
    SymlinkTarget(Vec<u8>),
    BaseFile { file: FileEntry, is_read_ahead_due: bool },
}

pub(crate) struct MergedTree {
    pub upper: UpperLayer,
    /// The trunk at one number.
    pub base: Arc<View>,
    pub times: BaseTimes,
    /// The ctimes to show in place of the upper layer's own. See [`times`].
    ctimes: Journal,
    /// Whether a folder has been renamed since the inode numbers were last synced.
    has_unsynced_numbers: bool,
    whiteouts: Whiteouts,
    pub inodes: Inodes,
    pub unsynced: UnsyncedFolders,
    /// The folders that go around FUSE. The base is hidden beneath each.
    pub bypassed: HashSet<INodeNo>,
    /// The folders whose bypass is beginning or ending. A stub must not enter one, because it would
    /// be taken for a symlink, and a symlink that has yet to be escaped must not leave one.
    pub fenced: HashSet<PathBuf>,
    /// Set once the upper layer may belong to another mount, or be removed. Every operation then fails.
    pub is_stopped: bool,
    /// The files for which the kernel has sent pages of memory maps, since those were last asked for.
    written_back: HashSet<INodeNo>,
    /// The pages of memory maps that the upper layer does not have yet. See [`held`].
    held: HashMap<INodeNo, PageLog>,
    /// Names of which the kernel has yet to be told, each with its folder.
    unannounced: Vec<(INodeNo, OsString)>,
    /// The kernel reports no `open`, so files are opened on demand and kept open for a while.
    open_files: HashMap<INodeNo, Arc<File>>,
}

/// `None` for a path that the trunk cannot hold, such as one in `.git`.
pub(crate) fn repo_path(path: &Path) -> Option<RepoPath> {
    RepoPath::new(path.as_os_str().as_bytes()).ok()
}

/// The path of a file of the trunk, relative to the mount's root.
pub(crate) fn disk_path(path: &RepoPath) -> &Path {
    Path::new(OsStr::from_bytes(path.as_bytes()))
}

fn backing_of(found: PathEntry) -> Backing {
    match found {
        PathEntry::File(file) if file.mode != Mode::Gitlink => Backing::BaseFile(file),
        _ => Backing::BaseFolder,
    }
}

impl MergedTree {
    pub fn new(upper: UpperLayer, base: Arc<View>, times: BaseTimes) -> io::Result<Self> {
        let mut tree = MergedTree {
            whiteouts: Whiteouts::open(&upper)?,
            inodes: Inodes::open(&upper)?,
            ctimes: Journal::open(&upper, times::CTIME_JOURNAL)?,
            has_unsynced_numbers: false,
            upper,
            base,
            times,
            unsynced: UnsyncedFolders::default(),
            bypassed: HashSet::new(),
            fenced: HashSet::new(),
            is_stopped: false,
            written_back: HashSet::new(),
            held: HashMap::new(),
            unannounced: Vec::new(),
            open_files: HashMap::new(),
        };
        tree.resume_holding()?;
        Ok(tree)
    }

    /// Call this before a program learns the outcome of an operation, so that the next server shows the
    /// same numbers and times. On a full disk they wait in memory.
    pub fn write_journals(&mut self) {
        // A moved file that has lost its number must not keep its ctime, or it could pass for another.
        let numbers = self.inodes.numbers.journal.write(&self.upper);
        let _ = numbers.and_then(|()| self.ctimes.write(&self.upper));
    }

    /// What the base has at `path`, unless that has been deleted.
    fn in_base(&self, fetched: &Fetched, path: &Path) -> Attempt<Option<PathEntry>> {
        match repo_path(path).filter(|path| self.whiteouts.covering(path).is_none()) {
            Some(path) => Ok(self.base.find(fetched, &path)?),
            None => Ok(None),
        }
    }

    /// The attributes of a name in a folder. This counts as a lookup by the kernel, so the caller must
    /// either send them or call [`Self::forget`].
    pub fn look_up(
        &mut self,
        fetched: &Fetched,
        folder: INodeNo,
        name: &OsStr,
    ) -> Attempt<Option<FileAttr>> {
        let Some(number) = self.child(fetched, folder, name)? else { return Ok(None) };
        let attributes = self.attributes(number)?;
        self.inodes.count_lookup(number);
        Ok(Some(attributes))
    }

    /// Like [`Self::look_up`], but fails unless the name exists and is of this kind.
    pub fn look_up_kind(
        &mut self,
        fetched: &Fetched,
        folder: INodeNo,
        name: &OsStr,
        kind: FileType,
    ) -> Attempt<FileAttr> {
        let attributes = self.look_up(fetched, folder, name)?.ok_or(Errno::NOENT)?;
        if attributes.kind != fuse_kind(kind) {
            self.forget(attributes.ino, 1);
            return Err(Errno::EXIST.into());
        }
        Ok(attributes)
    }

    /// Whether the folder shows this name. A deleted folder shows none.
    pub fn has_entry(&mut self, fetched: &Fetched, folder: INodeNo, name: &OsStr) -> Attempt<bool> {
        if self.inodes.path(folder).is_err() {
            return Ok(false);
        }
        let child = self.child(fetched, folder, name)?;
        Ok(child.inspect(|child| self.inodes.forget(*child, 0)).is_some())
    }

    fn child(
        &mut self,
        fetched: &Fetched,
        folder: INodeNo,
        name: &OsStr,
    ) -> Attempt<Option<INodeNo>> {
        if let Some(known) = self.inodes.child(folder, name) {
            return Ok(Some(known));
        }
        if name.len() > NAME_BYTES_MAX {
            return Err(Errno::NAMETOOLONG.into());
        }
        let path = self.inodes.path(folder)?.join(name);
        if path == Path::new(PRIVATE_FOLDER) {
            return Ok(None);
        }
        let may_be_upper = self.inodes.get(folder)?.backing != Backing::BaseFolder;
        let number = match if may_be_upper { self.upper.stat(&path)? } else { None } {
            Some(stat) => self.inode_of_upper((folder, name), &path, &stat)?,
            None => match self.in_base(fetched, &path)? {
                Some(found) => {
                    self.inodes.add((folder, name), backing_of(found), self.times.of(&path))
                }
                None => return Ok(None),
            },
        };
        self.inodes.link(number, folder, name)?;
        Ok(Some(number))
    }

    fn inode_of_upper(
        &mut self,
        place: (INodeNo, &OsStr),
        path: &Path,
        stat: &Stat,
    ) -> io::Result<INodeNo> {
        if let Some(file) = self.upper.stub(path, stat)? {
            let number = self.inodes.add(place, Backing::BaseFile(file), self.times.of(path));
            let times = self.upper_times(number, stat);
            let inode = self.inodes.get_mut(number)?;
            (inode.has_stub, inode.times) = (true, times);
            return Ok(number);
        }
        Ok(self.inodes.sharing(stat.st_ino).unwrap_or_else(|| {
            let number = self.inodes.add_upper(place, kind_of(stat));
            if stat.st_nlink > 1 && kind_of(stat) != FileType::Directory {
                self.inodes.share(number, stat.st_ino);
            }
            number
        }))
    }

    /// The entry of a file that is known to be a landed one, wherever it has been moved.
    pub fn landed_file(&self, path: &Path) -> Option<FileEntry> {
        let number = self.inodes.at(path).filter(|number| !self.held.contains_key(number))?;
        self.inodes.get(number).ok()?.backing.base_file()
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        self.inodes.forget(number, lookups);
        self.discard_held_if_unused(number);
        self.open_files.remove(&number);
        self.written_back.remove(&number);
    }

    /// The paths of [`Self::written_back`], which starts anew.
    pub fn take_written_back(&mut self) -> Vec<PathBuf> {
        self.written_back.drain().filter_map(|number| self.inodes.path(number).ok()).collect()
    }

    /// Opens a regular file of the upper layer.
    fn file(&mut self, number: INodeNo) -> io::Result<Arc<File>> {
        if let Some(file) =
            self.inodes.get(number)?.orphan.as_ref().or(self.open_files.get(&number))
        {
            return Ok(file.clone());
        }
        let file = self.upper.open_file(&self.inodes.path(number)?)?;
        Ok(self.keep_open(number, file))
    }

    fn keep_open(&mut self, number: INodeNo, file: File) -> Arc<File> {
        if self.open_files.len() >= OPEN_FILES_MAX {
            self.open_files.clear();
        }
        self.open_files.entry(number).insert_entry(Arc::new(file)).get().clone()
    }

    /// Finds the bytes for a read of `length` bytes from a file or a symlink.
    pub fn start_read(&mut self, number: INodeNo, length: usize) -> io::Result<ReadSource> {
        let inode = self.inodes.get_mut(number)?;
        Ok(match inode.backing {
            Backing::BaseFile(file) => {
                let intervals_before = inode.read_bytes / READ_AHEAD_INTERVAL_BYTES;
                inode.read_bytes += length as u64;
                let is_read_ahead_due =
                    inode.read_bytes / READ_AHEAD_INTERVAL_BYTES > intervals_before;
                ReadSource::BaseFile { file, is_read_ahead_due }
            }
            Backing::Upper(FileType::Symlink) => {
                ReadSource::SymlinkTarget(self.upper.read_symlink(&self.inodes.path(number)?)?)
            }
            _ => ReadSource::UpperFile(self.file_to_read(number)?),
        })
    }

    /// Opening a read-only file for writing would change its mode for a moment, and so its ctime.
    /// A release would take that for an edit.
    fn file_to_read(&mut self, number: INodeNo) -> io::Result<Arc<File>> {
        let is_open =
            self.open_files.contains_key(&number) || self.inodes.get(number)?.orphan.is_some();
        if !is_open && self.upper_stat(number)?.is_some_and(|it| it.st_mode & 0o600 == 0o400) {
            return Ok(Arc::new(self.upper.open_to_read(&self.inodes.path(number)?)?));
        }
        self.file(number)
    }

    /// Opens what an `fsync` of the inode must sync. A file of the base needs no sync.
    pub fn open_for_sync(&mut self, number: INodeNo) -> io::Result<Option<Arc<File>>> {
        Ok(match (self.inodes.get(number)?.backing, self.inodes.path(number)) {
            (Backing::Upper(FileType::RegularFile), _) => Some(self.file_to_read(number)?),
            (Backing::Upper(FileType::Directory), Ok(path)) => {
                Some(Arc::new(self.upper.open_folder(&path)?.into()))
            }
            _ => None,
        })
    }

    /// Takes what the next `fsync` must sync besides its own inode: folders, and journals.
    pub fn take_unsynced(&mut self) -> (UnsyncedFolders, Vec<Arc<File>>) {
        let mut journals = Vec::from_iter(self.whiteouts.take_unsynced());
        if std::mem::take(&mut self.has_unsynced_numbers) {
            journals.extend(self.inodes.numbers.journal.file(&self.upper));
        }
        (std::mem::take(&mut self.unsynced), journals)
    }

    /// Hides the base at the present paths of the bypassed folders, and gives those paths. They change
    /// when a folder above is renamed.
    pub fn hide_bypassed(&mut self) -> io::Result<BTreeSet<RepoPath>> {
        let folders = self.bypassed_paths();
        for folder in &folders {
            self.whiteouts.hide(folder.clone())?;
        }
        Ok(folders)
    }

    pub fn bypassed_paths(&self) -> BTreeSet<RepoPath> {
        self.bypassed.iter().filter_map(|it| repo_path(&self.inodes.path(*it).ok()?)).collect()
    }
}
