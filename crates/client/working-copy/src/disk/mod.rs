//! The working files, which are read and written without ever following a symlink.
//!
//! Every path is opened relative to the root, by a call that refuses symlinks or else one element at a
//! time. So no symlink, whether the user or the trunk made it, can lead a read or a write out of the
//! working copy. A new file is written under `.trunkline` and then renamed into place, so no reader
//! sees half of a file.
//!
//! The root is opened once, and the state is reached through the same descriptor. When a mount dies,
//! its lock dies too. The command that held the lock then loses all access as well, so it cannot write
//! into the next mount at that place, where another command may be at work.

mod in_steps;

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{Cursor, Read};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rustix::fs::{self, AtFlags, FileType, OFlags, RenameFlags, ResolveFlags, StatxFlags};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, Name, RepoPath, identify_content};

use self::in_steps::{lacks_a_safe_way_in, moved_away};
use crate::error::{DESCRIPTORS, Error, Result, WithPath};
use crate::mount_table::Mounted;
use crate::{mapped_writes, mount_table, parallel};

/// The folder at a working copy's root that holds its own state.
pub const STATE_FOLDER: &str = ".trunkline";
/// Removing this extended attribute, which no file has, makes a mount sync all its files.
pub const SYNC_ATTRIBUTE: &str = "user.trunkline.sync";

/// What is at a path on disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DiskEntry {
    File(Stat),
    Folder,
    /// A socket, pipe or device, which the trunk cannot hold.
    Special,
}

/// The attributes that show whether a file has changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stat {
    pub(crate) mode: Mode,
    pub(crate) size: u64,
    pub(crate) inode: u64,
    pub(crate) mtime_ns: i128,
    pub(crate) ctime_ns: i128,
}

pub(crate) struct Disk {
    path: PathBuf,
    root: OwnedFd,
    /// Whether a folder that was opened may lie on another file system than the root.
    may_span_mounts: AtomicBool,
}

/// A folder of the working copy that was reached through real folders only.
pub(crate) struct Folder<'a> {
    disk: &'a Disk,
    path: RepoPath,
    fd: OwnedFd,
}

const FUSE_MAGIC: fs::FsWord = 0x6573_5546;
const FOLDER: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

const OVERLAYFS_MAGIC: fs::FsWord = 0x794C_7630;

const EACH_FILE_COUNT_MAX: usize = 512;
/// Fewer files than this are always synced one by one, which is quick enough.
const ALL_AT_ONCE_COUNT_MIN: usize = 4;
/// The same holds for a whole checkout with this many files and folders, counting its state.
const SMALL_CHECKOUT_COUNT_MAX: usize = 32;
/// A disk writes about this much in the time that it takes to sync one file and its folders.
const WORTH_ONE_FILE_BYTES: usize = 256 << 10;

/// How a batch of new files becomes durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SyncMethod {
    EachFile,
    /// By `syncfs`, which also waits for what other programs have written.
    AllAtOnce,
}

impl Disk {
    pub(crate) fn open(root: &Path) -> Result<Self> {
        Ok(Disk {
            path: root.to_owned(),
            root: fs::open(root, FOLDER, fs::Mode::empty()).at(root)?,
            may_span_mounts: AtomicBool::new(false),
        })
    }

    pub(crate) fn state_folder(&self) -> PathBuf {
        format!("{DESCRIPTORS}/{}/{}", self.root.as_raw_fd(), crate::STATE_FOLDER).into()
    }

    /// Whether the root is a FUSE mount whose server still answers.
    pub(crate) fn is_live_fuse_mount(&self) -> bool {
        self.is_of_kind(FUSE_MAGIC)
    }

    /// Whether a sync makes the pages of a file clean. It does not on a tmpfs, which has no disk, nor on
    /// a volatile overlay, which ignores it.
    pub(crate) fn sync_cleans_pages(&self) -> bool {
        // On a volatile overlay, another program's sync could make the trial succeed.
        let is_volatile = || mount_table::is_volatile(self.root.as_fd()).unwrap_or(true);
        !(self.is_of_kind(OVERLAYFS_MAGIC) && is_volatile())
            && mapped_writes::show_after_a_sync(&self.state_folder()).unwrap_or(false)
    }

    fn is_of_kind(&self, magic: fs::FsWord) -> bool {
        fs::fstatfs(&self.root).is_ok_and(|system| system.f_type == magic)
    }

    /// Whether an overlay is mounted exactly at the root.
    pub(crate) fn is_mounted_overlay(&self) -> bool {
        let stat = fs::statx(&self.root, "", AtFlags::EMPTY_PATH, StatxFlags::empty());
        self.is_of_kind(OVERLAYFS_MAGIC)
            && stat.is_ok_and(|it| it.stx_attributes.contains(fs::StatxAttributes::MOUNT_ROOT))
    }

    /// The folders in the folder at `path`, as far as they can be listed.
    pub(crate) fn subfolders(&self, path: &RepoPath) -> Vec<RepoPath> {
        let names = self.folder(path).ok().flatten().and_then(|it| it.subfolder_names().ok());
        names.iter().flatten().flat_map(|name| path.join(name)).collect()
    }

    /// What the folder at `path` holds. That is nothing if it is no folder.
    pub(crate) fn entries(&self, path: &RepoPath) -> Result<Vec<(RepoPath, Option<DiskEntry>)>> {
        let Some(folder) = self.folder(path)? else { return Ok(Vec::new()) };
        folder.names()?.iter().map(|name| Ok((path.join(name)?, folder.stat(name)?))).collect()
    }

    /// The root's path, for use in messages only.
    pub(crate) fn root_path(&self) -> &Path {
        &self.path
    }

    /// A file's path, for use in messages only. Opening this path might follow symlinks.
    pub(crate) fn display_path(&self, path: &RepoPath) -> PathBuf {
        self.path.join(OsStr::from_bytes(path.as_bytes()))
    }

    /// Opens a folder. Gives `None` if `path`, or anything above it, is not a real folder.
    pub(crate) fn folder(&self, path: &RepoPath) -> Result<Option<Folder<'_>>> {
        let way = if path.is_root() { b"." } else { path.as_bytes() };
        let rules = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        match fs::openat2(&self.root, way, FOLDER, fs::Mode::empty(), rules) {
            Ok(fd) => return Ok(Some(Folder { disk: self, path: path.clone(), fd })),
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => return Ok(None),
            // The path crosses a mount or is too long for one call, or the kernel lacks `openat2`.
            Err(_) => self.may_span_mounts.store(true, Ordering::Relaxed),
        }
        let mut fd = self.root.try_clone().at(&self.path)?;
        for name in path.elements() {
            fd = match fs::openat(&fd, name, FOLDER | OFlags::NOFOLLOW, fs::Mode::empty()) {
                Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => return Ok(None),
                other => other.at(self.display_path(path))?,
            };
        }
        Ok(Some(Folder { disk: self, path: path.clone(), fd }))
    }

    /// Opens the folder that holds `path`, and gives the last element of `path` with it.
    fn open_parent(&self, path: &RepoPath) -> Result<Option<(Folder<'_>, Name)>> {
        let Some((parent, name)) = path.parent().zip(path.name()) else { return Ok(None) };
        Ok(self.folder(&parent)?.map(|folder| (folder, name)))
    }

    pub(crate) fn stat(&self, path: &RepoPath) -> Result<Option<DiskEntry>> {
        match self.open_parent(path)? {
            Some((folder, name)) => folder.stat(&name),
            None => Ok(path.is_root().then_some(DiskEntry::Folder)),
        }
    }

    /// The permission bits of the regular file at `path`, if there is one, and the id of its group.
    pub(crate) fn permissions(&self, path: &RepoPath) -> Result<Option<(u32, u32)>> {
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(None) };
        let found = match fs::statat(&folder.fd, name.as_bytes(), AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => return Ok(None),
            other => other.at(self.display_path(path))?,
        };
        let is_regular = FileType::from_raw_mode(found.st_mode) == FileType::RegularFile;
        Ok(is_regular.then_some((found.st_mode & 0o777, found.st_gid)))
    }

    /// Like [`Self::permissions`], for a folder.
    pub(crate) fn folder_permissions(&self, path: &RepoPath) -> Result<Option<(u32, u32)>> {
        let Some(folder) = self.folder(path)? else { return Ok(None) };
        let found = fs::fstat(&folder.fd).at(self.display_path(path))?;
        Ok(Some((found.st_mode & 0o777, found.st_gid)))
    }

    /// A file's bytes, or a symlink's target.
    pub(crate) fn reader(&self, path: &RepoPath, mode: Mode) -> Result<Box<dyn Read>> {
        let (folder, name) =
            self.open_parent(path)?.ok_or(Errno::NOENT).at(self.display_path(path))?;
        if mode == Mode::Symlink {
            let target = fs::readlinkat(&folder.fd, name.as_bytes(), Vec::new());
            return Ok(Box::new(Cursor::new(target.at(self.display_path(path))?.into_bytes())));
        }
        // Without `NONBLOCK`, a pipe that has just replaced the file would block the command.
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let fd = fs::openat(&folder.fd, name.as_bytes(), flags, fs::Mode::empty());
        Ok(Box::new(File::from(fd.at(self.display_path(path))?)))
    }

    pub(crate) fn read(&self, path: &RepoPath, mode: Mode) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.reader(path, mode)?.read_to_end(&mut bytes).at(self.display_path(path))?;
        Ok(bytes)
    }

    pub(crate) fn identify(&self, path: &RepoPath, mode: Mode) -> Result<FileEntry> {
        identify_content(self.reader(path, mode)?, mode).at(self.display_path(path))
    }

    /// What the file at `path` holds, if there is one.
    pub(crate) fn file(&self, path: &RepoPath) -> Result<Option<FileEntry>> {
        match self.stat(path)? {
            Some(DiskEntry::File(stat)) => self.identify(path, stat.mode).map(Some),
            _ => Ok(None),
        }
    }

    /// Whether a folder is the root of a working copy.
    pub(crate) fn is_working_copy(&self, path: &RepoPath) -> bool {
        self.holds_folder(path, STATE_FOLDER)
    }

    /// Whether the folder at `path` holds a folder called `name`, which may be a reserved name.
    pub(crate) fn holds_folder(&self, path: &RepoPath, name: &str) -> bool {
        let Ok(Some(folder)) = self.folder(path) else { return false };
        let inner = fs::statat(&folder.fd, name, AtFlags::SYMLINK_NOFOLLOW);
        inner.is_ok_and(|it| FileType::from_raw_mode(it.st_mode) == FileType::Directory)
    }

    /// Whether a folder holds anything, even a name that the trunk could not hold.
    pub(crate) fn holds_anything(&self, path: &RepoPath) -> Result<bool> {
        let Some(folder) = self.folder(path)? else { return Ok(false) };
        let entries = folder.reopen().and_then(fs::Dir::new).at(self.display_path(path))?;
        Ok(entries.flatten().any(|entry| ![c".", c".."].contains(&entry.file_name())))
    }

    /// A name for a new temporary file. The caller holds the working copy's lock.
    pub(crate) fn temporary(&self) -> PathBuf {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        self.state_folder().join(format!("tmp/{}", NEXT.fetch_add(1, Ordering::Relaxed)))
    }

    /// Makes the folder for temporary files, and removes any that a killed command left there.
    pub(crate) fn clear_temporaries(&self) -> Result<()> {
        let folder = self.state_folder().join("tmp");
        std::fs::create_dir_all(&folder).at(&folder)?;
        for left in std::fs::read_dir(&folder).at(&folder)? {
            left.and_then(|left| std::fs::remove_file(left.path())).at(&folder)?;
        }
        Ok(())
    }

    /// Makes an overlay copy the folders of `paths` to its upper layer. The overlay would otherwise
    /// do so at the first change in each folder, which is a fifth of the cost of a pull. Calling
    /// this while the new files are being synced hides that cost.
    pub(crate) fn copy_up_folders_of<'a>(&self, paths: impl Iterator<Item = &'a RepoPath>) {
        if !self.is_of_kind(OVERLAYFS_MAGIC) {
            return;
        }
        for (folder, _) in paths.filter_map(|path| self.open_parent(path).ok().flatten()) {
            // This `chown` changes nothing. An error here will come again when the file is written.
            let _ = fs::chownat(&folder.fd, "", None, None, AtFlags::EMPTY_PATH);
        }
    }

    /// How many bytes are free, if the root lies in an overlay.
    pub(crate) fn room_in_overlay(&self) -> Option<u64> {
        let system = fs::fstatvfs(&self.root).ok().filter(|_| self.is_of_kind(OVERLAYFS_MAGIC))?;
        Some(system.f_bavail.saturating_mul(system.f_frsize))
    }

    /// Fails unless a file at each of these paths could be made, replaced or removed, as far as the
    /// permissions of its folder tell, and without losing a save that comes at the same moment.
    pub(crate) fn check_folders_writable<'a>(
        &self,
        paths: impl Iterator<Item = &'a RepoPath>,
        is_mount: bool,
    ) -> Result<()> {
        let device_of = |fd: &OwnedFd| fs::fstat(fd).map(|it| it.st_dev).at(&self.path);
        let (own_device, mut tried_devices) = (device_of(&self.root)?, BTreeSet::new());
        // An overlay has both calls, and so has a mount that Trunkline serves.
        tried_devices.extend((is_mount || self.is_of_kind(OVERLAYFS_MAGIC)).then_some(own_device));
        for parent in BTreeSet::from_iter(paths.filter_map(RepoPath::parent)) {
            // A missing folder will be made in the nearest one that exists.
            let mut upward = std::iter::successors(Some(parent), RepoPath::parent);
            let nearest = upward.find_map(|it| self.folder(&it).transpose()).transpose()?;
            let Some(Folder { path, fd, .. }) = nearest else { continue };
            if let Err(cause @ (Errno::ACCESS | Errno::PERM | Errno::ROFS)) =
                fs::accessat(&fd, ".", fs::Access::WRITE_OK, AtFlags::EACCESS)
            {
                return Err(cause).at(self.display_path(&path));
            }
            let device = device_of(&fd)?;
            if tried_devices.insert(device) {
                // File watchers do not look into the state folder.
                let place = match device == own_device {
                    true => File::open(self.state_folder()).at(&self.path)?.into(),
                    false => fd,
                };
                if lacks_a_safe_way_in(place.as_fd()) {
                    return Err(Error::UnsafeFileSystem(self.display_path(&path)));
                }
            }
        }
        Ok(())
    }

    /// Whether something is mounted at `path`, which can then be neither removed nor renamed.
    pub(crate) fn is_mount_point(&self, path: &RepoPath) -> Result<bool> {
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(false) };
        let flags = AtFlags::SYMLINK_NOFOLLOW;
        let found = fs::statx(&folder.fd, name.as_bytes(), flags, StatxFlags::empty());
        Ok(found.is_ok_and(|it| it.stx_attributes.contains(fs::StatxAttributes::MOUNT_ROOT)))
    }

    /// Moves a staged file to `path`, whose folder exists. Gives `false` if something is there.
    pub(crate) fn put_new(&self, staged: &Path, path: &RepoPath) -> Result<bool> {
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(false) };
        let flags = RenameFlags::NOREPLACE;
        match fs::renameat_with(fs::CWD, staged, &folder.fd, name.as_bytes(), flags) {
            Err(Errno::EXIST) => Ok(false),
            Err(Errno::XDEV) => folder.put_new_across(staged, &name).at(self.display_path(path)),
            Err(cause) if needs_plain_way(cause) => {
                let is_put = folder.link_in(staged, &name).at(self.display_path(path))?;
                is_put.then(|| remove_if_present(staged)).transpose().at(staged).map(|_| is_put)
            }
            other => other.map(|()| true).at(self.display_path(path)),
        }
    }

    /// Swaps the file at `path` with a staged one. Gives `false` if nothing is at `path`.
    ///
    /// Without `RENAME_EXCHANGE` this takes several steps, and gives `false` too if a new file appears
    /// between them. [`Self::settle_swap`] must follow a `false`, an error or a kill.
    pub(crate) fn swap(&self, staged: &Path, path: &RepoPath) -> Result<bool> {
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(false) };
        // With the names in this order, a file watcher hears last that the file has arrived.
        let flags = RenameFlags::EXCHANGE;
        match fs::renameat_with(&folder.fd, name.as_bytes(), fs::CWD, staged, flags) {
            Err(Errno::NOENT) => Ok(false),
            Err(Errno::XDEV) => folder.swap_across(staged, &name).at(self.display_path(path)),
            Err(cause) if needs_plain_way(cause) => {
                folder.swap_in_steps(staged, &name).at(self.display_path(path))
            }
            other => other.map(|()| true).at(self.display_path(path)),
        }
    }

    /// Gives a staged file that has just arrived at `path` the time and the group that it would have if
    /// it had been written there now. It is then newer than all that was built from the old file.
    ///
    /// Failures are ignored, because the file may already be gone, or be another user's.
    pub(crate) fn mark_as_written_here(&self, path: &RepoPath) {
        let Ok(Some((folder, name))) = self.open_parent(path) else { return };
        let (name, flags) = (name.as_bytes(), AtFlags::SYMLINK_NOFOLLOW);
        let now = fs::Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
        let times = fs::Timestamps { last_access: now, last_modification: now };
        let _ = fs::utimensat(&folder.fd, name, &times, flags);
        if let Ok(stat) = fs::fstat(&folder.fd)
            && fs::Mode::from_raw_mode(stat.st_mode).contains(fs::Mode::SGID)
        {
            let _ =
                fs::chownat(&folder.fd, name, None, Some(fs::Gid::from_raw(stat.st_gid)), flags);
        }
    }

    /// Finishes or undoes a swap that has not come to its end. If another file has taken the place of
    /// the old one, this gives the path at which the old one is left.
    pub(crate) fn settle_swap(&self, staged: &Path, path: &RepoPath) -> Result<Option<PathBuf>> {
        let old = moved_away(staged);
        if old.symlink_metadata().is_err() {
            return Ok(None);
        }
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(Some(old)) };
        let is_in_place = match fs::lstat(staged) {
            Err(Errno::NOENT) => true,
            other => {
                let new = other.at(staged)?.st_ino;
                matches!(folder.stat(&name)?, Some(DiskEntry::File(now)) if now.inode == new)
            }
        };
        if is_in_place {
            return std::fs::rename(&old, staged).at(staged).map(|()| None);
        }
        Ok((!self.put_new(&old, path)?).then_some(old))
    }

    /// Removes the file at `path` by moving it to `kept`, which lies under `.trunkline`.
    pub(crate) fn take_away(&self, path: &RepoPath, kept: &Path) -> Result<()> {
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(()) };
        match fs::renameat(&folder.fd, name.as_bytes(), fs::CWD, kept) {
            Err(Errno::NOENT) if folder.stat(&name)?.is_none() => Ok(()),
            Err(Errno::XDEV) => {
                return folder.take_away_across(&name, kept).at(self.display_path(path));
            }
            other => other,
        }
        .at(self.display_path(path))
    }

    /// Makes one folder, in a folder that exists.
    pub(crate) fn make_folder(&self, path: &RepoPath) -> Result<()> {
        self.make_folder_with(path, 0o777)
    }

    /// Like [`Self::make_folder`]. The folder gets those rights of `mode` that the umask allows.
    pub(crate) fn make_folder_with(&self, path: &RepoPath, mode: u32) -> Result<()> {
        let (folder, name) =
            self.open_parent(path)?.ok_or(Errno::NOENT).at(self.display_path(path))?;
        fs::mkdirat(&folder.fd, name.as_bytes(), mode.into()).at(self.display_path(path))
    }

    /// Removes a folder if it is empty, and says whether none is there now.
    pub(crate) fn remove_empty_folder(&self, path: &RepoPath) -> Result<bool> {
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(!path.is_root()) };
        match fs::unlinkat(&folder.fd, name.as_bytes(), AtFlags::REMOVEDIR) {
            Ok(()) | Err(Errno::NOENT) => Ok(true),
            Err(Errno::NOTEMPTY | Errno::EXIST | Errno::NOTDIR | Errno::BUSY) => Ok(false),
            Err(error) => Err(error).at(self.display_path(path)),
        }
    }

    /// Removes a folder that holds nothing but folders, and says whether it has gone.
    pub(crate) fn remove_empty_tree(&self, path: &RepoPath) -> Result<bool> {
        let mut folders = vec![path.clone()];
        let mut listed = 0;
        while let Some(next) = folders.get(listed).cloned() {
            let Some(folder) = self.folder(&next)? else { return Ok(false) };
            for name in folder.names()? {
                if folder.stat(&name)? != Some(DiskEntry::Folder) {
                    return Ok(false);
                }
                folders.push(next.join(&name)?);
            }
            listed += 1;
        }
        folders.iter().rev().try_fold(true, |_, folder| self.remove_empty_folder(folder))
    }

    /// Moves a file or folder to `to`, whose folder exists.
    fn rename(&self, path: &RepoPath, to: &RepoPath) -> Result<()> {
        let (folder, name) =
            self.open_parent(path)?.ok_or(Errno::NOENT).at(self.display_path(path))?;
        let (new_folder, new_name) =
            self.open_parent(to)?.ok_or(Errno::NOENT).at(self.display_path(to))?;
        fs::renameat(&folder.fd, name.as_bytes(), &new_folder.fd, new_name.as_bytes())
            .at(self.display_path(path))
    }

    /// Moves what is at `source` to `target`, merging folders. A file that would overwrite another
    /// stays where it is.
    pub(crate) fn move_merging(&self, source: &RepoPath, target: &RepoPath) -> Result<()> {
        let (mut left, mut emptied) = (vec![(source.clone(), target.clone())], Vec::new());
        while let Some((from, to)) = left.pop() {
            match (self.folder(&from)?, self.stat(&to)?) {
                (Some(folder), Some(DiskEntry::Folder)) => {
                    for name in folder.names()? {
                        left.push((from.join(&name)?, to.join(&name)?));
                    }
                    emptied.push(from);
                }
                (_, None) if self.stat(&from)?.is_some() => {
                    // The folder above may have been removed when the steps emptied it.
                    for folder in Vec::from_iter(to.parents()).iter().rev() {
                        if self.stat(folder)?.is_none() {
                            self.make_folder(folder)?;
                        }
                    }
                    self.rename(&from, &to)?;
                    self.sync_folders_above([&from, &to].into_iter())?;
                }
                _ => {}
            }
        }
        emptied.iter().rev().try_for_each(|folder| self.remove_empty_folder(folder).map(drop))
    }

    /// How to sync this many files that are about to be committed.
    pub(crate) fn sync_method_for_commit(&self, file_count: usize) -> SyncMethod {
        // The kernel does not pass `syncfs` on to a FUSE server. Only our own has a request in its place.
        let can_sync_all = !self.is_live_fuse_mount() || self.is_mount();
        match file_count > EACH_FILE_COUNT_MAX && is_little_unwritten(file_count) && can_sync_all {
            true => SyncMethod::AllAtOnce,
            false => SyncMethod::EachFile,
        }
    }

    /// How to sync this many files that are about to be replaced. Their folders must have been
    /// opened already, so that it is known whether `syncfs` reaches them all.
    pub(crate) fn sync_method_for(&self, file_count: usize) -> SyncMethod {
        let reaches_all =
            !self.is_live_fuse_mount() && !self.may_span_mounts.load(Ordering::Relaxed);
        match reaches_all && is_little_unwritten(file_count) {
            true => SyncMethod::AllAtOnce,
            false => SyncMethod::EachFile,
        }
    }

    /// Call this before the staged files are moved into place, or a power cut could leave a torn
    /// file there.
    pub(crate) fn sync_staged(&self, staged: &[PathBuf], sync_method: SyncMethod) -> Result<()> {
        if sync_method == SyncMethod::AllAtOnce && !staged.is_empty() {
            return self.sync_all();
        }
        // A symlink cannot be synced. It becomes durable when its folder is synced.
        let sync = |path: &PathBuf| if path.is_symlink() { Ok(()) } else { sync_path(path) };
        parallel::map(staged, 2, sync).map(drop)
    }

    pub(crate) fn sync_file(&self, path: &RepoPath) -> Result<()> {
        let Some((folder, name)) = self.open_parent(path)? else { return Ok(()) };
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        match fs::openat(&folder.fd, name.as_bytes(), flags, fs::Mode::empty()) {
            // A symlink cannot be synced. It becomes durable when its folder is synced.
            Err(Errno::NOENT | Errno::LOOP) => Ok(()),
            other => other.and_then(fs::fsync).at(self.display_path(path)),
        }
    }

    pub(crate) fn sync_folders_above<'a>(
        &self,
        paths: impl Iterator<Item = &'a RepoPath>,
    ) -> Result<()> {
        let sync = |path: &RepoPath| {
            let Some(folder) = self.folder(path)? else { return Ok(()) };
            folder.reopen().and_then(fs::fsync).at(self.display_path(path))
        };
        parallel::map(&Vec::from_iter(folders_above(paths)), 8, sync).map(drop)
    }

    /// Syncs all files of a plain checkout, and its state. If other programs have written more than those
    /// are worth, it syncs them one by one.
    pub(crate) fn sync_plain_checkout(&self) -> Result<()> {
        let count_max = unwritten_bytes().unwrap_or(0) / WORTH_ONE_FILE_BYTES;
        let root = PathBuf::from(format!("{DESCRIPTORS}/{}/", self.root.as_raw_fd()));
        let sync = |path: &PathBuf| {
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            fs::open(path, flags, fs::Mode::empty()).and_then(fs::fsync).at(path)
        };
        let list = || files_and_folders(&root, count_max.max(SMALL_CHECKOUT_COUNT_MAX));
        // A file that cannot be opened, or has moved meanwhile, needs the other way.
        match list().filter(|paths| parallel::map(paths, 8, sync).is_ok()) {
            Some(synced) if list().as_ref() == Some(&synced) => Ok(()),
            _ => self.sync_all(),
        }
    }

    pub(crate) fn sync_all(&self) -> Result<()> {
        let state = File::open(self.state_folder()).at(&self.path)?;
        fs::syncfs(&state).at(&self.path)?;
        if self.is_mount() {
            fs::fremovexattr(&state, SYNC_ATTRIBUTE).at(&self.path)?;
        }
        Ok(())
    }

    /// Whether the root is that of a mount that a node cache serves.
    fn is_mount(&self) -> bool {
        let is_ours = |mount: &Mounted| mount.place == self.path && mount.source == b"trunkline";
        self.is_live_fuse_mount()
            && mount_table::mounts_within(&self.path).is_ok_and(|mounts| mounts.iter().any(is_ours))
    }
}

fn ns(time: fs::StatxTimestamp) -> i128 {
    i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec)
}

impl Folder<'_> {
    pub(crate) fn stat(&self, name: &Name) -> Result<Option<DiskEntry>> {
        let flags = AtFlags::SYMLINK_NOFOLLOW;
        let stat = match fs::statx(&self.fd, name.as_bytes(), flags, StatxFlags::BASIC_STATS) {
            Ok(stat) => stat,
            Err(Errno::NOENT) => return Ok(None),
            failed => failed.at(self.disk.display_path(&self.path).join(name.to_string()))?,
        };
        let mode = match FileType::from_raw_mode(stat.stx_mode.into()) {
            FileType::Directory => return Ok(Some(DiskEntry::Folder)),
            FileType::Symlink => Mode::Symlink,
            FileType::RegularFile if stat.stx_mode & 0o100 != 0 => Mode::Exec,
            FileType::RegularFile => Mode::File,
            _ => return Ok(Some(DiskEntry::Special)),
        };
        Ok(Some(DiskEntry::File(Stat {
            mode,
            size: stat.stx_size,
            inode: stat.stx_ino,
            mtime_ns: ns(stat.stx_mtime),
            ctime_ns: ns(stat.stx_ctime),
        })))
    }

    /// The names in the folder, except those that the trunk could not hold, such as `.git`.
    pub(crate) fn names(&self) -> Result<Vec<Name>> {
        self.names_where(|_| true)
    }

    /// Those of [`Self::names`] that may be folders.
    pub(crate) fn subfolder_names(&self) -> Result<Vec<Name>> {
        self.names_where(|kind| matches!(kind, FileType::Directory | FileType::Unknown))
    }

    fn names_where(&self, is_wanted: impl Fn(FileType) -> bool) -> Result<Vec<Name>> {
        let list = || {
            let mut names = Vec::new();
            for entry in fs::Dir::new(self.reopen()?)? {
                let entry = entry?;
                if is_wanted(entry.file_type()) {
                    names.extend(Name::new(entry.file_name().to_bytes()));
                }
            }
            Ok::<_, Errno>(names)
        };
        match list() {
            // The folder has just been removed.
            Err(Errno::NOENT) => Ok(Vec::new()),
            other => other.at(self.disk.display_path(&self.path)),
        }
    }

    fn reopen(&self) -> Result<OwnedFd, Errno> {
        fs::openat(&self.fd, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, fs::Mode::empty())
    }
}

fn remove_if_present(path: &Path) -> std::io::Result<()> {
    match std::fs::remove_file(path) {
        Err(cause) if cause.kind() == std::io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

/// Whether a rename has failed because the file system lacks its flag.
fn needs_plain_way(cause: Errno) -> bool {
    matches!(cause, Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP)
}

/// How many bytes are waiting in this machine's page cache to be written to any disk.
fn unwritten_bytes() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kib = |name| {
        let value = text.lines().find_map(|line| line.strip_prefix(name))?;
        value.trim().strip_suffix(" kB")?.parse::<usize>().ok()
    };
    Some((kib("Dirty:")? + kib("Writeback:")?) << 10)
}

/// The files and folders at and beneath `root`, unless they are too many or cannot be listed.
fn files_and_folders(root: &Path, count_max: usize) -> Option<Vec<PathBuf>> {
    let (mut found, mut left) = (vec![root.to_owned()], vec![root.to_owned()]);
    while let Some(folder) = left.pop() {
        for entry in std::fs::read_dir(folder).ok()? {
            let entry = entry.ok().filter(|_| found.len() < count_max)?;
            let kind = entry.file_type().ok()?;
            left.extend(kind.is_dir().then(|| entry.path()));
            found.extend((kind.is_dir() || kind.is_file()).then(|| entry.path()));
        }
    }
    Some(found)
}

/// Whether writing out all that the machine holds takes no longer than syncing this many files.
fn is_little_unwritten(file_count: usize) -> bool {
    file_count >= ALL_AT_ONCE_COUNT_MIN
        && unwritten_bytes().map_or(file_count > EACH_FILE_COUNT_MAX, |bytes| {
            bytes <= file_count * WORTH_ONE_FILE_BYTES
        })
}

pub(crate) fn folders_above<'a>(paths: impl Iterator<Item = &'a RepoPath>) -> BTreeSet<RepoPath> {
    paths.flat_map(RepoPath::parents).collect()
}

pub(crate) fn write_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    trunkline_durable::write(path, bytes).at(path)
}

/// Makes a file's bytes or a folder's entries durable.
pub(crate) fn sync_path(path: &Path) -> Result<()> {
    trunkline_durable::sync(path).at(path)
}

/// Holds the slots of an operation's move.
pub(crate) fn slot_folder(state_folder: &Path, operation: u64) -> PathBuf {
    state_folder.join(format!("staged-{operation}"))
}
