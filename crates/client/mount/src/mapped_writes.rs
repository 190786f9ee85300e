//! Getting what programs have written through memory maps out of the kernel.
//!
//! Until the kernel sends such a page, the mount does not know that its file has changed. Closing any
//! descriptor of a file sends its pages and waits for them, but the mount hears of no `open` or `mmap`,
//! and closing every cached file takes seconds. `syncfs` visits only the changed files, but it does
//! not wait, and it stops early when many requests are under way. So `syncfs` reveals the files, and
//! closing them does the waiting.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use rustix::fs::{self, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;

use crate::error::Result;
use crate::limits::{WAITING_READS_MAX, WRITE_BACK_ROUNDS_MAX};
use crate::loopback;
use crate::server::MountServer;

/// Returns once the upper layer has all that had been written when the call began. This blocks.
pub(crate) fn write_back(server: &MountServer) -> Result<()> {
    let root = server.root();
    refuse_if_congested(server)?;
    loopback::run_now(|| {
        let mut closed = HashSet::new();
        for _ in 0..WRITE_BACK_ROUNDS_MAX {
            start_writing_back(&root);
            let mut paths = server.tree.lock().take_written_back();
            paths.retain(|path| closed.insert(path.clone()));
            if paths.is_empty() {
                break;
            }
            open_and_close(&root, &paths);
        }
    })?;
    refuse_if_congested(server)
}

/// While many reads wait for the network, `syncfs` may reveal nothing at all.
fn refuse_if_congested(server: &MountServer) -> Result<()> {
    if server.waiting_reads.load(Ordering::Relaxed) <= WAITING_READS_MAX {
        return Ok(());
    }
    let message = "too many reads in the mount are waiting for the cluster; try again in a moment";
    Err(trunkline_protocol::Error::unavailable(message).into())
}

/// Returns once the server has received the writes that were started.
fn start_writing_back(root: &Path) {
    if let Ok(root) = fs::open(root, OFlags::DIRECTORY, Mode::empty()) {
        let _ = fs::syncfs(&root);
        // The kernel never answers this from its cache, and one thread takes all requests in order.
        let _ = fs::fstatfs(&root);
    }
}

fn open_and_close(root: &Path, paths: &[PathBuf]) {
    let Ok(root) = fs::open(root, OFlags::PATH, Mode::empty()) else { return };
    let rules = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    for path in paths {
        // A file that has gone or cannot be read is no file that a command could take.
        let opened = fs::openat2(&root, path, OFlags::NONBLOCK, Mode::empty(), rules);
        // Linux before 5.6 lacks that call, and so do some sandboxes.
        if let Err(Errno::NOSYS | Errno::PERM) = opened {
            let _ = fs::openat(&root, path, OFlags::NONBLOCK | OFlags::NOFOLLOW, Mode::empty());
        }
    }
}
