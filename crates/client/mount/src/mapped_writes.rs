//! Getting what programs have written through memory maps out of the kernel.
//!
//! Until the kernel sends such a page, the mount does not know that its file has changed. Closing any
//! descriptor of a file sends its pages and waits for them, but the mount hears of no `open` or `mmap`,
//! and closing every cached file takes seconds. `syncfs` visits only the changed files, but it does
//! not wait, and it stops early when many requests are under way. So `syncfs` reveals the files, and
//! closing them does the waiting.
//!
//! The tree holds the pages that the upper layer cannot take at once. A background task saves them,
//! and each command finishes that first, or fails.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{INodeNo, ReplyWrite};
use rustix::fs::{self, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use tokio::task::block_in_place;

use crate::error::{Error, Result};
use crate::limits::{WAITING_READS_MAX, WRITE_BACK_ROUNDS_MAX};
use crate::server::MountServer;
use crate::tree::Pages;
use crate::{loopback, maps};

/// Answers the kernel, which has sent pages of a memory map.
pub(crate) fn receive(
    server: &Arc<MountServer>,
    number: INodeNo,
    offset: u64,
    pages: &[u8],
    reply: ReplyWrite,
) {
    let outcome = server.attempt(&mut server.nothing_fetched(), |tree, fetched| {
        Ok(tree.write_back(fetched, number, offset, pages)?)
    });
    let Ok(pages_are) = outcome else {
        reply.error(fuser::Errno::EIO);
        // The file must stop showing what has been lost.
        let server = server.clone();
        server.runtime.clone().spawn_blocking(move || server.invalidate(number));
        return;
    };
    reply.written(pages.len() as u32);
    if pages_are == Pages::Held && server.saving.lock().insert(number) {
        let server = server.clone();
        server.runtime.clone().spawn(async move {
            // After a failure, the next page, command or change of the file tries again.
            let _ = server.run(|tree, fetched| tree.save_held(fetched, number)).await;
            server.saving.lock().remove(&number);
            announce_names(&server);
        });
    }
}

/// Writes all held pages to the upper layer.
pub(crate) async fn save_held(server: &MountServer) -> Result<()> {
    let (files, mut saved) = (server.tree.lock().held_files(), Ok(()));
    for (number, path) in files {
        if let Err(cause) = server.run(|tree, fetched| tree.save_held(fetched, number)).await {
            saved = Err(Error::UnsavedPages(path, Box::new(cause)));
            break;
        }
    }
    announce_names(server);
    saved
}

/// Tells the kernel of the displaced files that held pages have made.
fn announce_names(server: &MountServer) {
    let names = server.tree.lock().take_unannounced();
    block_in_place(|| {
        names.iter().for_each(|(folder, name)| server.invalidate_name(*folder, name))
    });
}

/// Collects the pages of a mount that is about to stop, and takes them away from the programs. Their
/// next access then fails, where it would otherwise change a page that nobody can save. This blocks.
pub(crate) fn end_maps(server: &MountServer, device: &[u8]) {
    server.refuses_reads.store(true, Ordering::SeqCst);
    maps::writable_on(device).into_keys().for_each(|number| server.invalidate(number));
}

/// Returns once the mount has all that had been written when the call began. This blocks.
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
