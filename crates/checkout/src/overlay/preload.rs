//! Has the kernel load a new overlay's inodes and pages before the job asks for them.
//!
//! The first visit to a file costs about three times the second, and a job mostly makes those
//! visits on one core while another is idle. Inodes are loaded while the contents arrive, from the
//! start of the listing. Pages must wait for the contents, and are taken from the far end, so as
//! not to queue behind a job that reads in order.

use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rustix::fs::{self, Advice, OFlags, ResolveFlags};
use trunkline_model::{Mode, RepoPath};

use super::kernel::open_folder;
use crate::Listing;
use crate::crowd::Crowd;

/// Opening a smaller file would cost more than loading its one page saves.
const FILE_BYTES_MIN: u64 = 4096;
/// Beyond this, the kernel's own reading ahead does as well.
const FILE_BYTES_MAX: u64 = 1 << 20;
/// By then a job has either caught up, or is not reading everything.
const TIME_MAX: Duration = Duration::from_secs(1);
/// How many files are visited between two looks at the crowd.
const RUN_FILES: usize = 32;
/// The job may have put anything there by now. And following a symlink would read its contents.
const RESOLVE: ResolveFlags = ResolveFlags::NO_SYMLINKS.union(ResolveFlags::NO_XDEV);

pub(super) struct Preload {
    files: Listing,
    is_unloaded: Vec<bool>,
    crowd: Crowd,
    /// How many files, from the first, have been looked up.
    looked_up: AtomicUsize,
    is_looking_ahead: AtomicBool,
}

impl Preload {
    pub fn new(files: &Listing, is_unloaded: &[bool], crowd: &Crowd) -> Self {
        Preload {
            files: files.clone(),
            is_unloaded: is_unloaded.to_vec(),
            crowd: crowd.clone(),
            looked_up: 0.into(),
            is_looking_ahead: true.into(),
        }
    }

    /// Loads inodes, and reads nothing. It lowers the thread's priority, so that unpacking comes first.
    pub fn look_ahead(&self, mount: &OwnedFd) {
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19);
        for run in self.files.chunks(RUN_FILES) {
            let has_a_core = self.crowd.wait_until_thin(Instant::now());
            if !has_a_core || !self.is_looking_ahead.load(Ordering::Relaxed) {
                return;
            }
            run.iter().for_each(|(path, _)| drop(look_up(mount, path, RESOLVE)));
            self.looked_up.fetch_add(run.len(), Ordering::Relaxed);
        }
    }

    pub fn stop_looking_ahead(&self) {
        self.is_looking_ahead.store(false, Ordering::Relaxed);
    }

    /// Runs until it is done or its time is up, and rests while other jobs want the cores. It passes
    /// over what the job has been to, which may be anywhere: a folder that is merged from several
    /// layers lists the lowest one's entries first.
    pub fn load_pages(&self, root: &Path) {
        let Ok(root) = open_folder(root) else { return };
        let deadline = Instant::now() + TIME_MAX;
        for start in (0..self.files.len()).step_by(RUN_FILES).rev() {
            if !self.crowd.wait_until_thin(deadline) || Instant::now() > deadline {
                return;
            }
            let has_inodes = start < self.looked_up.load(Ordering::Relaxed);
            if !has_inodes && look_up(&root, &self.files[start].0, ResolveFlags::CACHED).is_ok() {
                continue;
            }
            // A failure only leaves the work to the job.
            for index in (start..self.files.len().min(start + RUN_FILES)).rev() {
                let (path, file) = &self.files[index];
                if self.is_unloaded[index]
                    && file.size >= FILE_BYTES_MIN
                    && file.mode != Mode::Symlink
                {
                    let _ = load(&root, path);
                } else if !has_inodes {
                    let _ = look_up(&root, path, RESOLVE);
                }
            }
        }
    }
}

fn look_up(root: &OwnedFd, path: &RepoPath, how: ResolveFlags) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    fs::openat2(root, path.as_bytes(), flags, fs::Mode::empty(), how)
}

fn load(root: &OwnedFd, path: &RepoPath) -> rustix::io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = fs::openat2(root, path.as_bytes(), flags, fs::Mode::empty(), RESOLVE)?;
    fs::fadvise(file, 0, NonZero::new(FILE_BYTES_MAX), Advice::WillNeed)
}
