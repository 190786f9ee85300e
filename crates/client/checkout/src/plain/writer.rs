//! Makes files and the folders above them.
//!
//! Each element of a path is opened beneath its parent with `O_NOFOLLOW`, and each file is created
//! with `O_EXCL`, so no listing, however crafted, can make it write outside the folder.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::{self, AtFlags, OFlags, RenameFlags};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, RepoPath};

use crate::sweep::PARTIAL_PREFIX;

/// A kill never cuts a write of this size short.
const PAGE_BYTES: u64 = 4096;
/// Several writers must stay well within the usual limit of 1,024 open files.
const OPEN_FOLDERS_MAX: usize = 16;

pub(super) struct Writer<'a> {
    root: OwnedFd,
    /// The folders down to the last file, which the next one mostly shares. Only the deepest are open.
    folders: Vec<(&'a [u8], Option<OwnedFd>)>,
    /// The name of a file until it is whole. Under its own name, undoing a killed checkout could
    /// not tell a part of it from a file of the user's.
    partial_name: String,
}

impl<'a> Writer<'a> {
    pub fn new(root: &Path) -> io::Result<Self> {
        let partial_name = format!("{PARTIAL_PREFIX}{:016x}", rand::random::<u64>());
        Ok(Writer { root: File::open(root)?.into(), folders: Vec::new(), partial_name })
    }

    /// Makes a file with the bytes that `fill` writes. It calls `fill` for every mode, because
    /// `fill` may take the bytes from a stream in which the next file follows.
    pub fn write(
        &mut self,
        path: &'a RepoPath,
        &FileEntry { mode, size, .. }: &FileEntry,
        fill: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut elements = path.elements();
        let name = elements.next_back().ok_or(Errno::ISDIR)?;
        self.enter(&Vec::from_iter(elements))?;
        let folder = self.deepest();
        match mode {
            Mode::File | Mode::Exec => {
                let permissions = if mode == Mode::Exec { 0o777 } else { 0o666 };
                let is_small = size <= PAGE_BYTES;
                let first_name = if is_small { name } else { self.partial_name.as_bytes() };
                let mut file = create(folder, first_name, permissions)?;
                let remove = |_: &io::Error| {
                    let _ = fs::unlinkat(folder, first_name, AtFlags::empty());
                };
                fill(&mut file).inspect_err(remove)?;
                if is_small {
                    Ok(())
                } else {
                    rename_new(folder, first_name, name).inspect_err(remove)
                }
            }
            Mode::Symlink => {
                let mut link = Vec::new();
                fill(&mut link)?;
                Ok(fs::symlinkat(link, folder, name)?)
            }
            Mode::Gitlink => {
                fill(&mut io::sink())?;
                Ok(fs::mkdirat(folder, name, 0o777.into())?)
            }
        }
    }

    fn deepest(&self) -> &OwnedFd {
        let Some((_, folder)) = self.folders.last() else { return &self.root };
        folder.as_ref().expect("the deepest folder is open")
    }

    fn enter(&mut self, names: &[&'a [u8]]) -> io::Result<()> {
        let shared = self.folders.iter().zip(names).take_while(|((old, _), new)| old == *new);
        self.folders.truncate(shared.count());
        if self.folders.last().is_some_and(|(_, folder)| folder.is_none()) {
            self.folders.clear();
        }
        for &name in &names[self.folders.len()..] {
            match fs::mkdirat(self.deepest(), name, 0o777.into()) {
                Ok(()) | Err(Errno::EXIST) => {}
                Err(error) => return Err(error.into()),
            }
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let folder = fs::openat(self.deepest(), name, flags, fs::Mode::empty())?;
            if let Some(depth) = self.folders.len().checked_sub(OPEN_FOLDERS_MAX) {
                self.folders[depth].1 = None;
            }
            self.folders.push((name, Some(folder)));
        }
        Ok(())
    }
}

fn create(folder: &OwnedFd, name: &[u8], permissions: u32) -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(fs::openat(folder, name, flags, permissions.into())?.into())
}

/// Fails if the name `to` is taken.
fn rename_new(folder: &OwnedFd, from: &[u8], to: &[u8]) -> io::Result<()> {
    match fs::renameat_with(folder, from, folder, to, RenameFlags::NOREPLACE) {
        // NFS and some other file systems lack the flag, so an empty file claims the name first.
        Err(Errno::INVAL | Errno::NOSYS) => {
            create(folder, to, 0o600)?;
            Ok(fs::renameat(folder, from, folder, to)?)
        }
        other => Ok(other?),
    }
}
