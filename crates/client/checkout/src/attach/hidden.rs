//! Finds mounts that hide files which an overlay could be made to show.
//!
//! An overlay shows its upper folder without the mounts inside it. A job can move a folder into the
//! upper folder at any time, even while the overlay is mounted, so a look into that folder would prove
//! nothing. Instead, this looks for any mount that the job could move there.
//!
//! It runs in the job's mount namespace while the job may be renaming folders. A path from the mount
//! table is therefore believed only once it has led to its mount.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, StatxAttributes, StatxFlags};
use rustix::mount::{OpenTreeFlags, open_tree};
use trunkline_working_copy::{Mounted, parse_mount_table};

use super::fuse::{cached_status, may_block, open_entry};
use super::mount::SOURCE;

/// Other programs mount and unmount while the table is being checked.
const ATTEMPTS_MAX: usize = 8;
/// Mounts and folders that are nested more deeply than this are taken to be a job's work.
const DEPTH_MAX: usize = 256;
const FOLDER: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// The place of a mount on the file system of `root` that hides something, and that the user could
/// move. `process_folder` is this thread's folder in `/proc`.
pub(super) fn find_movable_cover(
    process_folder: &OwnedFd,
    root: BorrowedFd,
    uid: u32,
) -> io::Result<Option<PathBuf>> {
    let search = || {
        let (flags, mut text) = (OFlags::RDONLY | OFlags::CLOEXEC, Vec::new());
        File::from(fs::openat(process_folder, "mountinfo", flags, Mode::empty())?)
            .read_to_end(&mut text)?;
        let mounts = parse_mount_table(&text);
        let by_id = mounts.iter().map(|it| (it.id, it)).collect();
        let by_place = mounts.iter().map(|it| ((it.parent_id, &*it.place), it)).collect();
        MountTable { by_id, by_place, uid }.find_movable_cover(root)
    };
    (1..ATTEMPTS_MAX).find_map(|_| search().ok()).map_or_else(search, Ok)
}

struct MountTable<'a> {
    by_id: HashMap<u64, &'a Mounted>,
    /// By the parent's id and the mount point.
    by_place: HashMap<(u64, &'a Path), &'a Mounted>,
    uid: u32,
}

impl<'a> MountTable<'a> {
    fn find_movable_cover(&self, root: BorrowedFd) -> io::Result<Option<PathBuf>> {
        let own = self.by_id.get(&cached_status(root, StatxFlags::empty())?.stx_mnt_id);
        let own =
            own.ok_or_else(|| io::Error::other("the folder is in another mount namespace"))?;
        for mount in self.by_id.values() {
            // Another working copy hides only its own state.
            let is_working_copy = mount.source == SOURCE.as_bytes();
            if is_working_copy
                || self.parent(mount).is_none_or(|parent| parent.device != own.device)
            {
                continue;
            }
            let (folder, name) = match self.locate(mount) {
                Ok(found) => found,
                Err(_) if self.is_out_of_reach(mount) => continue,
                Err(cause) => {
                    let place = mount.place.display();
                    let message = format!("cannot tell what the mount at {place} hides: {cause}");
                    return Err(io::Error::other(message));
                }
            };
            if self.may_move(&folder)? && !is_empty_beneath(&folder, name).unwrap_or(false) {
                return Ok(Some(mount.place.clone()));
            }
        }
        Ok(None)
    }

    fn parent(&self, mount: &Mounted) -> Option<&'a Mounted> {
        self.by_id.get(&mount.parent_id).copied().filter(|parent| parent.id != mount.id)
    }

    /// The folder that holds the mount point, and the mount point's name.
    fn locate<'m>(&self, mount: &'m Mounted) -> io::Result<(OwnedFd, &'m OsStr)> {
        let (path, name) = (mount.place.parent(), mount.place.file_name());
        let (path, name) = (path.unwrap_or(&mount.place), name.unwrap_or(".".as_ref()));
        let mut folder = fs::open("/", FOLDER, Mode::empty())?;
        // The job can mount FUSE on any part of the path at any time, so each step is taken by itself.
        for step in path.iter().skip(1) {
            folder = open_entry(&folder, step)?;
        }
        // The path leads to the topmost of the mounts at that place.
        let top = cached_status(open_entry(&folder, name)?, StatxFlags::empty())?.stx_mnt_id;
        let top = self.by_id.get(&top).copied();
        let stack = std::iter::successors(top, |it| self.parent(it)).take(DEPTH_MAX);
        match stack.take_while(|it| it.place == mount.place).any(|it| it.id == mount.id) {
            true => Ok((folder, name)),
            false => Err(io::Error::other(format!("{} keeps moving", mount.place.display()))),
        }
    }

    /// Whether a mount that stays in place covers a folder above this one.
    fn is_out_of_reach(&self, mount: &'a Mounted) -> bool {
        let stays = |cover: &&Mounted| {
            let may_move = || self.locate(cover).and_then(|(folder, _)| self.may_move(&folder));
            // `fusermount3` lets any user unmount a FUSE file system of their own.
            !cover.kind.starts_with(b"fuse") && may_move().is_ok_and(|may| !may)
        };
        std::iter::successors(Some(mount), |it| self.parent(it)).take(DEPTH_MAX).any(|mount| {
            let above = mount.place.ancestors().skip(1).take(DEPTH_MAX);
            above.filter_map(|place| self.by_place.get(&(mount.parent_id, place))).any(stays)
        })
    }

    /// Whether the user may be able to rename `folder`, or a folder above it in the same mount.
    fn may_move(&self, folder: &OwnedFd) -> io::Result<bool> {
        let rights = StatxFlags::UID | StatxFlags::MODE;
        let (mut folder, uid) = (folder.try_clone()?, self.uid);
        for _ in 0..DEPTH_MAX {
            let moved = cached_status(&folder, rights)?;
            if moved.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) {
                return Ok(false);
            }
            folder = open_entry(&folder, "..".as_ref())?;
            let holder = cached_status(&folder, rights)?;
            let mode = Mode::from_raw_mode(holder.stx_mode.into());
            // The group's rights also bound those that an access control list grants.
            let is_open = mode.intersects(Mode::WGRP | Mode::WOTH)
                && (!mode.contains(Mode::SVTX) || moved.stx_uid == uid);
            if uid == 0 || holder.stx_uid == uid || is_open {
                return Ok(true);
            }
        }
        Ok(true)
    }
}

/// Whether the mount point itself is an empty file or folder, as most are.
fn is_empty_beneath(folder: &OwnedFd, name: &OsStr) -> io::Result<bool> {
    if may_block(folder.as_fd())? {
        return Ok(false);
    }
    let copy = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let uncovered = open_tree(folder, "", copy | OpenTreeFlags::AT_EMPTY_PATH)?;
    let hidden = fs::statat(&uncovered, name, AtFlags::SYMLINK_NOFOLLOW)?;
    Ok(match FileType::from_raw_mode(hidden.st_mode) {
        FileType::RegularFile => hidden.st_size == 0,
        FileType::Directory => {
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            // Every folder lists `.` and `..`.
            fs::Dir::new(fs::openat(&uncovered, name, flags, Mode::empty())?)?.nth(2).is_none()
        }
        _ => false,
    })
}
