//! Reading and setting sizes, modes, owners and times.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, INodeNo, SetAttr, TimeOrNow};
use rustix::fs::{self, AtFlags, FileType, Gid, Stat, Timespec, Timestamps, Uid};
use rustix::process::{getegid, geteuid};
use trunkline_model::Mode;

use super::inodes::Backing;
use super::times::Times;
use super::{Fetched, MergedTree};
use crate::error::Attempt;
use crate::limits::{BLOCK_BYTES, IO_BYTES};
use crate::upper::{kind_of, or_dot};

pub(super) const FOLDER_PERMISSIONS: u32 = 0o755;

pub(super) fn permissions(mode: Mode) -> u32 {
    match mode {
        Mode::File => 0o644,
        Mode::Exec | Mode::Gitlink => 0o755,
        Mode::Symlink => 0o777,
    }
}

impl MergedTree {
    pub fn attributes(&self, number: INodeNo) -> io::Result<FileAttr> {
        let mut shown = self.stored_attributes(number)?;
        if let Some(log) = self.held.get(&number) {
            (shown.mtime, shown.ctime) = (log.time, log.time);
        }
        // An upper folder's own size says nothing of the base's entries, and a copy-up would change it.
        if shown.kind == fuser::FileType::Directory {
            (shown.size, shown.blocks) = (BLOCK_BYTES, BLOCK_BYTES / 512);
        } else if shown.kind == fuser::FileType::Symlink {
            shown.blocks = 0;
        }
        Ok(shown)
    }

    fn stored_attributes(&self, number: INodeNo) -> io::Result<FileAttr> {
        let inode = self.inodes.get(number)?;
        let (kind, permissions, size) = match inode.backing {
            Backing::BaseFolder => (FileType::Directory, FOLDER_PERMISSIONS, 0),
            Backing::BaseFile(file) if file.mode == Mode::Symlink => {
                (FileType::Symlink, 0o777, file.size)
            }
            Backing::BaseFile(file) => (FileType::RegularFile, permissions(file.mode), file.size),
            Backing::Upper(kind) => match self.upper_stat(number)? {
                // The stored target may be an escaped one.
                Some(stat) if kind == FileType::Symlink => {
                    let size = self.upper.read_symlink(&self.inodes.path(number)?)?.len() as u64;
                    return Ok(FileAttr {
                        size,
                        ..attributes_from_stat(number, &stat, self.upper_times(number, &stat))
                    });
                }
                Some(stat) => {
                    return Ok(attributes_from_stat(
                        number,
                        &stat,
                        self.upper_times(number, &stat),
                    ));
                }
                // The inode has been removed. Only a regular file stays open after that.
                None => (kind, FOLDER_PERMISSIONS, 0),
            },
        };
        Ok(FileAttr {
            ino: number,
            size,
            blocks: size.next_multiple_of(BLOCK_BYTES) / 512,
            atime: inode.times.mtime,
            mtime: inode.times.mtime,
            ctime: inode.times.ctime,
            crtime: inode.times.ctime,
            kind: fuse_kind(kind),
            perm: permissions as u16,
            nlink: inode.links.len() as u32,
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            rdev: 0,
            blksize: IO_BYTES,
            flags: 0,
        })
    }

    pub(super) fn upper_stat(&self, number: INodeNo) -> io::Result<Option<Stat>> {
        match self.inodes.get(number)?.orphan.as_ref().or(self.open_files.get(&number)) {
            Some(file) => Ok(Some(fs::fstat(file)?)),
            None => self.inodes.path(number).map_or(Ok(None), |path| self.upper.stat(&path)),
        }
    }

    pub fn set_attributes(
        &mut self,
        fetched: &mut Fetched,
        number: INodeNo,
        to: &SetAttr,
    ) -> Attempt<FileAttr> {
        let now = self.attributes(number)?;
        let mode = to.mode.map(|mode| u32::from(mode.bits()));
        let (uid, gid) =
            (to.uid.filter(|uid| *uid != now.uid), to.gid.filter(|gid| *gid != now.gid));
        let sets_times = to.atime.is_some() || to.mtime.is_some();
        if to.size.is_none() && mode.is_none() && uid.is_none() && gid.is_none() && !sets_times {
            return Ok(now);
        }
        // Truncating to nothing need not fetch the old content.
        if to.size == Some(0) {
            self.copy_up_empty(number)?;
            self.discard_held(number)?;
        }
        self.prepare_for_change(fetched, number)?;

        let times =
            Timestamps { last_access: timespec(to.atime), last_modification: timespec(to.mtime) };
        let (uid, gid) = (uid.map(Uid::from_raw), gid.map(Gid::from_raw));
        let sets_owner = uid.is_some() || gid.is_some();
        if now.kind == fuser::FileType::RegularFile {
            let file = self.file(number)?;
            to.size.map(|size| file.set_len(size)).transpose()?;
            sets_owner.then(|| fs::fchown(&file, uid, gid)).transpose()?;
            mode.map(|mode| fs::fchmod(&file, fs::Mode::from_raw_mode(mode))).transpose()?;
            sets_times.then(|| fs::futimens(&file, &times)).transpose()?;
        } else {
            let path = self.inodes.path(number)?;
            let (path, itself) = (or_dot(&path), AtFlags::SYMLINK_NOFOLLOW);
            sets_owner.then(|| fs::chownat(&self.upper, path, uid, gid, itself)).transpose()?;
            // A symlink has no mode of its own, and setting one would follow it.
            let mode = mode.filter(|_| now.kind != fuser::FileType::Symlink);
            mode.map(|mode| self.upper.set_mode(path, mode)).transpose()?;
            sets_times.then(|| fs::utimensat(&self.upper, path, &times, itself)).transpose()?;
        }
        Ok(self.attributes(number)?)
    }
}

pub(super) fn timespec(time: Option<TimeOrNow>) -> Timespec {
    let of = |span: Duration| Timespec::try_from(span).unwrap_or_default();
    match time {
        None => Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        Some(TimeOrNow::Now) => Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW },
        Some(TimeOrNow::SpecificTime(time)) => match time.duration_since(UNIX_EPOCH) {
            Ok(after) => of(after),
            Err(before) => -of(before.duration()),
        },
    }
}

pub(super) fn system_time(seconds: i64, nanoseconds: u64) -> SystemTime {
    let whole = Duration::from_secs(seconds.unsigned_abs());
    let second =
        if seconds < 0 { UNIX_EPOCH.checked_sub(whole) } else { UNIX_EPOCH.checked_add(whole) };
    second.and_then(|it| it.checked_add(Duration::from_nanos(nanoseconds))).unwrap_or(UNIX_EPOCH)
}

fn attributes_from_stat(number: INodeNo, stat: &Stat, Times { mtime, ctime }: Times) -> FileAttr {
    FileAttr {
        ino: number,
        size: stat.st_size as u64,
        blocks: stat.st_blocks as u64,
        atime: system_time(stat.st_atime, stat.st_atime_nsec),
        mtime,
        ctime,
        crtime: ctime,
        kind: fuse_kind(kind_of(stat)),
        perm: (stat.st_mode & 0o7777) as u16,
        // 1 tells `find` that a folder's count says nothing of its subfolders.
        nlink: if kind_of(stat) == FileType::Directory { 1 } else { stat.st_nlink as u32 },
        uid: stat.st_uid,
        gid: stat.st_gid,
        rdev: stat.st_rdev as u32,
        blksize: IO_BYTES,
        flags: 0,
    }
}

pub(crate) fn fuse_kind(kind: FileType) -> fuser::FileType {
    match kind {
        FileType::Directory => fuser::FileType::Directory,
        FileType::Symlink => fuser::FileType::Symlink,
        FileType::Fifo => fuser::FileType::NamedPipe,
        FileType::Socket => fuser::FileType::Socket,
        FileType::CharacterDevice => fuser::FileType::CharDevice,
        FileType::BlockDevice => fuser::FileType::BlockDevice,
        FileType::RegularFile | FileType::Unknown => fuser::FileType::RegularFile,
    }
}
