//! The files and folders that the kernel knows by number.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use fuser::INodeNo;
use rustix::fs::FileType;
use rustix::io::Errno;
use trunkline_model::FileEntry;

use super::numbers::{Numbers, Place};
use super::times::Times;
use crate::upper::UpperLayer;

/// Where an inode's data is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Backing {
    BaseFile(FileEntry),
    BaseFolder,
    /// An upper folder also shows the base's folder of the same path.
    Upper(FileType),
}

impl Backing {
    pub fn base_file(self) -> Option<FileEntry> {
        match self {
            Backing::BaseFile(file) => Some(file),
            _ => None,
        }
    }
}

/// A folder's names, each with its `readdir` offset, in the order of those.
pub(crate) type FolderListing = Arc<[(u64, OsString)]>;

pub(crate) struct Inode {
    pub backing: Backing,
    /// Its folder and its name there. Several for hard links, and none once it has been removed.
    pub links: Vec<(INodeNo, OsString)>,
    /// Whether this file of the base has a stub in the upper layer.
    pub has_stub: bool,
    /// The path that a move of the base has taken away from this file.
    pub superseded_at: Option<PathBuf>,
    /// The times of a file or folder of the base.
    pub times: Times,
    /// Keeps a removed file usable for the programs that have it open.
    pub orphan: Option<Arc<File>>,
    /// Kept from the first page of a `readdir` to the last.
    pub listing: Option<FolderListing>,
    /// Of a folder: how many reads of its files have missed the node cache.
    pub miss_count: u32,
    /// Of a file of the base: how much has been read.
    pub read_bytes: u64,
    children: HashMap<OsString, INodeNo>,
    /// How many references the kernel holds.
    pub lookups: u64,
    /// The upper layer's own number for a file with several links.
    shared_as: Option<u64>,
}

pub(crate) struct Inodes {
    table: HashMap<INodeNo, Inode>,
    by_upper_number: HashMap<u64, INodeNo>,
    pub(super) numbers: Numbers,
}

impl Inode {
    fn new(backing: Backing, times: Times) -> Self {
        Inode {
            backing,
            links: Vec::new(),
            has_stub: false,
            superseded_at: None,
            times,
            orphan: None,
            listing: None,
            miss_count: 0,
            read_bytes: 0,
            children: HashMap::new(),
            lookups: 0,
            shared_as: None,
        }
    }
}

impl Inodes {
    pub fn open(upper: &UpperLayer) -> io::Result<Self> {
        let times = Times::both(SystemTime::UNIX_EPOCH);
        let root = Inode::new(Backing::Upper(FileType::Directory), times);
        let table = HashMap::from([(INodeNo::ROOT, root)]);
        Ok(Inodes { table, by_upper_number: HashMap::new(), numbers: Numbers::open(upper)? })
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

    /// The files of the base that the kernel knows.
    pub fn base_files(&self) -> impl Iterator<Item = (INodeNo, FileEntry)> {
        self.table.iter().filter_map(|(number, inode)| Some((*number, inode.backing.base_file()?)))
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

    /// Whether a program may ever have seen what is at this path.
    pub fn has_shown(&self, path: &Path) -> bool {
        path.iter()
            .try_fold(INodeNo::ROOT, |folder, name| self.numbers.at((folder, name)))
            .is_some()
    }

    /// The number of what is at `path`, whether or not the kernel knows it.
    pub fn number_at(&mut self, path: &Path) -> INodeNo {
        path.iter().fold(INodeNo::ROOT, |folder, name| {
            let number =
                self.child(folder, name).unwrap_or_else(|| self.number_for((folder, name)));
            self.numbers.assign((folder, name), number);
            number
        })
    }

    /// The number for a place that has no inode. A file that has lost its name may still be open, and
    /// keeps its number meanwhile.
    fn number_for(&self, place: Place<'_>) -> INodeNo {
        let mut numbers = self.numbers.at(place).into_iter().chain(self.numbers.free(place));
        numbers.find(|number| !self.table.contains_key(number)).expect("they never end")
    }

    /// Makes the inode that is about to be linked at this place.
    pub fn add(&mut self, place: Place<'_>, backing: Backing, times: Times) -> INodeNo {
        let number = self.number_for(place);
        self.table.insert(number, Inode::new(backing, times));
        number
    }

    /// Like [`Self::add`], for an inode of the upper layer, which has its times there.
    pub fn add_upper(&mut self, place: Place<'_>, kind: FileType) -> INodeNo {
        self.add(place, Backing::Upper(kind), Times::both(SystemTime::UNIX_EPOCH))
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
        self.numbers.assign((folder, name), number);
        Ok(())
    }

    /// Takes a name away. A folder loses the names of all that is beneath it too.
    pub fn unlink(&mut self, folder: INodeNo, name: &OsStr) -> Option<INodeNo> {
        let top = self.child(folder, name)?;
        let (mut names, mut nameless) = (vec![(folder, name.to_owned())], Vec::new());
        while let Some(link) = names.pop() {
            let number = self.table.get_mut(&link.0)?.children.remove(&link.1)?;
            self.numbers.release((link.0, &link.1));
            let inode = self.table.get_mut(&number)?;
            inode.links.retain(|other| *other != link);
            if inode.links.is_empty() && inode.orphan.is_none() {
                names.extend(inode.children.keys().map(|name| (number, name.clone())));
                // Nothing keeps the inode open, so the upper layer may reuse its number.
                self.unshare(number);
                nameless.push(number);
            }
        }
        // The kernel sends no `forget` for an inode that it has never looked up.
        nameless.into_iter().for_each(|number| self.forget(number, 0));
        Some(top)
    }

    pub fn count_lookup(&mut self, number: INodeNo) {
        self.table.entry(number).and_modify(|inode| inode.lookups += 1);
    }

    /// Takes back references of the kernel. An inode that is no longer needed is dropped, and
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
