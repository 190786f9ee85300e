//! Holding the pages of a memory map until the upper layer can take them.
//!
//! The kernel sends such a page only once, and tells hardly any program of a failure. So a page is
//! never refused for want of the cluster or of disk space. It is *held* in a [`PageLog`], and reads show
//! it from there.
//!
//! Every other change to the file, and any rename, saves the held pages first or fails. So they never
//! overwrite a later write, and the path in their log stays true.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use fuser::INodeNo;
use rustix::fs::FileType;
use rustix::io::Errno;
use trunkline_working_copy::STATE_FOLDER;

use super::attributes::FOLDER_PERMISSIONS;
use super::inodes::{Backing, Inode};
use super::times::Times;
use super::{Fetched, MergedTree, NewEntry};
use crate::error::Attempt;
use crate::limits::HELD_MEMORY_BYTES_MAX;
use crate::page_log::{PageLog, PageOwner};
use crate::upper::kind_of;

/// What has become of the pages that the kernel has sent.
#[derive(PartialEq, Eq)]
pub(crate) enum Pages {
    Saved,
    Held,
}

impl MergedTree {
    /// Takes pages of a memory map. It fails only if neither the disk nor the memory has room.
    pub fn write_back(
        &mut self,
        fetched: &mut Fetched,
        number: INodeNo,
        offset: u64,
        pages: &[u8],
    ) -> io::Result<Pages> {
        self.written_back.insert(number);
        if !self.held.contains_key(&number) {
            if self.write(fetched, number, offset, pages).is_ok() {
                return Ok(Pages::Saved);
            }
            self.hold(number, PageLog::new(&self.upper));
        }
        // The next attempt to save the pages tries this again.
        let _ = self.anchor(fetched, number);
        let owner = self.owner(number)?;
        let has_room =
            self.held.values().map(PageLog::memory_bytes).sum::<usize>() < HELD_MEMORY_BYTES_MAX;
        let log = self.held.get_mut(&number).expect("the pages are held");
        log.append(owner, SystemTime::now(), offset, if has_room { pages } else { &[] });
        if !has_room {
            log.note_loss();
            return Err(Errno::NOSPC.into());
        }
        Ok(Pages::Held)
    }

    fn hold(&mut self, number: INodeNo, log: PageLog) {
        // The inode must outlive the kernel's references.
        self.inodes.count_lookup(number);
        self.held.insert(number, log);
    }

    fn owner(&self, number: INodeNo) -> Result<PageOwner, Errno> {
        let inode = self.inodes.get(number)?;
        let path = self.inodes.path(number).ok().or_else(|| inode.superseded_at.clone());
        Ok(PageOwner { path: path.unwrap_or_default(), base: inode.backing.base_file() })
    }

    /// The files with held pages that have not been deleted.
    pub fn held_files(&self) -> Vec<(INodeNo, PathBuf)> {
        let paths = self.held.keys().filter_map(|it| Some((*it, self.owner(*it).ok()?.path)));
        paths.filter(|(_, path)| path != Path::new("")).collect()
    }

    /// The held pages that lie over this part of a file, each run with its offset, oldest first.
    pub fn held_pages(
        &self,
        number: INodeNo,
        offset: u64,
        length: usize,
    ) -> io::Result<Vec<(u64, Vec<u8>)>> {
        self.held.get(&number).into_iter().flat_map(|log| log.runs(offset, length as u64)).collect()
    }

    /// Writes the file's held pages to the upper layer, if it has any. That changes nothing visible.
    pub fn save_held(&mut self, fetched: &mut Fetched, number: INodeNo) -> Attempt<()> {
        if !self.held.contains_key(&number) {
            return Ok(());
        }
        self.anchor(fetched, number)?;
        let owner = self.owner(number)?;
        let log = self.held.get_mut(&number).expect("the pages are held");
        match owner == log.owner {
            true => log.write(),
            false => log.append(owner, log.time, 0, &[]),
        }
        self.copy_up(fetched, number)?;
        let (file, log) = (self.file(number)?, &self.held[&number]);
        for run in log.runs(0, u64::MAX) {
            let (offset, pages) = run?;
            file.write_all_at(&pages, offset)?;
        }
        let times = Times::both(log.time);
        self.inodes.path(number).map_or(Ok(()), |path| self.show_times(&path, times))?;
        Ok(self.discard_held(number)?)
    }

    /// Saves the held pages of the file at `top`, or of all files beneath it.
    pub(super) fn save_held_at(&mut self, fetched: &mut Fetched, top: &Path) -> Attempt<()> {
        let mut within = self.held_files().into_iter().filter(|(_, path)| path.starts_with(top));
        within.try_for_each(|(number, _)| self.save_held(fetched, number))
    }

    pub(super) fn discard_held(&mut self, number: INodeNo) -> io::Result<()> {
        if let Some(log) = self.held.get_mut(&number) {
            log.erase()?;
            self.held.remove(&number);
            self.inodes.forget(number, 1);
        }
        Ok(())
    }

    /// Drops the pages of a deleted file once no program can read them.
    pub(super) fn discard_held_if_unused(&mut self, number: INodeNo) {
        let is_unused = |inode: &Inode| {
            inode.lookups == 1 && inode.links.is_empty() && inode.superseded_at.is_none()
        };
        if self.held.contains_key(&number) && self.inodes.get(number).is_ok_and(is_unused) {
            // The next server erases a log that stays.
            let _ = self.discard_held(number);
        }
    }

    /// Gives a file of the base a stub, so that no move of the base can take its name away.
    ///
    /// If a move has done that already, the file gets a name among the working copy's displaced files,
    /// as it would in a checkout.
    fn anchor(&mut self, fetched: &mut Fetched, number: INodeNo) -> Attempt<()> {
        if let Some(path) = self.inodes.get(number)?.superseded_at.clone() {
            let place = self.free_displaced_path(&path);
            let folder = self.make_folders(fetched, place.parent().expect("it has been joined"))?;
            let name = place.file_name().expect("a file has a name");
            self.inodes.link(number, folder, name)?;
            self.inodes.get_mut(number)?.superseded_at = None;
            self.unannounced.push((folder, name.to_owned()));
        }
        match self.inodes.path(number) {
            Ok(_) => self.copy_up_as_stubs(fetched, number),
            Err(_) => Ok(()),
        }
    }

    fn free_displaced_path(&self, path: &Path) -> PathBuf {
        let folder = Path::new(STATE_FOLDER).join(format!("displaced/{}", self.base.seq()));
        let names = (2..).map(|count| format!("overwritten-{count}"));
        let mut places = ["overwritten".to_owned()]
            .into_iter()
            .chain(names)
            .map(|it| folder.join(it).join(path));
        // An earlier file may be at this path, or above it. Any other error shows when the place is used.
        let is_free = |place: &PathBuf| match self.upper.stat(place) {
            Ok(found) => found.is_none(),
            Err(cause) => cause.kind() != io::ErrorKind::NotADirectory,
        };
        places.by_ref().take(1000).find(is_free).or_else(|| places.next()).expect("they never end")
    }

    fn make_folders(&mut self, fetched: &mut Fetched, path: &Path) -> Attempt<INodeNo> {
        let (mut folder, new) =
            (INodeNo::ROOT, NewEntry::Node(FileType::Directory, FOLDER_PERMISSIONS));
        for name in path {
            if self.child(fetched, folder, name)?.is_none() {
                self.make(fetched, folder, name, &new)?;
                self.unannounced.push((folder, name.to_owned()));
            }
            folder = self.child(fetched, folder, name)?.ok_or(Errno::NOENT)?;
        }
        Ok(folder)
    }

    /// The names that have been made without a request of the kernel, each with its folder.
    pub fn take_unannounced(&mut self) -> Vec<(INodeNo, OsString)> {
        std::mem::take(&mut self.unannounced)
    }

    /// Holds again the pages that an earlier server has left.
    pub(super) fn resume_holding(&mut self) -> io::Result<()> {
        for mut log in PageLog::open_all(&self.upper)? {
            let PageOwner { path, base } = log.owner.clone();
            let number = match (self.find_owner(&log.owner), base) {
                (Some(number), _) => number,
                // Another file has the name now, so the pages end up among the displaced files.
                (None, Some(file)) if path != Path::new("") => {
                    let (place, times) = ((INodeNo::ROOT, OsStr::new("")), Times::both(log.time));
                    let number = self.inodes.add(place, Backing::BaseFile(file), times);
                    self.inodes.get_mut(number)?.superseded_at = Some(path);
                    number
                }
                (None, _) => {
                    log.note_loss();
                    log.erase()?;
                    continue;
                }
            };
            self.hold(number, log);
        }
        Ok(())
    }

    /// Looks only in the upper layer, since the cluster may be out of reach.
    fn find_owner(&mut self, PageOwner { path, base }: &PageOwner) -> Option<INodeNo> {
        let stat = self.upper.stat(path).ok()??;
        let is_owner = match base {
            Some(_) => self.upper.stub(path, &stat).ok()? == *base,
            None => kind_of(&stat) == FileType::RegularFile,
        };
        let fetched = Fetched::nothing();
        let step = |folder, name| self.child(&fetched, folder, name).ok()?;
        is_owner.then(|| path.iter().try_fold(INodeNo::ROOT, step))?
    }
}
