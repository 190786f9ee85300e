//! Learns which files of lent trees were open for writing.
//!
//! On a tmpfs, a write through a memory map can leave all of a file's times as they were. But fanotify
//! reports each close of a writable file, which comes only after its last map has gone.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;
use rustix::fs::{Stat, fstat};
use rustix::io::Errno;

use crate::NodeCache;
use crate::janitor::open_folder;

/// In a report, the handle of the file follows these.
const HANDLE_OFFSET: usize =
    size_of::<libc::fanotify_event_metadata>() + size_of::<libc::fanotify_event_info_fid>();

/// Watches the whole memory, from the first lent tree on.
pub(crate) struct WriteWatch {
    group: OwnedFd,
    memory_root: OwnedFd,
    /// Locked while reports are read, so that no reader leaves before another has entered what it read.
    trees: Mutex<Vec<Weak<WrittenFiles>>>,
}

/// The files that were open for writing and still have one tree's time. All others give themselves away.
pub(super) struct WrittenFiles {
    pub watch: Arc<WriteWatch>,
    modified: Duration,
    /// `None` once a report has been lost.
    inodes: Mutex<Option<HashSet<u64>>>,
}

impl WrittenFiles {
    /// The inodes of those that have been closed by now.
    pub fn take(&self) -> io::Result<HashSet<u64>> {
        self.watch.read_reports();
        self.inodes.lock().take().ok_or_else(|| io::Error::other("a report of a write was lost"))
    }
}

#[expect(unsafe_code, reason = "rustix wraps neither fanotify nor open_by_handle_at")]
impl WriteWatch {
    pub(super) fn of(cache: &NodeCache, memory_root: BorrowedFd) -> io::Result<Arc<Self>> {
        let mut shared = cache.0.write_watch.lock();
        if let Some(watch) = &*shared {
            return Ok(watch.clone());
        }
        let memory_root = open_folder(memory_root, c".")?;
        let flags = libc::FAN_CLOEXEC
            | libc::FAN_NONBLOCK
            | libc::FAN_REPORT_FID
            | libc::FAN_UNLIMITED_QUEUE;
        // SAFETY: the call takes only numbers, and returns a descriptor that nothing else owns.
        let group = unsafe { OwnedFd::from_raw_fd(checked(libc::fanotify_init(flags, 0))?) };
        let not_own_mount =
            libc::FAN_MARK_MOUNT | libc::FAN_MARK_IGNORED_MASK | libc::FAN_MARK_IGNORED_SURV_MODIFY;
        for scope in [libc::FAN_MARK_FILESYSTEM, not_own_mount] {
            let (group, root) = (group.as_raw_fd(), memory_root.as_raw_fd());
            let (flags, mask) = (libc::FAN_MARK_ADD | scope, libc::FAN_CLOSE_WRITE);
            // SAFETY: the kernel only reads the path.
            checked(unsafe { libc::fanotify_mark(group, flags, mask, root, c".".as_ptr()) })?;
        }
        let watch = WriteWatch { group, memory_root, trees: Mutex::default() };
        Ok(shared.insert(Arc::new(watch)).clone())
    }

    /// Starts to collect the files that have this modification time.
    pub(super) fn add(self: Arc<Self>, modified: Duration) -> Arc<WrittenFiles> {
        let inodes = Mutex::new(Some(HashSet::default()));
        let written = Arc::new(WrittenFiles { watch: self.clone(), modified, inodes });
        self.trees.lock().push(Arc::downgrade(&written));
        written
    }

    pub(super) fn read_reports(&self) {
        let mut listed = self.trees.lock();
        listed.retain(|tree| tree.strong_count() > 0);
        let trees = Vec::from_iter(listed.iter().filter_map(Weak::upgrade));
        let note = |file: Stat| {
            let modified = Duration::new(file.st_mtime as u64, file.st_mtime_nsec as u32);
            for tree in trees.iter().filter(|tree| tree.modified == modified) {
                if let Some(inodes) = &mut *tree.inodes.lock() {
                    inodes.insert(file.st_ino);
                }
            }
        };
        if self.for_each_report(note).is_err() {
            trees.iter().for_each(|tree| *tree.inodes.lock() = None);
        }
    }

    fn for_each_report(&self, note: impl Fn(Stat)) -> io::Result<()> {
        let mut buffer = [0; 8192];
        loop {
            let mut reports = match rustix::io::read(&self.group, &mut buffer) {
                Err(Errno::AGAIN) => return Ok(()),
                other => &mut buffer[..other?],
            };
            while let Some(length) = reports.first_chunk().copied().map(u32::from_ne_bytes) {
                let report = reports.split_off_mut(..length as usize);
                let report = report.filter(|report| report.len() > HANDLE_OFFSET);
                let handle = report.ok_or(Errno::OVERFLOW)?[HANDLE_OFFSET..].as_mut_ptr().cast();
                let (root, flags) = (self.memory_root.as_raw_fd(), libc::O_PATH | libc::O_CLOEXEC);
                // SAFETY: the kernel only reads the handle, which it has written itself.
                match checked(unsafe { libc::open_by_handle_at(root, handle, flags) }) {
                    // The file has been deleted.
                    Err(cause) if cause.kind() == io::ErrorKind::StaleNetworkFileHandle => {}
                    // SAFETY: nothing else owns the new descriptor.
                    other => note(fstat(unsafe { OwnedFd::from_raw_fd(other?) })?),
                }
            }
        }
    }
}

fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
