//! Writes every file into the folder. This needs no privileges and works on any file system.
//!
//! Each element of a path is opened beneath its parent with `O_NOFOLLOW`, and each file is created
//! with `O_EXCL`, so no listing, however crafted, can make it write outside the folder.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use rustix::fs::{self, OFlags};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, RepoPath};
use trunkline_nodecache::{Contents, Copier, Held};

use crate::chores::blocking;
use crate::error::At;
use crate::{Error, Listing, Result, Target};

/// How much is held in the cache at a time, so that a huge checkout is not on the disk twice.
const BATCH_BYTES: u64 = 1 << 30;
const THREADS_MAX: usize = 8;
const FILES_IN_THREAD_MIN: usize = 128;

pub(crate) async fn write(
    target: &Arc<Target>,
    files: &Listing,
    contents: &Contents,
) -> Result<()> {
    let mut start = 0;
    while start < files.len() {
        let mut bytes = 0;
        let has_room = |(_, file): &&(RepoPath, FileEntry)| {
            bytes = file.size.saturating_add(bytes);
            bytes <= BATCH_BYTES
        };
        let batch = files[start..].iter().take_while(has_room).map(|(_, file)| file);
        let end = start + contents.holdable(batch).max(1);
        write_batch(target, files, start..end, contents).await?;
        start = end;
    }
    Ok(())
}

async fn write_batch(
    target: &Arc<Target>,
    files: &Listing,
    batch: Range<usize>,
    contents: &Contents,
) -> Result<()> {
    let entries: Vec<_> = files[batch.clone()].iter().map(|(_, file)| *file).collect();
    let held = Arc::new(contents.hold(&entries).await?);
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(THREADS_MAX);
    let share = batch.len().div_ceil(threads).max(FILES_IN_THREAD_MIN);
    let writers = (0..batch.len()).step_by(share).map(|first| {
        let (target, files, held, batch) =
            (target.clone(), files.clone(), held.clone(), batch.clone());
        let own = first..(first + share).min(batch.len());
        blocking(move || write_share(&target, &files[batch], own, &held))
    });
    futures::future::join_all(writers).await.into_iter().collect()
}

fn write_share(
    target: &Target,
    files: &[(RepoPath, FileEntry)],
    own: Range<usize>,
    held: &Held,
) -> Result<()> {
    let root = File::open(target.root()).at(target.root())?.into();
    let mut writer = Writer { root, folders: Vec::new(), copier: held.copier() };
    for index in own {
        let (path, file) = &files[index];
        writer.write(path, file.mode, index).map_err(|cause| match cause.kind() {
            io::ErrorKind::InvalidData => {
                trunkline_protocol::Error::unavailable(format!("{cause}; try again")).into()
            }
            _ => Error::Io { path: target.root().join(OsStr::from_bytes(path.as_bytes())), cause },
        })?;
    }
    Ok(())
}

struct Writer<'a> {
    root: OwnedFd,
    /// The folders down to the last file, which the next one mostly shares.
    folders: Vec<(&'a [u8], OwnedFd)>,
    copier: Copier<'a>,
}

impl<'a> Writer<'a> {
    fn write(&mut self, path: &'a RepoPath, mode: Mode, index: usize) -> io::Result<()> {
        let mut elements = path.elements();
        let name = elements.next_back().ok_or(Errno::ISDIR)?;
        self.enter(elements)?;
        let folder = self.folders.last().map_or(&self.root, |(_, folder)| folder);
        match mode {
            Mode::File | Mode::Exec => {
                let permissions = if mode == Mode::Exec { 0o777 } else { 0o666 };
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let file = fs::openat(folder, name, flags, permissions.into())?;
                self.copier.copy(index, &mut File::from(file))
            }
            Mode::Symlink => {
                let mut link = Vec::new();
                self.copier.copy(index, &mut link)?;
                Ok(fs::symlinkat(link, folder, name)?)
            }
            Mode::Gitlink => Ok(fs::mkdirat(folder, name, 0o777.into())?),
        }
    }

    fn enter(&mut self, names: impl Iterator<Item = &'a [u8]>) -> io::Result<()> {
        let mut depth = 0;
        for name in names {
            if self.folders.get(depth).is_none_or(|(open, _)| *open != name) {
                self.folders.truncate(depth);
                let parent = self.folders.last().map_or(&self.root, |(_, folder)| folder);
                match fs::mkdirat(parent, name, 0o777.into()) {
                    Ok(()) | Err(Errno::EXIST) => {}
                    Err(error) => return Err(error.into()),
                }
                let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                self.folders.push((name, fs::openat(parent, name, flags, fs::Mode::empty())?));
            }
            depth += 1;
        }
        self.folders.truncate(depth);
        Ok(())
    }
}
