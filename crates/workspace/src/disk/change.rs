//! Changing the working files. A file is made under `.trunkline/tmp` and renamed into place, so no
//! reader sees half of one, and nothing is written through a link.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{File, OpenOptions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{self, AtFlags, OFlags};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, Name, RepoPath};

use super::{Disk, Folder, OnDisk};
use crate::error::At;
use crate::{Contents, Layout, Result, STATE_FOLDER, parallel};

/// How a batch of new files becomes durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Syncing {
    EachFile,
    /// One `syncfs` at the end, which also waits for what other programs have written.
    AllAtOnce,
}

impl Syncing {
    pub(crate) fn suited_to(layout: Layout, file_count: usize) -> Self {
        // The kernel does not pass `syncfs` on to a FUSE server.
        if layout == Layout::Checkout && file_count > 512 {
            Syncing::AllAtOnce
        } else {
            Syncing::EachFile
        }
    }
}

impl Disk {
    /// A name for a new temporary file. The caller holds the working copy's lock.
    pub(crate) fn temporary(&self) -> PathBuf {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        self.state_folder().join(format!("tmp/{}", NEXT.fetch_add(1, Ordering::Relaxed)))
    }

    /// Makes the folder for temporary files, without any that a killed command left.
    pub(crate) fn clear_temporaries(&self) -> Result<()> {
        let folder = self.state_folder().join("tmp");
        std::fs::create_dir_all(&folder).at(&folder)?;
        for left in std::fs::read_dir(&folder).at(&folder)? {
            left.and_then(|left| std::fs::remove_file(left.path())).at(&folder)?;
        }
        Ok(())
    }

    /// Makes a file or symlink under a temporary name.
    pub(crate) fn stage(
        &self,
        file: &FileEntry,
        contents: &Contents<'_>,
        syncing: Syncing,
    ) -> Result<PathBuf> {
        let path = self.temporary();
        if file.mode == Mode::Symlink {
            symlink(OsStr::from_bytes(&contents.read(file)?), &path).at(&path)?;
            return Ok(path);
        }
        let permissions = if file.mode == Mode::Exec { 0o777 } else { 0o666 };
        let made = OpenOptions::new().write(true).create_new(true).mode(permissions).open(&path);
        let mut made = made.at(&path)?;
        contents.copy(file, &mut |bytes| std::io::Write::write_all(&mut made, bytes).at(&path))?;
        if syncing == Syncing::EachFile {
            made.sync_all().at(&path)?;
        }
        Ok(path)
    }

    /// Moves a staged file to `path`, whose folder exists.
    pub(crate) fn put(&self, staged: &Path, path: &RepoPath) -> Result<()> {
        let (folder, name) = self.place(path)?.ok_or(Errno::NOENT).at(self.shown(path))?;
        match fs::renameat(fs::CWD, staged, &folder.fd, name.as_bytes()) {
            Err(Errno::XDEV) => folder.copy_in(staged, &name).at(self.shown(path)),
            other => other.at(self.shown(path)),
        }
    }

    /// Makes one folder, in a folder that exists.
    pub(crate) fn make_folder(&self, path: &RepoPath) -> Result<()> {
        let (folder, name) = self.place(path)?.ok_or(Errno::NOENT).at(self.shown(path))?;
        fs::mkdirat(&folder.fd, name.as_bytes(), 0o777.into()).at(self.shown(path))
    }

    pub(crate) fn remove_file(&self, path: &RepoPath) -> Result<()> {
        let Some((folder, name)) = self.place(path)? else { return Ok(()) };
        fs::unlinkat(&folder.fd, name.as_bytes(), AtFlags::empty()).at(self.shown(path))
    }

    /// Removes a folder if it is empty, and says whether none is there now.
    pub(crate) fn remove_empty_folder(&self, path: &RepoPath) -> Result<bool> {
        let Some((folder, name)) = self.place(path)? else { return Ok(!path.is_root()) };
        match fs::unlinkat(&folder.fd, name.as_bytes(), AtFlags::REMOVEDIR) {
            Ok(()) | Err(Errno::NOENT) => Ok(true),
            Err(Errno::NOTEMPTY | Errno::EXIST | Errno::NOTDIR | Errno::BUSY) => Ok(false),
            Err(error) => Err(error).at(self.shown(path)),
        }
    }

    /// Removes a folder that holds nothing but folders, and says whether it has gone.
    pub(crate) fn remove_hollow_folder(&self, path: &RepoPath) -> Result<bool> {
        let mut folders = vec![path.clone()];
        let mut listed = 0;
        while let Some(next) = folders.get(listed).cloned() {
            let Some(folder) = self.folder(&next)? else { return Ok(false) };
            for name in folder.names()? {
                if folder.look(&name)? != Some(OnDisk::Folder) {
                    return Ok(false);
                }
                folders.push(next.join(&name)?);
            }
            listed += 1;
        }
        folders.iter().rev().try_fold(true, |_, folder| self.remove_empty_folder(folder))
    }

    /// Gives a file or folder another name in the same folder.
    pub(crate) fn rename(&self, path: &RepoPath, to: &RepoPath) -> Result<()> {
        let (folder, name) = self.place(path)?.ok_or(Errno::NOENT).at(self.shown(path))?;
        let to = to.name().expect("the root has no sibling");
        fs::renameat(&folder.fd, name.as_bytes(), &folder.fd, to.as_bytes()).at(self.shown(path))
    }

    pub(crate) fn sync_file(&self, path: &RepoPath) -> Result<()> {
        let Some((folder, name)) = self.place(path)? else { return Ok(()) };
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        match fs::openat(&folder.fd, name.as_bytes(), flags, fs::Mode::empty()) {
            // A symlink is durable with its folder.
            Err(Errno::NOENT | Errno::LOOP) => Ok(()),
            other => other.and_then(fs::fsync).at(self.shown(path)),
        }
    }

    pub(crate) fn sync_folders_above<'a>(
        &self,
        paths: impl Iterator<Item = &'a RepoPath>,
    ) -> Result<()> {
        let sync = |path: &RepoPath| {
            let Some(folder) = self.folder(path)? else { return Ok(()) };
            folder.reopen().and_then(fs::fsync).at(self.shown(path))
        };
        parallel::map(&Vec::from_iter(folders_above(paths)), 8, sync).map(drop)
    }

    pub(crate) fn sync_all(&self) -> Result<()> {
        fs::syncfs(File::open(self.state_folder()).at(&self.path)?).at(&self.path)
    }
}

impl Folder<'_> {
    /// For a folder that is on another mount. The copy is made under the one name that never
    /// counts as a change, so a killed command leaves nothing that could land.
    fn copy_in(&self, staged: &Path, name: &Name) -> std::io::Result<()> {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock();
        let _ = fs::unlinkat(&self.fd, STATE_FOLDER, AtFlags::empty());
        if let Ok(target) = staged.read_link() {
            fs::symlinkat(target, &self.fd, STATE_FOLDER)?;
        } else {
            let mut source = File::open(staged)?;
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let mode = fs::Mode::from_raw_mode(fs::fstat(&source)?.st_mode);
            let mut copy = File::from(fs::openat(&self.fd, STATE_FOLDER, flags, mode)?);
            std::io::copy(&mut source, &mut copy)?;
            copy.sync_all()?;
        }
        fs::renameat(&self.fd, STATE_FOLDER, &self.fd, name.as_bytes())?;
        std::fs::remove_file(staged)
    }
}

pub(crate) fn folders_above<'a>(paths: impl Iterator<Item = &'a RepoPath>) -> BTreeSet<RepoPath> {
    paths.flat_map(RepoPath::parents).collect()
}
