//! Finding out whether a program can still reach the folder beneath a mount.
//!
//! Only a process that was in the folder before the mount came can do so, or a child of one.

use std::fs;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, fstat, makedev, statx};

use crate::upper::UpperLayer;

/// Whether another process has its current folder or an open file in the upper layer, beneath the
/// mount at the real path `root`. No file system is asked anything, so a hung one causes no wait.
pub(crate) fn is_any_beneath(root: &Path, upper: &UpperLayer) -> bool {
    let Ok(device) = fstat(upper).map(|it| it.st_dev) else { return false };
    let is_beneath = |link: &Path| {
        let stat = || statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
        link.read_link().is_ok_and(|it| it.starts_with(root))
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
