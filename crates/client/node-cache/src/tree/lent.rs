//! Lends a tree to a job with no overlay between them, and takes back what the job has left untouched.
//!
//! Reading costs such a job a third of what it does through an overlay. But the job writes to the very
//! files that a later job may get. So each file gets a new name in a new folder, and the old names are
//! deleted. Whatever still holds one of them, such as a bind mount or an open file, thereby holds the old
//! root. The kernel reports that root's deletion only when its last holder has gone, and without that
//! report nothing is handed on.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashSet;
use rustix::fs::{self, AtFlags, Stat, inotify};

use super::FileTree;
use super::node::{Folder, Node};
use super::writer::ROOT_NAME;
use super::writes::{WriteWatch, WrittenFiles};
use crate::janitor::{self, open_folder};

/// Takes the place of the root that the job had.
const RETURNED_NAME: &str = "returned";
/// A kernel's coarse clock ticks every 1 to 10 ms.
const TICK_POLL_INTERVAL: Duration = Duration::from_micros(500);

type Ctime = (i64, u64);

/// A tree that a job may change. Dropping this deletes or hands on its files, and blocks.
pub struct LentTree {
    tree: FileTree,
    /// Every change by the job gives a later ctime than this.
    last_ctime: Ctime,
    lent_at: (SystemTime, Instant),
    written: Arc<WrittenFiles>,
}

impl FileTree {
    /// Call this before any job can reach the tree. It blocks for up to one tick of the kernel's clock.
    pub fn lend(self) -> io::Result<LentTree> {
        let written = WriteWatch::of(&self.cache, self.memory_root())?.add(self.modified);
        // In this order, the first clock can only seem to fall behind the second if it is set back.
        let lent_at = (SystemTime::now(), Instant::now());
        let present_ctime = || {
            fs::fchown(&self.root, None, None)?;
            io::Result::Ok(ctime(&fs::fstat(&self.root)?))
        };
        let last_ctime = present_ctime()?;
        while present_ctime()? == last_ctime {
            std::thread::sleep(TICK_POLL_INTERVAL);
        }
        Ok(LentTree { tree: self, last_ctime, lent_at, written })
    }
}

impl LentTree {
    /// The job may get a mount whose root is the tree's root, since that leads nowhere else.
    pub fn tree(&self) -> &FileTree {
        &self.tree
    }

    /// Whether this mount namespace still shows the tree. Call this every few seconds, because it also
    /// empties the kernel's queue of reports about writes.
    pub fn is_mounted(&self) -> bool {
        self.written.watch.read_reports();
        let mark = format!(" /{}/{ROOT_NAME}", self.tree.folder.name.as_bytes().escape_ascii());
        let table = std::fs::read("/proc/thread-self/mountinfo");
        table.map_or(true, |table| String::from_utf8_lossy(&table).contains(&mark))
    }

    /// After an error or an early return, the tree's record is empty, and so all its files are deleted.
    fn take_back(&mut self) -> io::Result<()> {
        let mut record = std::mem::take(&mut self.tree.record);
        let (wall_clock, steady_clock) = self.lent_at;
        let steady_time = steady_clock.elapsed();
        let was_clock_set_back = !wall_clock.elapsed().is_ok_and(|time| time >= steady_time);
        if was_clock_set_back || self.tree.shelf.strong_count() == 0 {
            return Ok(());
        }
        let outer = open_folder(&self.tree.root, c"..")?;
        if self.replace_root(&outer, &mut record)? {
            self.drop_written(&self.tree.root, &mut record, &self.written.take()?)?;
            self.tree.record = record;
        }
        Ok(())
    }

    /// Links each untouched file beneath `old` into the same place beneath `new`.
    fn link_untouched(&self, old: &OwnedFd, new: &OwnedFd, folder: &mut Folder) -> io::Result<()> {
        // Swapping two folders changes none of their files.
        let old_inode = fs::fstat(old)?.st_ino;
        let is_same_folder = folder.inode.is_none_or(|inode| inode == old_inode);
        for (name, slot) in &mut folder.entries {
            let name = &name[..];
            if let Some(Node::Folder(inner)) = slot {
                let Ok(old_inner) = open_folder(old, name) else {
                    *slot = None;
                    continue;
                };
                fs::mkdirat(new, name, fs::Mode::RWXU)?;
                let new_inner = open_folder(new, name)?;
                fs::fchmod(&new_inner, (0o755 & !self.tree.family.1).into())?;
                self.link_untouched(&old_inner, &new_inner, inner)?;
            } else if fs::statat(old, name, AtFlags::SYMLINK_NOFOLLOW)
                .is_ok_and(|found| ctime(&found) <= self.last_ctime && is_same_folder)
            {
                fs::linkat(old, name, new, name, AtFlags::empty())?;
            } else {
                *slot = None;
            }
        }
        folder.inode = Some(fs::fstat(new)?.st_ino);
        folder.add_up();
        Ok(())
    }

    /// A holder may have written to a file after it was linked, and then have let go in time.
    fn drop_written(
        &self,
        opened: &OwnedFd,
        folder: &mut Folder,
        written: &HashSet<u64>,
    ) -> io::Result<()> {
        for (name, slot) in &mut folder.entries {
            if let Some(Node::Folder(inner)) = slot {
                self.drop_written(&open_folder(opened, &name[..])?, inner, written)?;
                continue;
            }
            let found = fs::statat(opened, &name[..], AtFlags::SYMLINK_NOFOLLOW)?;
            let modified = Duration::new(found.st_mtime as u64, found.st_mtime_nsec as u32);
            if modified != self.tree.modified || written.contains(&found.st_ino) {
                fs::unlinkat(opened, &name[..], AtFlags::empty())?;
                *slot = None;
            }
        }
        folder.add_up();
        Ok(())
    }

    /// Gives the untouched files a new root, deletes the old one, and says whether nobody held it.
    fn replace_root(&mut self, outer: &OwnedFd, record: &mut Folder) -> io::Result<bool> {
        fs::mkdirat(outer, RETURNED_NAME, fs::Mode::RWXU)?;
        let lent = std::mem::replace(&mut self.tree.root, open_folder(outer, RETURNED_NAME)?);
        self.link_untouched(&lent, &self.tree.root, record)?;
        let watch = inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK)?;
        let path = format!("/proc/self/fd/{}", lent.as_raw_fd());
        inotify::add_watch(&watch, path, inotify::WatchFlags::DELETE_SELF)?;
        drop(lent);
        janitor::remove(outer, ROOT_NAME)?;
        let is_gone =
            inotify::Reader::new(&watch, &mut [MaybeUninit::uninit(); 512]).next().is_ok();
        // Closing it takes the kernel many milliseconds, and the next job may be waiting for these files.
        let _ = std::thread::Builder::new().spawn(move || drop(watch));
        Ok(is_gone)
    }
}

impl Drop for LentTree {
    fn drop(&mut self) {
        if let Err(cause) = self.take_back() {
            tracing::warn!(%cause, "cannot hand on a job's files");
        }
    }
}

fn ctime(stat: &Stat) -> Ctime {
    (stat.st_ctime, stat.st_ctime_nsec)
}
