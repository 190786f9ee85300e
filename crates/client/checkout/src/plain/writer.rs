//! Makes files and the folders above them.
//!
//! Each element of a path is opened beneath its parent with `O_NOFOLLOW`, and each file is created
//! with `O_EXCL`, so no listing, however crafted, can make it write outside the folder.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::{self, OFlags};
use rustix::io::Errno;
use trunkline_model::{Mode, RepoPath};

/// Several writers must stay well within the usual limit of 1,024 open files.
const OPEN_FOLDERS_MAX: usize = 16;

pub(super) struct Writer<'a> {
    root: OwnedFd,
    /// The folders down to the last file, which the next one mostly shares. Only the deepest are open.
    folders: Vec<(&'a [u8], Option<OwnedFd>)>,
}

impl<'a> Writer<'a> {
    pub fn new(root: &Path) -> io::Result<Self> {
        Ok(Writer { root: File::open(root)?.into(), folders: Vec::new() })
    }

    /// Makes a file with the bytes that `fill` writes.
    pub fn write(
        &mut self,
        path: &'a RepoPath,
        mode: Mode,
        fill: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut elements = path.elements();
        let name = elements.next_back().ok_or(Errno::ISDIR)?;
        self.enter(&Vec::from_iter(elements))?;
        let folder = self.deepest();
        match mode {
            Mode::File | Mode::Exec => {
                let permissions = if mode == Mode::Exec { 0o777 } else { 0o666 };
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let file = fs::openat(folder, name, flags, permissions.into())?;
                // Undoing the checkout could not tell a part of the file from the user's own.
                let remove = |_: &io::Error| {
                    let _ = fs::unlinkat(folder, name, fs::AtFlags::empty());
                };
                fill(&mut File::from(file)).inspect_err(remove)
            }
            Mode::Symlink => {
                let mut link = Vec::new();
                fill(&mut link)?;
                Ok(fs::symlinkat(link, folder, name)?)
            }
            Mode::Gitlink => Ok(fs::mkdirat(folder, name, 0o777.into())?),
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
