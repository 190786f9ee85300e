//! Has the kernel load an overlay's inodes and pages before the job asks for them.
//!
//! The first visit to a file costs about three times the second, and a job makes those visits one
//! after another, on a machine that was half idle while it waited for the network. So this walks
//! the image while contents are still arriving. Once the job has started, it goes on from the far
//! end of the listing, so as not to queue behind a job that reads in order.

use std::fs::File;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use rustix::fs::{self, AtFlags, OFlags, ResolveFlags};
use rustix::time::{ClockId, clock_gettime};
use trunkline_model::{FileEntry, Mode, RepoPath};

use super::Image;
use crate::Listing;

/// Opening a smaller file would cost more than loading its one page saves.
const FILE_BYTES_MIN: u64 = 4096;
/// Beyond this, the kernel's own reading ahead does as well.
const FILE_BYTES_MAX: usize = 1 << 20;
/// By then a job has either caught up, or is not reading everything.
const BESIDE_JOB_MAX: Duration = Duration::from_millis(500);
/// Having waited this long for a core, beyond a quarter of its work, it is only in the way.
const WAIT_MAX: Duration = Duration::from_millis(15);

/// Runs until it is done, or `overlay_root`'s sender is dropped unused.
pub(crate) fn preload(image: &Image, files: &Listing, overlay_root: &Receiver<OwnedFd>) {
    let (mut buffer, mut loaded) = (vec![0; FILE_BYTES_MAX], Vec::new());
    let root = loop {
        let index = loaded.len();
        let Some(file) = files.get(index) else { break overlay_root.recv().ok() };
        match overlay_root.try_recv() {
            Err(TryRecvError::Empty) => {}
            outcome => break outcome.ok(),
        }
        // Reading any earlier would leave zeros in the page cache.
        let has_arrived = image.placement.has_arrived(index);
        visit(&image.mount, file, has_arrived.then_some(&mut buffer));
        loaded.push(has_arrived);
    };
    let Some(root) = root else { return };
    let (started, worked_before) = (Instant::now(), worked());
    for (index, file) in files.iter().enumerate().rev() {
        if index % 32 == 0 {
            let allowed = WAIT_MAX + (worked() - worked_before) * 5 / 4;
            if started.elapsed() > allowed.min(BESIDE_JOB_MAX) {
                return;
            }
        }
        visit(&root, file, (loaded.get(index) != Some(&true)).then_some(&mut buffer));
    }
}

/// Looks a file up and, given a buffer, reads it. A failure only leaves that to the job.
fn visit(root: &OwnedFd, (path, file): &(RepoPath, FileEntry), buffer: Option<&mut Vec<u8>>) {
    let is_worth_reading = file.size >= FILE_BYTES_MIN && file.mode != Mode::Symlink;
    let Some(buffer) = buffer.filter(|_| is_worth_reading) else {
        let _ = fs::statat(root, path.as_bytes(), AtFlags::SYMLINK_NOFOLLOW);
        return;
    };
    // The job may have put anything there by now.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let resolve = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    if let Ok(opened) = fs::openat2(root, path.as_bytes(), flags, fs::Mode::empty(), resolve) {
        let _ = File::from(opened).read(buffer);
    }
}

/// This thread's time on a core.
fn worked() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
