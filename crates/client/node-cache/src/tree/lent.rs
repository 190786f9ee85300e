//! Lends a tree to a job with no overlay between them, and takes back what the job has left untouched.
//!
//! Reading costs such a job a third of what it does through an overlay. But the job writes to the very
//! files that a later job may get, so nothing is handed on unless three things hold, in this order:
//!
//! 1. No process [uses](super::users) any part of the tree through a mount of its own.
//! 2. The job's mount has gone, with all its copies and all that was opened through them. Each of those
//!    holds the tree's root, and the kernel reports the root's deletion only when its last holder has gone.
//! 3. The file or folder has a ctime from before the job, and [was never open for writing](super::writes).
//!
//! The first check can be evaded on purpose. So lend only to a job that could read this process's memory anyway.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashSet;
use rustix::fs::{self, AtFlags, Stat, inotify};
use rustix::io::Errno;

use super::FileTree;
use super::node::{Folder, Node, join};
use super::spare::Dismantler;
use super::users;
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

    /// Call this once the job's mount is attached.
    pub fn note_attached(&mut self) {
        if users::may_be_out_of_sight(&self.tree).unwrap_or(true) {
            self.tree.record = Folder::default();
        }
    }

    /// Whether a process may still have a mount of the tree. Call this every few seconds, because it also
    /// empties the kernel's queue of reports about writes.
    pub fn is_mounted(&self) -> bool {
        self.written.watch.read_reports();
        users::is_mounted(&self.tree).unwrap_or(true)
    }

    /// After an error or an early return, the tree's record is empty, and so all its files are deleted.
    fn take_back(&mut self) -> io::Result<()> {
        let mut record = std::mem::take(&mut self.tree.record);
        let (wall_clock, steady_clock) = self.lent_at;
        let steady_time = steady_clock.elapsed();
        let was_clock_set_back = !wall_clock.elapsed().is_ok_and(|time| time >= steady_time);
        let Some(shelf) = self.tree.shelf.upgrade() else { return Ok(()) };
        if was_clock_set_back || users::is_mounted(&self.tree)? {
            return Ok(());
        }
        let held = users::held_inodes(&self.tree)?;
        let outer = open_folder(&self.tree.root, c"..")?;
        if !self.replace_root(&outer, &record)? {
            return Ok(());
        }
        let mut sieve = Sieve {
            dismantler: Dismantler::new(&self.tree.root, shelf),
            last_ctime: self.last_ctime,
            written: self.written.take()?,
            held,
            trash: outer,
            trash_count: 0,
        };
        let sifted = sieve
            .sift(&self.tree.root, &[], &mut record)
            .and_then(|()| sieve.dismantler.shelve_entries(&[], record));
        match sifted {
            Ok(()) => {
                sieve.dismantler.finish(
                    &self.tree.cache,
                    self.tree.family,
                    self.tree.charge.take(),
                );
            }
            Err(_) => sieve.dismantler.abandon(),
        }
        sifted
    }

    /// Moves the recorded entries to a new root, deletes the old one, and says whether nobody held it.
    fn replace_root(&mut self, outer: &OwnedFd, record: &Folder) -> io::Result<bool> {
        fs::mkdirat(outer, RETURNED_NAME, fs::Mode::RWXU)?;
        let lent = std::mem::replace(&mut self.tree.root, open_folder(outer, RETURNED_NAME)?);
        for (name, _) in &record.entries {
            match fs::renameat(&lent, &name[..], &self.tree.root, &name[..]) {
                Err(Errno::NOENT) => {}
                other => other?,
            }
        }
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

/// Takes out of a returned tree all that the job has touched.
struct Sieve<'a> {
    dismantler: Dismantler<'a>,
    last_ctime: Ctime,
    written: HashSet<u64>,
    held: HashSet<u64>,
    /// What is moved here is deleted later.
    trash: OwnedFd,
    trash_count: u64,
}

impl Sieve<'_> {
    fn sift(&mut self, opened: &OwnedFd, path: &[u8], folder: &mut Folder) -> io::Result<()> {
        for (name, slot) in &mut folder.entries {
            let found = match fs::statat(opened, &name[..], AtFlags::SYMLINK_NOFOLLOW) {
                Err(Errno::NOENT) => {
                    *slot = None;
                    continue;
                }
                other => other?,
            };
            if self.held.contains(&found.st_ino) {
                return Err(io::Error::other("a process still has one of them open"));
            }
            // A new or renamed entry has a new ctime too, and so has the folder that it is in.
            let is_untouched =
                ctime(&found) <= self.last_ctime && !self.written.contains(&found.st_ino);
            if let Some(Node::Folder(inner)) = slot
                && inner.inode == Some(found.st_ino)
            {
                let path = join(path, name);
                self.sift(&open_folder(opened, &name[..])?, &path, inner)?;
                if !is_untouched {
                    self.dismantler.shelve_entries(&path, std::mem::take(inner))?;
                }
            }
            if !is_untouched {
                self.trash_count += 1;
                fs::renameat(opened, &name[..], &self.trash, self.trash_count.to_string())?;
                *slot = None;
            }
        }
        folder.add_up();
        Ok(())
    }
}

fn ctime(stat: &Stat) -> Ctime {
    (stat.st_ctime, stat.st_ctime_nsec)
}
