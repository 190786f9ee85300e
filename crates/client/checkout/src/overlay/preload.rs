//! Has the kernel load a new image's inodes and small files before the job asks for them.
//!
//! Most jobs make their first visit to each file on one core while another core is idle. The
//! preloader visits the image itself, beneath the overlay. It thus stays ahead of a job that reads in
//! order, it never meets anything that the job has changed, and it does not keep the overlay busy.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::fs::{self, Advice, AtFlags, OFlags};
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
        for siblings in batch.chunk_by(|left, right| folder_of(&left.0) == folder_of(&right.0)) {
            visit_siblings(image, siblings);
        }
    }
}

fn folder_of(path: &RepoPath) -> Option<&[u8]> {
    path.folders_above().next_back()
}

/// Visits files of one folder. Opening the folder first spares the kernel a walk for each file.
fn visit_siblings(image: &OwnedFd, siblings: &[(RepoPath, FileEntry)]) {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let open = |folder| fs::openat(image, folder, flags, fs::Mode::empty()).ok();
    let folder = folder_of(&siblings[0].0).filter(|_| siblings.len() > 1).and_then(open);
    for (path, file) in siblings {
        match folder.as_ref().zip(path.elements().next_back()) {
            Some((folder, name)) => visit(folder, name, file),
            None => visit(image, path.as_bytes(), file),
        }
    }
}

/// A failure only leaves the work to the job. The image has a folder for every element of the path
/// but the last, so no symlink is followed.
fn visit(folder: &OwnedFd, path: &[u8], file: &FileEntry) {
    // A larger file's pages are in the data-only layer, or else the kernel reads ahead in it.
    if file.size > SMALL_OBJECT_BYTES_MAX || file.mode == Mode::Symlink {
        let _ = fs::statat(folder, path, AtFlags::SYMLINK_NOFOLLOW);
        return;
    }
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    if let Ok(opened) = fs::openat(folder, path, flags, fs::Mode::empty()) {
        let _ = fs::fadvise(opened, 0, None, Advice::WillNeed);
    }
}
