//! Finds the processes that the last job has left in a folder which cannot be replaced.
//!
//! Such a process stays in the folder, so it would write into the next job's checkout. A process counts
//! if it began after the last checkout, unless a shell that runs this command in the folder has started it.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use procfs::process::{Stat, all_processes};
use rustix::time::{ClockId, clock_gettime};
use trunkline_working_copy::STATE_FOLDER;

use crate::{Failure, Result};

/// A process that the runner has just signalled needs a moment to exit.
const EXIT_WAIT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The kernel rounds the start of a process down by less than this.
const START_TIME_ERROR: Duration = Duration::from_millis(20);
const NAMED_PROCESSES_MAX: usize = 5;

/// Fails if a process of the last job has the working copy's own folder, the real path `root`, as its
/// current folder or open. The folders and files beneath it are deleted, so those do not matter.
pub(super) fn refuse_if_any(root: &Path) -> Result<()> {
    let Ok(state) = root.join(STATE_FOLDER).symlink_metadata() else { return Ok(()) };
    let age = state.created().ok().and_then(|time| time.elapsed().ok());
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    let checked_out = age.map(|age| uptime.saturating_sub(age + START_TIME_ERROR));
    let deadline = Instant::now() + EXIT_WAIT;
    loop {
        let found = find(root, checked_out);
        if found.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(Failure::local(
                format!(
                    "processes of the last job still use {}, and could write into the new checkout: {}",
                    root.display(),
                    found.join(", ")
                ),
                "end them and try again, or check out into another folder",
            ));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Gives the id and the name of some such processes. `checked_out` is the uptime at the last checkout.
fn find(root: &Path, checked_out: Option<Duration>) -> Vec<String> {
    let processes = all_processes().into_iter().flatten().flatten();
    let all: HashMap<_, _> = processes.filter_map(|it| Some((it.pid, it.stat().ok()?))).collect();
    // Ids that were reused during the listing could form a cycle.
    let lineage =
        |id: i32| std::iter::successors(all.get(&id), |it| all.get(&it.ppid)).take(all.len());
    let is_newer = |process: &Stat| {
        let began = process.starttime as f64 / procfs::ticks_per_second() as f64;
        checked_out.map(|time| began >= time.as_secs_f64())
    };
    let own = Vec::from_iter(lineage(std::process::id() as i32));
    // A container that is newer than the last checkout has not run the last job.
    if own.is_empty() || all.get(&1).and_then(is_newer) == Some(true) {
        return Vec::new();
    }
    // A shell of this job that is in the folder hands that on to its children.
    let shells = own[1..].iter().filter(|it| leads_to(&proc_path(it, "cwd"), root));
    let shells = HashSet::<_>::from_iter(shells.map(|it| it.pid).filter(|id| *id != 1));
    let is_leftover = |process: &&Stat| {
        // Other commands and the node cache take the working copy's lock.
        process.comm != own[0].comm
            && process.pid != 1
            && is_newer(process) != Some(false)
            && own.iter().all(|it| it.pid != process.pid)
            && !lineage(process.pid).any(|it| shells.contains(&it.pid))
            && holds(process, root)
    };
    let name = |process: &Stat| format!("{} ({})", process.pid, process.comm.escape_debug());
    all.values().filter(is_leftover).take(NAMED_PROCESSES_MAX).map(name).collect()
}

fn proc_path(process: &Stat, name: &str) -> PathBuf {
    format!("/proc/{}/{name}", process.pid).into()
}

fn holds(process: &Stat, root: &Path) -> bool {
    let mut open = fs::read_dir(proc_path(process, "fd")).into_iter().flatten().flatten();
    leads_to(&proc_path(process, "cwd"), root) || open.any(|it| leads_to(&it.path(), root))
}

fn leads_to(link: &Path, root: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    // The text comes first, so that no hung file system is asked. In another container, the same
    // text may name another folder.
    link.read_link().is_ok_and(|path| path == root) && identity(link) == identity(root)
}
