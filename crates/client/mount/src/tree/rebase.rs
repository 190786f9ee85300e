//! Where the mount differs from its base, and moving it to another.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::INodeNo;
use rustix::fs::{self, AtFlags, FileType};
use rustix::process::{getegid, geteuid};
use trunkline_model::{
    FileChange, FileEntry, Mode, Name, PathEntry, RepoPath, Selection, TreeId, View,
    identify_content,
};

use super::attributes::{permissions, system_time};
use super::inodes::Backing;
use super::restamp::Restamped;
use super::times::BaseTimes;
use super::{Fetched, MergedTree, backing_of, disk_path, repo_path};
use crate::error::Attempt;
use crate::upper::kind_of;

/// What is left to do after a move of the base.
#[derive(Default)]
pub(crate) struct BaseMove {
    /// The names, each in a folder, for which the kernel may have cached a wrong answer.
    pub stale_names: HashMap<(INodeNo, OsString), StaleName>,
    /// Folders whose entries or times may differ.
    pub stale_folders: HashSet<INodeNo>,
    /// Upper files that equalled the new base, and are now read from the base.
    pub dropped_copies: Vec<FileEntry>,
    restamped: Restamped,
}

impl BaseMove {
    /// The inodes of which the kernel must be told.
    fn inodes(&self) -> impl Iterator<Item = INodeNo> {
        let replaced = self.stale_names.values().filter_map(|stale| stale.old_inode);
        replaced.chain(self.stale_folders.iter().copied())
    }
}

pub(crate) struct StaleName {
    pub path: RepoPath,
    /// The inode that had the name, if the kernel knew one.
    pub old_inode: Option<INodeNo>,
    /// Whether that inode is a folder. Without an inode, whether a changed file lies beneath the name.
    pub is_folder: bool,
}

impl StaleName {
    /// The inode of the folder that has lost this name, if the kernel knew one.
    pub fn deleted_folder(&self) -> Option<INodeNo> {
        self.old_inode.filter(|_| self.is_folder)
    }
}

impl MergedTree {
    /// The paths outside of which the mount equals its base. A folder that only the upper layer
    /// has counts as one path, however many files a build has put in it.
    pub fn touched(&self, fetched: &Fetched) -> Attempt<Selection> {
        let mut touched: Vec<_> = self.whiteouts.paths().cloned().collect();
        let mut shared_folders = vec![PathBuf::new()];
        while let Some(folder) = shared_folders.pop() {
            for (name, is_folder) in self.upper.list(&folder)? {
                let path = folder.join(&name);
                if is_folder && self.in_base(fetched, &path)? == Some(PathEntry::Folder) {
                    shared_folders.push(path);
                } else if let Ok(name) = Name::of_touched(name.as_bytes()) {
                    touched.extend(repo_path(&folder).and_then(|it| it.join(&name).ok()));
                }
            }
        }
        Ok(touched.into())
    }

    /// Makes `path` count as touched without a visible change, so that a move of the base leaves the
    /// path alone. A file of the base gets a stub, and so does each file in a folder.
    ///
    /// If the base has nothing there, the path gets a
    /// whiteout. Its missing folders get none, since the next base may have many other files in them.
    pub fn pin(&mut self, fetched: &Fetched, path: &RepoPath) -> Attempt<()> {
        let (mut reached, mut end) = (INodeNo::ROOT, PathBuf::new());
        for name in path.elements().map(OsStr::from_bytes) {
            end.push(name);
            let Some(child) = self.child(fetched, reached, name)? else {
                end = upper_path(path.as_bytes()).to_owned();
                break;
            };
            reached = child;
            if !self.is_folder(child)? {
                break;
            }
        }
        match (self.in_base(fetched, &end)?, repo_path(&end)) {
            (Some(_), _) => self.copy_up_as_stubs(fetched, reached)?,
            (None, Some(end)) => self.whiteouts.hide(end)?,
            _ => {}
        }
        // The kernel has not looked up the inodes that were made on the way, so they can go.
        self.inodes.forget(reached, 0);
        Ok(())
    }

    /// Shows the base `new`. `changes` holds every file that differs between the old base and `new`.
    ///
    /// A file that changed gets a new inode, so a program that has it open goes on reading the old
    /// bytes, as it would if the file had been replaced by a rename.
    ///
    /// The caller must invalidate the kernel's cache, and then call [`Self::finish_move`].
    pub fn move_base(
        &mut self,
        fetched: &Fetched,
        new: &Arc<View>,
        changes: &[FileChange],
    ) -> Attempt<BaseMove> {
        // All missing tree nodes are collected, so that one round trip fetches a whole level.
        let mut missing = Vec::new();
        let old = self.base.clone();
        // Lands may have changed a file and changed it back.
        let differs = |it: &&FileChange| self.known_file(fetched, &old, &it.path) != Some(it.file);
        let differing = Vec::from_iter(changes.iter().filter(differs));
        let mut moved = self.find_stale_names(fetched, new, &differing, &mut missing)?;
        // A whiteout of a path that the new base lacks would hide a later land's file there.
        let bypassed = self.hide_bypassed()?;
        let mut revealed = BTreeSet::new();
        for path in self.whiteouts.paths().filter(|it| !bypassed.iter().any(|to| it.covers(to))) {
            if new.find(fetched, path).map_err(|lack| missing.extend(lack.0)) == Ok(None) {
                revealed.insert(path.clone());
            }
        }
        if !missing.is_empty() {
            missing.sort_unstable();
            missing.dedup();
            return Err(trunkline_model::MissingNodes(missing).into());
        }

        let redundant: Vec<_> =
            changes.iter().filter(|it| self.is_redundant(it).unwrap_or(false)).collect();
        revealed
            .extend(redundant.iter().filter_map(|it| self.whiteouts.covering(&it.path)).cloned());
        // The times come first, because they depend on what the whiteouts have hidden so far.
        moved.restamped = self.restamp(fetched, [&old, new], differing);
        moved.stale_folders.extend(&moved.restamped.folders);
        self.whiteouts.reveal(&self.upper, &revealed)?;
        self.base = new.clone();
        // No other inode may get one of these numbers before the kernel has been told of it.
        moved.inodes().for_each(|number| self.inodes.count_lookup(number));
        for ((folder, name), stale) in &moved.stale_names {
            self.inodes.unlink(*folder, name);
            if let Some(number) = stale.old_inode.filter(|_| !stale.is_folder) {
                self.inodes.get_mut(number)?.superseded_at =
                    Some(disk_path(&stale.path).to_owned());
            }
        }
        for folder in &moved.stale_folders {
            self.inodes.get_mut(*folder)?.listing = None;
        }
        // Dropping copies only keeps `status` quick, so a copy that cannot be dropped stays.
        moved.dropped_copies = redundant
            .into_iter()
            .filter_map(|change| self.drop_upper_copy(change).ok().flatten())
            .collect();
        Ok(moved)
    }

    /// Gives the inodes whose times the kernel must forget once more.
    pub fn finish_move(&mut self, moved: &BaseMove) -> Vec<INodeNo> {
        let changed = self.restamp_again(&moved.restamped);
        moved.inodes().for_each(|number| self.forget(number, 1));
        changed
    }

    /// Follows each changed path down through the folders that the kernel knows.
    fn find_stale_names(
        &self,
        fetched: &Fetched,
        new: &View,
        changes: &[&FileChange],
        missing: &mut Vec<TreeId>,
    ) -> Attempt<BaseMove> {
        let (mut moved, mut checked_folders) = (BaseMove::default(), HashSet::new());
        for change in changes {
            let mut folder = INodeNo::ROOT;
            let prefixes = change.path.folders_above().chain([change.path.as_bytes()]);
            for (name, prefix) in change.path.elements().map(OsStr::from_bytes).zip(prefixes) {
                let path = || RepoPath::new(prefix).expect("it is the start of a valid path");
                let child = self.inodes.child(folder, name);
                let inode = child.map(|child| self.inodes.get(child)).transpose()?;
                let holds_changed_file = change.file.is_some() && prefix != change.path.as_bytes();
                let is_stale = match inode.map(|inode| (inode.backing, inode.has_stub)) {
                    // The upper layer covers whatever the base has there.
                    Some((Backing::Upper(_), _) | (_, true)) => false,
                    // Without an inode, the kernel may have cached that the name does not exist.
                    None | Some((Backing::BaseFile(_), _)) => true,
                    // A folder that stays keeps its inode, since a shell may be in it.
                    Some((Backing::BaseFolder, _)) => {
                        !holds_changed_file && checked_folders.insert(child) && {
                            let found =
                                new.find(fetched, &path()).map_err(|lack| missing.extend(lack.0));
                            found.is_ok_and(|found| {
                                found.map(backing_of) != Some(Backing::BaseFolder)
                            })
                        }
                    }
                };
                if is_stale {
                    let is_folder = inode.map_or(prefix != change.path.as_bytes(), |inode| {
                        inode.backing == Backing::BaseFolder
                    });
                    let stale = || StaleName { path: path(), old_inode: child, is_folder };
                    moved.stale_names.entry((folder, name.to_owned())).or_insert_with(stale);
                    moved.stale_folders.insert(folder);
                }
                let Some(child) = child else { break };
                folder = child;
            }
        }
        Ok(moved)
    }

    /// Whether the upper layer has the very file that the new base has, as it does after a land.
    fn is_redundant(&self, FileChange { path, file }: &FileChange) -> io::Result<bool> {
        let Some(file) = *file else { return Ok(false) };
        if self.whiteouts.covering(path).is_some_and(|whiteouts| whiteouts != path) {
            return Ok(false);
        }
        for folder in path.folders_above() {
            if self
                .upper
                .stat(upper_path(folder))?
                .is_none_or(|it| kind_of(&it) != FileType::Directory)
            {
                return Ok(false);
            }
        }
        let path = upper_path(path.as_bytes());
        let Some(stat) = self.upper.stat(path)? else { return Ok(false) };
        let has_held_pages = self.inodes.at(path).is_some_and(|it| self.held.contains_key(&it));
        if has_held_pages || !BaseTimes::can_hold(system_time(stat.st_mtime, stat.st_mtime_nsec)) {
            return Ok(false);
        }
        if let Some(moved) = self.upper.stub(path, &stat)? {
            return Ok(moved == file);
        }
        let expected =
            (FileType::RegularFile.as_raw_mode() | permissions(file.mode), 1, file.size as i64);
        Ok(!file.is_chunked()
            && matches!(file.mode, Mode::File | Mode::Exec)
            && (stat.st_mode, stat.st_nlink, stat.st_size) == expected
            && (stat.st_uid, stat.st_gid) == (geteuid().as_raw(), getegid().as_raw())
            && identify_content(self.upper.open_file(path)?, file.mode)? == file)
    }

    /// Makes a file be read from the base again. Its inode keeps its number and its times, so no program
    /// sees a change. Gives the file if its content was on this machine.
    fn drop_upper_copy(&mut self, change: &FileChange) -> io::Result<Option<FileEntry>> {
        let path = upper_path(change.path.as_bytes());
        let Some((file, stat)) = change.file.zip(self.upper.stat(path)?) else { return Ok(None) };
        let number = self.inodes.number_at(path);
        let times = self.upper_times(number, &stat);
        self.change_layer(path, |upper| Ok(fs::unlinkat(upper, path, AtFlags::empty())?))?;
        self.note_change(number);
        self.times.set(path, times);
        if let Some(number) = self.inodes.at(path) {
            self.open_files.remove(&number);
            self.inodes.unshare(number);
            let inode = self.inodes.get_mut(number)?;
            (inode.backing, inode.orphan, inode.has_stub) = (Backing::BaseFile(file), None, false);
            inode.times = times;
        }
        Ok((kind_of(&stat) == FileType::RegularFile).then_some(file))
    }
}

fn upper_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}
