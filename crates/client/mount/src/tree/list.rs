//! Listing folders.
//!
//! An entry's offset is a hash of its name, and entries come in that order. So an offset stays valid
//! while the folder changes, as it does under `rm -r`, and no state is kept for each reader.

use std::ffi::{OsStr, OsString};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use fuser::{FileAttr, INodeNo};
use trunkline_model::{BLOB_BYTES_MAX, FileEntry, Name, PathEntry};

use super::inodes::{Backing, FolderListing};
use super::{Fetched, MergedTree, repo_path};
use crate::error::Attempt;
use crate::limits::{SIBLINGS_BYTES_MAX, SIBLINGS_MAX};

/// `.` and `..` have the offsets up to this one.
const DOT_DOT_OFFSET: u64 = 2;

impl MergedTree {
    /// Passes the entries after `offset` to `add`, until `add` returns true because the reply is full.
    /// Gives whether no entries were left.
    pub fn read_folder(
        &mut self,
        fetched: &Fetched,
        folder: INodeNo,
        offset: u64,
        mut add: impl FnMut(u64, &OsStr, &FileAttr) -> bool,
    ) -> Attempt<bool> {
        let listing = match self.inodes.get(folder)?.listing.clone().filter(|_| offset > 0) {
            Some(begun) => begun,
            None => self.listing(fetched, folder)?,
        };
        let rest = &listing[listing.partition_point(|(at, _)| *at <= offset)..];
        self.inodes.get_mut(folder)?.listing = Some(listing.clone()).filter(|_| !rest.is_empty());

        let (own, mut has_added) = (self.attributes(folder)?, offset < DOT_DOT_OFFSET);
        let above = self.inodes.get(folder)?.links.first().map_or(folder, |link| link.0);
        for (at, name, ino) in [(1, ".", folder), (DOT_DOT_OFFSET, "..", above)] {
            if at > offset && add(at, OsStr::new(name), &FileAttr { ino, ..own }) {
                return Ok(false);
            }
        }
        for (at, name) in rest {
            let attributes = match self.look_up(fetched, folder, name) {
                // The reply cannot be restarted. The kernel's next request begins at this entry, and can.
                Err(_) if has_added => break,
                other => other?,
            };
            let Some(attributes) = attributes else { continue };
            if add(*at, name, &attributes) {
                self.inodes.forget(attributes.ino, 1);
                break;
            }
            has_added = true;
        }
        Ok(rest.is_empty())
    }

    pub(super) fn listing(&self, fetched: &Fetched, folder: INodeNo) -> Attempt<FolderListing> {
        let path = self.inodes.path(folder)?;
        let mut names =
            Vec::from_iter(self.base_entries(fetched, &path)?.into_iter().map(|it| it.0));
        if self.inodes.get(folder)?.backing != Backing::BaseFolder {
            names.extend(self.upper.list(&path)?.into_iter().map(|it| it.0));
        }
        let offset = |name: &OsString| {
            (BuildHasherDefault::<DefaultHasher>::new().hash_one(name) >> 2) + DOT_DOT_OFFSET + 1
        };
        let mut listing: Vec<_> = names.into_iter().map(|name| (offset(&name), name)).collect();
        listing.sort_unstable();
        listing.dedup();
        Ok(listing.into())
    }

    /// The entries of the base's folder that have not been deleted.
    pub(super) fn base_entries(
        &self,
        fetched: &Fetched,
        folder: &Path,
    ) -> Attempt<Vec<(OsString, PathEntry)>> {
        let Some(folder) = repo_path(folder).filter(|it| self.whiteouts.covering(it).is_none())
        else {
            return Ok(Vec::new());
        };
        let entries = self.base.list(fetched, &folder, None, usize::MAX)?;
        let shows =
            |name: &Name| folder.join(name).is_ok_and(|it| self.whiteouts.covering(&it).is_none());
        let shown = entries.into_iter().flat_map(|page| page.items).filter(|(name, _)| shows(name));
        Ok(shown
            .map(|(name, found)| (OsStr::from_bytes(name.as_bytes()).to_owned(), found))
            .collect())
    }

    /// The small files to prefetch after a cache miss. A program may want only one file of a folder,
    /// so prefetching starts at the folder's second miss.
    pub fn siblings_to_fetch(
        &mut self,
        fetched: &Fetched,
        missed: INodeNo,
    ) -> Attempt<Vec<FileEntry>> {
        let Some((folder, name)) = self.inodes.get(missed)?.links.first().cloned() else {
            return Ok(Vec::new());
        };
        self.inodes.get_mut(folder)?.miss_count += 1;
        let misses = self.inodes.get(folder)?.miss_count;
        let Some(path) = repo_path(&self.inodes.path(folder)?).filter(|_| misses > 1) else {
            return Ok(Vec::new());
        };
        // Later misses lie beyond what the first batch covered, so they go on from there.
        let after = Name::new(name.as_bytes()).ok().filter(|_| misses > 2);
        let entries = self.base.list(fetched, &path, after.as_ref(), SIBLINGS_MAX)?;
        let mut bytes = 0;
        let in_base = entries.into_iter().flat_map(|page| page.items).filter_map(|it| it.1.file());
        let moved_here = self.inodes.children(folder).filter_map(|inode| match inode.backing {
            Backing::BaseFile(file) if inode.has_stub && inode.read_bytes == 0 => Some(file),
            _ => None,
        });
        let files = in_base
            .chain(moved_here.take(SIBLINGS_MAX))
            .filter(|file| file.size <= BLOB_BYTES_MAX as u64 / 4);
        let has_room = |file: &FileEntry| {
            bytes += file.size;
            bytes <= SIBLINGS_BYTES_MAX
        };
        Ok(files.take_while(has_room).collect())
    }
}
