//! Giving new times to exactly the files and folders in which a move of the base shows.
//!
//! A folder changes if one of its own entries comes, goes or is replaced. A change that local work
//! covers does not show, as when the base takes over what the user has just landed.
//!
//! Nothing is fetched here. Where a tree node is missing, a folder counts as changed.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use fuser::INodeNo;
use rustix::fs::FileType;
use trunkline_model::{FileChange, FileEntry, MissingNodes, Mode, PathEntry, RepoPath, View};
use trunkline_working_copy::STATE_FOLDER;

use super::inodes::Backing;
use super::times::Times;
use super::{Fetched, MergedTree, disk_path};
use crate::error::Attempt;
use crate::upper::kind_of;

/// Which layer decides what a path shows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cover {
    Base,
    /// The base shows through, beneath the path.
    UpperFolder,
    /// A whiteout or an upper file hides the base, also beneath the path.
    Hidden,
}

/// What [`MergedTree::restamp`] has given a new mtime.
#[derive(Default)]
pub(crate) struct Restamped {
    pub files: Vec<RepoPath>,
    /// Only those that the kernel knows.
    pub folders: Vec<INodeNo>,
}

/// The folders above a path, from the top.
fn folders_above(path: &RepoPath) -> impl Iterator<Item = RepoPath> {
    path.folders_above().map(|it| RepoPath::new(it).expect("it is the start of a valid path"))
}

fn parent(path: &RepoPath) -> PathBuf {
    disk_path(path).parent().expect("the root is no file").to_owned()
}

impl MergedTree {
    /// Asks for the tree nodes that make [`Self::restamp`] exact for all that the mount has ever shown.
    /// No program knows the times of anything else.
    pub fn require_shown_nodes(
        &self,
        fetched: &Fetched,
        new: &View,
        changes: &[FileChange],
    ) -> Attempt<()> {
        let (mut missing, mut seen) = (Vec::new(), HashSet::new());
        let mut find = |view: &View, path: &RepoPath| {
            missing.extend(view.find(fetched, path).err().into_iter().flat_map(|lack| lack.0));
        };
        for FileChange { path, file } in changes {
            for folder in folders_above(path).filter(|it| seen.insert(it.clone())) {
                if self.inodes.has_shown(&parent(&folder)) {
                    find(&self.base, &folder);
                    file.is_none().then(|| find(new, &folder));
                }
            }
            if self.inodes.has_shown(disk_path(path)) {
                find(&self.base, path);
            }
        }
        missing.sort_unstable();
        missing.dedup();
        if missing.is_empty() { Ok(()) } else { Err(MissingNodes(missing).into()) }
    }

    /// What the base `old` has at `path`, or `None` if that cannot be told without a fetch.
    pub(super) fn known_file(
        &self,
        fetched: &Fetched,
        old: &View,
        path: &RepoPath,
    ) -> Option<Option<FileEntry>> {
        let known = self.inodes.at(disk_path(path)).and_then(|number| self.inodes.get(number).ok());
        match known.map(|inode| (inode.backing, inode.has_stub)) {
            Some((Backing::BaseFile(file), false)) => Some(Some(file)),
            _ => Some(old.find(fetched, path).ok()?.and_then(PathEntry::file)),
        }
    }

    /// Sets the times for a move between two bases.
    pub fn restamp<'a>(
        &mut self,
        fetched: &Fetched,
        [old, new]: [&View; 2],
        changes: impl IntoIterator<Item = &'a FileChange>,
    ) -> Restamped {
        let (now, mut restamped) = (SystemTime::now(), Restamped::default());
        let (mut covers, mut changed_folders) = (HashMap::new(), HashMap::new());
        for FileChange { path, file } in changes {
            let mut above = Cover::UpperFolder;
            for folder in folders_above(path) {
                above = *covers.entry(folder).or_insert_with_key(|folder| {
                    let cover = self.cover(above, folder);
                    let has =
                        |view: &View| view.find(fetched, folder) == Ok(Some(PathEntry::Folder));
                    if cover == Cover::Base && !(has(old) && (file.is_some() || has(new))) {
                        changed_folders.insert(parent(folder), above);
                    }
                    cover
                });
            }
            if self.cover(above, path) != Cover::Base {
                continue;
            }
            changed_folders.insert(parent(path), above);
            let data = |file: FileEntry| (file.content, file.mode == Mode::Symlink);
            let before = self.known_file(fetched, old, path).flatten().map(data);
            let has_same_data = before.is_some() && before == file.map(data);
            let mtime = if has_same_data { self.times.of(disk_path(path)).mtime } else { now };
            self.times.set(disk_path(path), Times { mtime, ctime: now });
            if !has_same_data && file.is_some() {
                restamped.files.push(path.clone());
            }
        }
        for (folder, cover) in changed_folders {
            restamped.folders.extend(self.restamp_folder(&folder, cover != Cover::Base, now));
        }
        restamped
    }

    /// The kernel serves old files and listings until it has been told of a move, so a build may have read
    /// them after [`Self::restamp`]. This makes them newer than that. Gives the inodes whose times changed.
    pub(super) fn restamp_again(&mut self, restamped: &Restamped) -> Vec<INodeNo> {
        let (now, mut changed) = (SystemTime::now(), Vec::new());
        for path in restamped.files.iter().map(disk_path) {
            self.times.set(path, Times::both(now));
            if let Some(number) = self.inodes.at(path)
                && let Ok(inode) = self.inodes.get_mut(number)
                && matches!((inode.backing, inode.has_stub), (Backing::BaseFile(_), false))
            {
                inode.times = Times::both(now);
                changed.push(number);
            }
        }
        for &number in &restamped.folders {
            if let (Ok(path), Ok(inode)) = (self.inodes.path(number), self.inodes.get(number)) {
                let is_upper = inode.backing != Backing::BaseFolder;
                changed.extend(self.restamp_folder(&path, is_upper, now));
            }
        }
        changed
    }

    /// Gives the folder's inode, if the kernel knows it.
    fn restamp_folder(&mut self, path: &Path, is_upper: bool, now: SystemTime) -> Option<INodeNo> {
        if !is_upper {
            self.times.set(path, Times::both(now));
        } else if let Err(cause) = self.touch_folder(path) {
            tracing::warn!(%cause, "cannot set the time of a folder that a pull has changed");
        }
        let number = self.inodes.at(path)?;
        let inode = self.inodes.get_mut(number).ok()?;
        matches!(inode.backing, Backing::BaseFolder | Backing::Upper(_)).then(|| {
            inode.times = Times::both(now);
            number
        })
    }

    /// Gives every upper folder a new time, after a move in which anything may have changed.
    pub fn restamp_upper_folders(&mut self) -> io::Result<()> {
        let mut folders = vec![PathBuf::new()];
        while let Some(folder) = folders.pop() {
            self.touch_folder(&folder)?;
            // A folder that its owner has closed must not keep the mount from starting.
            let entries = self.upper.list(&folder).unwrap_or_default();
            let inner = entries.into_iter().filter(|it| it.1).map(|(name, _)| folder.join(name));
            folders.extend(inner.filter(|it| it != Path::new(STATE_FOLDER)));
        }
        Ok(())
    }

    /// The cover of `path`, whose folder has the cover `above`.
    fn cover(&self, above: Cover, path: &RepoPath) -> Cover {
        if above == Cover::Hidden || self.whiteouts.covering(path).is_some() {
            return Cover::Hidden;
        }
        let stat = (above == Cover::UpperFolder).then(|| self.upper.stat(disk_path(path)).ok()?);
        match stat.flatten().as_ref().map(kind_of) {
            None => Cover::Base,
            Some(FileType::Directory) => Cover::UpperFolder,
            Some(_) => Cover::Hidden,
        }
    }
}
