//! The times that the mount shows. They change exactly when they would in a folder on the disk.
//!
//! The trunk records no times. So each path of the base has the time at which the mount was made, until
//! a move of the base gives it times of its own.
//!
//! The upper layer has real times, but a copy-up must not change them. The mtime is therefore put back.
//! No call can put a ctime back, so a journal says which ctime to show in place of the real one. Such a
//! record ends with the next change. If that end is lost, the real ctime no longer matches the record.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{INodeNo, TimeOrNow};
use rustix::fs::{self, AtFlags, Stat, Timestamps};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use super::MergedTree;
use super::attributes::{system_time, timespec};
use super::journal::{Journal, pair_key};
use crate::upper::{UpperLayer, or_dot};

const BASE_JOURNAL: &str = "times";
pub(super) const CTIME_JOURNAL: &str = "ctimes";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Times {
    pub mtime: SystemTime,
    pub ctime: SystemTime,
}

impl Times {
    pub fn both(time: SystemTime) -> Self {
        Times { mtime: time, ctime: time }
    }
}

fn to_nanoseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

fn from_nanoseconds(nanoseconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_nanos(nanoseconds)
}

/// The times of the base's files and folders.
pub(crate) struct BaseTimes {
    initial: SystemTime,
    /// By hashes of the path, so even a mount that has seen every file change needs little memory.
    /// A ctime has a record only if it differs from the mtime.
    journal: Journal,
}

/// The keys of a path's mtime and ctime.
fn base_keys(path: &Path) -> [u64; 2] {
    let hash = xxh3_64(path.as_os_str().as_bytes());
    [hash, pair_key(hash, 1)]
}

impl BaseTimes {
    pub fn open(upper: &UpperLayer, initial: SystemTime) -> io::Result<Self> {
        Ok(BaseTimes { initial, journal: Journal::open(upper, BASE_JOURNAL)? })
    }

    /// Gives every path this time. It is for a base whose relation to the previous one is unknown.
    pub fn restart(upper: &UpperLayer, initial: SystemTime) -> io::Result<Self> {
        upper.replace_private(BASE_JOURNAL, &[])?;
        BaseTimes::open(upper, initial)
    }

    /// Whether a path can be given this time.
    pub fn can_hold(time: SystemTime) -> bool {
        from_nanoseconds(to_nanoseconds(time)) == time
    }

    /// The time of each path that has no time of its own.
    pub fn initial(&self) -> SystemTime {
        self.initial
    }

    pub fn of(&self, path: &Path) -> Times {
        let [mtime, ctime] = base_keys(path).map(|key| self.journal.get(key).map(from_nanoseconds));
        let mtime = mtime.unwrap_or(self.initial);
        Times { mtime, ctime: ctime.unwrap_or(mtime) }
    }

    pub fn set(&mut self, path: &Path, Times { mtime, ctime }: Times) {
        let [mtime_key, ctime_key] = base_keys(path);
        self.journal.set(mtime_key, to_nanoseconds(mtime));
        match ctime == mtime {
            true => self.journal.remove(ctime_key),
            false => self.journal.set(ctime_key, to_nanoseconds(ctime)),
        };
    }

    /// Makes all times durable.
    pub fn save(&mut self, upper: &UpperLayer) -> io::Result<()> {
        self.journal.save(upper)
    }
}

/// The keys of an inode's real ctime, and of the ctime that is shown in its place.
fn ctime_keys(number: INodeNo) -> [u64; 2] {
    [2 * number.0, 2 * number.0 + 1]
}

fn real_ctime(stat: &Stat) -> SystemTime {
    system_time(stat.st_ctime, stat.st_ctime_nsec)
}

/// The times of the upper layer's files, folders and stubs.
impl MergedTree {
    pub(super) fn upper_times(&self, number: INodeNo, stat: &Stat) -> Times {
        let ctime = match ctime_keys(number).map(|key| self.ctimes.get(key).map(from_nanoseconds)) {
            [Some(real), Some(shown)] if real == real_ctime(stat) => shown,
            _ => real_ctime(stat),
        };
        Times { mtime: system_time(stat.st_mtime, stat.st_mtime_nsec), ctime }
    }

    /// Makes `path` show these times until it next changes.
    pub(super) fn show_times(&mut self, path: &Path, times: Times) -> io::Result<()> {
        self.set_mtime(path, TimeOrNow::SpecificTime(times.mtime))?;
        let stat = self.upper.stat(path)?.ok_or(Errno::NOENT)?;
        let [real_key, shown_key] = ctime_keys(self.inodes.number_at(path));
        // The record that makes the pair count comes last.
        self.ctimes.set(shown_key, to_nanoseconds(times.ctime));
        self.ctimes.set(real_key, to_nanoseconds(real_ctime(&stat)));
        Ok(())
    }

    /// Runs a step that adds `path` to the upper layer or removes it, while the mount goes on showing
    /// it. The folder above keeps its times.
    pub(super) fn change_layer(
        &mut self,
        path: &Path,
        step: impl FnOnce(&UpperLayer) -> io::Result<()>,
    ) -> io::Result<()> {
        let folder = path.parent().expect("the root is always in the upper layer");
        let number = self.inodes.number_at(folder);
        let times = self.upper_times(number, &self.upper.stat(folder)?.ok_or(Errno::NOENT)?);
        step(&self.upper)?;
        // The step is done, so the caller must go on. A newer time only costs a rebuild.
        let _ = self.show_times(folder, times);
        Ok(())
    }

    /// Lets the real times show. Call this for each inode that a program has changed.
    pub(super) fn note_change(&mut self, number: INodeNo) {
        for key in ctime_keys(number) {
            self.ctimes.remove(key);
        }
        if self.inodes.get(number).is_ok_and(|inode| inode.has_stub)
            && let Ok(Some(stat)) = self.upper_stat(number)
            && let Ok(inode) = self.inodes.get_mut(number)
        {
            inode.times.ctime = real_ctime(&stat);
        }
    }

    /// Gives the present time to an upper folder whose entries have changed only in the base.
    pub(super) fn touch_folder(&mut self, path: &Path) -> io::Result<()> {
        self.set_mtime(path, TimeOrNow::Now)?;
        let number = self.inodes.number_at(path);
        self.note_change(number);
        Ok(())
    }

    fn set_mtime(&self, path: &Path, time: TimeOrNow) -> Result<(), Errno> {
        let times =
            Timestamps { last_access: timespec(None), last_modification: timespec(Some(time)) };
        fs::utimensat(&self.upper, or_dot(path), &times, AtFlags::SYMLINK_NOFOLLOW)
    }
}
