//! Finding out whether a program can still reach the folder beneath a mount.
//!
//! Only a process that was in the folder before the mount came can do so, or a child of one.

use std::fs;
use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::thread::{Builder, JoinHandle};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Dev, StatxFlags, fstat, makedev, statx};

use crate::limits::{OCCUPANT_SEARCH_PAUSE, OCCUPANT_SEARCH_TIMEOUT};
use crate::upper::UpperLayer;

/// The deadline and the thread of the last search that took too long.
static ABANDONED_SEARCH: Mutex<Option<(Instant, JoinHandle<()>)>> = Mutex::new(None);

/// Whether another process may have its current folder or an open file in the upper layer, beneath
/// the mount at the real path `root`.
///
/// Other programs decide how long a search of `/proc` takes, so it has a deadline. If it cannot be
/// finished, the answer is yes, which makes the mount slower but never wrong.
pub(crate) fn is_any_beneath(root: &Path, upper: &UpperLayer) -> bool {
    let is_recent = |(deadline, thread): &(Instant, JoinHandle<()>)| {
        deadline.elapsed() < OCCUPANT_SEARCH_PAUSE || !thread.is_finished()
    };
    if ABANDONED_SEARCH.lock().as_ref().is_some_and(is_recent) {
        return true;
    }
    let Ok(device) = fstat(upper).map(|it| it.st_dev) else { return true };
    let (root, deadline) = (root.to_owned(), Instant::now() + OCCUPANT_SEARCH_TIMEOUT);
    let (sender, answer) = sync_channel(1);
    let run = move || _ = sender.send(search(&root, device, deadline));
    let Ok(thread) = Builder::new().name("occupants".to_owned()).spawn(run) else { return true };
    let is_found = answer.recv_timeout(OCCUPANT_SEARCH_TIMEOUT).unwrap_or(true);
    if is_found && Instant::now() >= deadline {
        tracing::warn!("cannot search /proc in time, so a mount checks each file at every use");
        *ABANDONED_SEARCH.lock() = Some((deadline, thread));
    }
    is_found
}

/// Ends with true at the first link that lies beneath the mount, or that is read too late.
fn search(root: &Path, device: Dev, deadline: Instant) -> bool {
    let is_beneath = |link: &Path| {
        let stat = || statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
        Instant::now() >= deadline
            || link.read_link().is_ok_and(|it| it.starts_with(root))
                && stat().is_ok_and(|it| makedev(it.stx_dev_major, it.stx_dev_minor) == device)
    };
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let is_other_process = |entry: &fs::DirEntry| {
        let id = entry.file_name().to_str().and_then(|name| name.parse::<u32>().ok());
        id.is_some_and(|id| id != std::process::id())
    };
    entries(Path::new("/proc")).filter(is_other_process).map(|it| it.path()).any(|process| {
        is_beneath(&process.join("cwd"))
            || entries(&process.join("fd")).any(|fd| is_beneath(&fd.path()))
    })
}
