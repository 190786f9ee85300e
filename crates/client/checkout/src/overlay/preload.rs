//! Has the kernel load a new image's inodes and small files before the job asks for them.
//!
//! Most jobs make their first visit to each file on one core while another core is idle. The
//! preloader visits the image itself, beneath the overlay. It thus stays ahead of a job that reads in
//! order, it never meets anything that the job has changed, and it does not keep the overlay busy.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::fs::{self, Advice, OFlags};
use trunkline_model::{FileEntry, Mode, RepoPath};
use trunkline_node_cache::SMALL_OBJECT_BYTES_MAX;

use crate::background::wait_for_idle_core;

/// By then a job has either caught up, or is not reading everything. Preloading 60,000 files takes
/// up to 2 s on a virtual machine.
const TIME_MAX: Duration = Duration::from_secs(3);
/// This many files take about a millisecond. The machine's load is checked between batches.
const FILES_IN_BATCH: usize = 128;

/// Runs until it is done, its time is up or the checkout is released. It pauses while no core is idle.
pub(super) fn preload(
    image: &OwnedFd,
    files: &[(RepoPath, FileEntry)],
    is_released: impl Fn() -> bool,
) {
    let deadline = Instant::now() + TIME_MAX;
    for batch in files.chunks(FILES_IN_BATCH) {
        wait_for_idle_core(deadline);
        if is_released() || Instant::now() >= deadline {
            return;
        }
        batch.iter().for_each(|(path, file)| visit(image, path, file));
    }
}

/// A failure only leaves the work to the job.
fn visit(image: &OwnedFd, path: &RepoPath, file: &FileEntry) {
    // A larger file's pages are in the data-only layer, or else the kernel reads ahead in it.
    let has_pages = file.size <= SMALL_OBJECT_BYTES_MAX && file.mode != Mode::Symlink;
    let access = if has_pages { OFlags::RDONLY } else { OFlags::PATH };
    // The image has a folder for every other element of the path, so no symlink is followed.
    let flags = access | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    if let Ok(opened) = fs::openat(image, path.as_bytes(), flags, fs::Mode::empty())
        && has_pages
    {
        let _ = fs::fadvise(opened, 0, None, Advice::WillNeed);
    }
}
