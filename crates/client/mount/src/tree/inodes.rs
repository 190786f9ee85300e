//! The files and folders that the kernel knows by number.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use fuser::INodeNo;
use rustix::fs::FileType;
use rustix::io::Errno;
use trunkline_model::FileEntry;

use super::beneath::UpperStamp;

/// Where an inode's data is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Backing {
    BaseFile(FileEntry),
    BaseFolder,
    /// An upper folder also shows the base's folder of the same path.
    Upper(FileType),
}

/// A folder's names, each with its `readdir` offset, in the order of those.
pub(crate) type FolderListing = Arc<[(u64, OsString)]>;

pub(crate) struct Inode {
    pub backing: Backing,
    /// Its folder and its name there. Several for hard links, and none once it has been removed.
    pub links: Vec<(INodeNo, OsString)>,
    /// Whether this file of the base has a stub in the upper layer.
    pub has_stub: bool,
    /// Whether a program has made a file in the place of this file of the base, from beneath the mount.
    pub is_overwritten: bool,
    /// The times of a file of the base.
    pub time: SystemTime,
    /// Keeps a removed file usable for the programs that have it open.
    pub orphan: Option<Arc<File>>,
    /// Kept from the first page of a `readdir` to the last.
    pub listing: Option<FolderListing>,
    /// Of a folder: how many reads of its files have missed the node cache.
    pub miss_count: u32,
    /// Of a file of the base: how much has been read.
    pub read_bytes: u64,
    /// Whether the kernel may hold pages of this file, because it has read or written some.
    pub has_pages: bool,
    /// Of an inode of the upper layer, once the mount has looked at it.
    pub stamp: Option<UpperStamp>,
    children: HashMap<OsString, INodeNo>,
    /// How many references the kernel holds.
    lookups: u64,
    /// The upper layer's own number for a file with several links.
    shared_as: Option<u64>,
}

pub(crate) struct Inodes {
    table: HashMap<INodeNo, Inode>,
    by_upper_number: HashMap<u64, INodeNo>,
    /// Numbers are never used twice, so a stale request cannot reach another file.
    last: u64,
}

impl Inodes {
    pub fn new() -> Self {
        let mut inodes = Inodes { table: HashMap::new(), by_upper_number: HashMap::new(), last: 0 };
        let root = inodes.add(Backing::Upper(FileType::Directory), SystemTime::UNIX_EPOCH);
        assert_eq!(root, INodeNo::ROOT, "the kernel expects the root to have the first number");
        inodes.count_lookup(root);
        inodes
    }

    pub fn get(&self, number: INodeNo) -> Result<&Inode, Errno> {
        self.table.get(&number).ok_or(Errno::STALE)
    }

    pub fn get_mut(&mut self, number: INodeNo) -> Result<&mut Inode, Errno> {
        self.table.get_mut(&number).ok_or(Errno::STALE)
    }

    pub fn child(&self, folder: INodeNo, name: &OsStr) -> Option<INodeNo> {
        self.table.get(&folder)?.children.get(name).copied()
    }

    /// The inodes in a folder that the kernel knows.
    pub fn children(&self, folder: INodeNo) -> impl Iterator<Item = &Inode> {
        let numbers = self.table.get(&folder).into_iter().flat_map(|it| it.children.values());
        numbers.filter_map(|number| self.table.get(number))
    }

    /// The names in a folder that the kernel knows.
    pub fn child_names(&self, folder: INodeNo) -> Vec<OsString> {
        self.table.get(&folder).into_iter().flat_map(|it| it.children.keys().cloned()).collect()
    }

    /// The inode at a path, if the kernel knows it.
    pub fn at(&self, path: &Path) -> Option<INodeNo> {
        path.iter().try_fold(INodeNo::ROOT, |folder, name| self.child(folder, name))
    }

    /// Fails if the inode has been removed from the tree.
    pub fn path(&self, mut number: INodeNo) -> Result<PathBuf, Errno> {
        let mut names = Vec::new();
        while number != INodeNo::ROOT {
            let (folder, name) = self.get(number)?.links.first().ok_or(Errno::NOENT)?;
            names.push(name);
            number = *folder;
        }
        Ok(names.into_iter().rev().collect())
    }

    /// The files that a program may have written to through a memory map.
    pub fn files_with_pages(&self) -> Vec<PathBuf> {
        let files = self.table.iter().filter(|(_, inode)| inode.has_pages);
        files.filter_map(|(number, _)| self.path(*number).ok()).collect()
    }

    pub fn add(&mut self, backing: Backing, time: SystemTime) -> INodeNo {
        self.last += 1;
        let inode = Inode {
            backing,
            links: Vec::new(),
            has_stub: false,
            is_overwritten: false,
            time,
            orphan: None,
            listing: None,
            miss_count: 0,
            read_bytes: 0,
            has_pages: false,
            stamp: None,
            children: HashMap::new(),
            lookups: 0,
            shared_as: None,
        };
        self.table.insert(INodeNo(self.last), inode);
        INodeNo(self.last)
    }

    /// The inode of a file with several links, if the kernel knows it by another name already.
    pub fn sharing(&self, upper_number: u64) -> Option<INodeNo> {
        self.by_upper_number.get(&upper_number).copied()
    }

    pub fn share(&mut self, number: INodeNo, upper_number: u64) {
        if let Ok(inode) = self.get_mut(number) {
            inode.shared_as = Some(upper_number);
            self.by_upper_number.insert(upper_number, number);
        }
    }

    pub fn unshare(&mut self, number: INodeNo) {
        if let Some(shared) = self.table.get_mut(&number).and_then(|inode| inode.shared_as.take()) {
            self.by_upper_number.remove(&shared);
        }
    }

    pub fn link(&mut self, number: INodeNo, folder: INodeNo, name: &OsStr) -> Result<(), Errno> {
        assert_ne!(number, INodeNo::ROOT, "the root has no name");
        self.get_mut(folder)?.children.insert(name.to_owned(), number);
        self.get_mut(number)?.links.push((folder, name.to_owned()));
        Ok(())
    }

    pub fn unlink(&mut self, folder: INodeNo, name: &OsStr) -> Option<INodeNo> {
        let number = self.table.get_mut(&folder)?.children.remove(name)?;
        let inode = self.table.get_mut(&number)?;
        inode.links.retain(|link| (link.0, &*link.1) != (folder, name));
        if inode.links.is_empty() && inode.backing != Backing::Upper(FileType::RegularFile) {
            // Only a regular file is kept open, so the upper layer may reuse this inode's number.
            self.unshare(number);
        }
        Some(number)
    }

    pub fn count_lookup(&mut self, number: INodeNo) {
        self.table.entry(number).and_modify(|inode| inode.lookups += 1);
    }

    /// Takes back references of the kernel. An inode without references or children is dropped, and
    /// then perhaps the folders above it.
    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        self.table.entry(number).and_modify(|it| it.lookups = it.lookups.saturating_sub(lookups));
        let mut candidates = vec![number];
        while let Some(number) = candidates.pop() {
            let is_unused = |inode: &Inode| inode.lookups == 0 && inode.children.is_empty();
            if number == INodeNo::ROOT || !self.table.get(&number).is_some_and(is_unused) {
                continue;
            }
            self.unshare(number);
            let inode = self.table.remove(&number).expect("it has just been looked at");
            for (folder, name) in inode.links {
                self.table.get_mut(&folder).map(|folder| folder.children.remove(&name));
                candidates.push(folder);
            }
        }
    }
}
