//! Finds the processes that the last job has left in a folder.
//!
//! Such a process knows the folder's path, so it could write into the next job's checkout. Nothing marks a
//! process as one job's, so this goes by what it uses, when it began and who started it.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::unix::ffi::OsStrExt;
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

/// Fails if a process of the last job uses the working copy at the real path `root`.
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
    let shells = own[1..].iter().filter(|it| leads_into(&proc_path(it, "cwd"), root));
    let shells = HashSet::<_>::from_iter(shells.map(|it| it.pid).filter(|id| *id != 1));
    // This job's own processes name the folder too, such as the other commands of a pipeline.
    let is_of_this_job = |process: &Stat| {
        let is_shared =
            |it: &Stat| is_newer(it) != Some(false) && own.iter().any(|own| own.pid == it.pid);
        process.starttime > own[0].starttime || lineage(process.pid).any(is_shared)
    };
    let is_leftover = |process: &&Stat| {
        // Other commands and the node cache take the working copy's lock.
        process.comm != own[0].comm
            && process.pid != 1
            && is_newer(process) != Some(false)
            && own.iter().all(|it| it.pid != process.pid)
            && !lineage(process.pid).any(|it| shells.contains(&it.pid))
            && (uses(process, root) || !is_of_this_job(process) && names(process, root))
    };
    let name = |process: &Stat| format!("{} ({})", process.pid, process.comm.escape_debug());
    all.values().filter(is_leftover).take(NAMED_PROCESSES_MAX).map(name).collect()
}

fn proc_path(process: &Stat, name: &str) -> PathBuf {
    format!("/proc/{}/{name}", process.pid).into()
}

/// Whether the process's current folder, or one of its open files, lies in `root`.
fn uses(process: &Stat, root: &Path) -> bool {
    let mut open = fs::read_dir(proc_path(process, "fd")).into_iter().flatten().flatten();
    leads_into(&proc_path(process, "cwd"), root) || open.any(|it| leads_into(&it.path(), root))
}

/// Whether one of the process's arguments is a path in `root`.
fn names(process: &Stat, root: &Path) -> bool {
    let arguments = fs::read(proc_path(process, "cmdline")).unwrap_or_default();
    let mut words = arguments.split(|byte| [0, b'='].contains(byte));
    let is_inside = |path: &Path| {
        let real = || path.ancestors().filter_map(|folder| folder.canonicalize().ok());
        path.is_absolute() && real().any(|folder| folder.starts_with(root))
    };
    !has_other_folder_at(process, root)
        && words.any(|word| is_inside(Path::new(std::ffi::OsStr::from_bytes(word))))
}

/// In another container, the same path may name another folder, or none.
fn has_other_folder_at(process: &Stat, root: &Path) -> bool {
    let its_top = proc_path(process, "root");
    let its_folder = its_top.join(root.strip_prefix("/").unwrap_or(root));
    identity(&its_top).is_some() && identity(&its_folder) != identity(root)
}

fn identity(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

fn leads_into(link: &Path, root: &Path) -> bool {
    // In another container, the same path may name another folder.
    link.read_link().is_ok_and(|path| {
        path.starts_with(root) && identity(&path).is_some_and(|it| Some(it) == identity(link))
    })
}
