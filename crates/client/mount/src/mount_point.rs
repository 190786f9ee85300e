//! Telling whether a folder is mounted, and cleaning up after a node cache that was killed.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use trunkline_working_copy::{MOUNT_UPPER, Mounted, mounts_within};

use crate::{Error, Result, lost_writes, maps};

const FUSE_MAGIC: rustix::fs::FsWord = 0x6573_5546;
/// How our mounts are named in the mount table.
pub(crate) const NAME: &str = "trunkline";

/// The root of the mount that holds `path`, if that mount is *dead*: its server process has ended.
pub fn dead_mount_above(path: &Path) -> Option<&Path> {
    // Unlike `stat`, `statfs` is never answered from the kernel's cache.
    let is_dead = |path: &&Path| {
        matches!(rustix::fs::statfs(*path), Err(Errno::NOTCONN | Errno::CONNABORTED))
    };
    path.ancestors().take_while(is_dead).last()
}

/// Uncovers `root` if it is one of our mounts and nobody serves it.
pub fn detach_if_dead(root: &Path) -> io::Result<()> {
    if dead_mount_above(root) != Some(root) {
        return Ok(());
    }
    let Some(device) = device_at(root)? else { return Ok(()) };
    let lost = lost_with_server(root, &device);
    detach(root)?;
    for path in lost {
        lost_writes::note(&root.join(MOUNT_UPPER), &path);
    }
    Ok(())
}

/// The files of a dead mount whose memory maps have changes that nobody can save, or may get some.
fn lost_with_server(root: &Path, device: &[u8]) -> Vec<PathBuf> {
    let mapped = maps::writable_on(device).into_values();
    let mut lost = Vec::from_iter(mapped.map(|it| it.strip_prefix(root).unwrap_or(&it).to_owned()));
    // The kernel remembers that it has failed to write back a page, but not of which file.
    if lost.is_empty() && File::open(root).is_ok_and(|root| rustix::fs::syncfs(root).is_err()) {
        lost.push("an-unknown-file".into());
    }
    lost
}

/// Uncovers `root`, even while programs are still inside its mount.
pub(crate) fn detach(root: &Path) -> io::Result<()> {
    match unmount(root, UnmountFlags::DETACH) {
        Err(Errno::PERM) => {}
        other => return Ok(other?),
    }
    let run = |helper| Command::new(helper).args(["-u", "-z", "--"]).arg(root).output();
    let output = run("fusermount3").or_else(|_| run("fusermount"))?;
    let refusal = || io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned());
    output.status.success().then_some(()).ok_or_else(refusal)
}

/// Uncovers `root` if it is a dead mount, and fails if another process serves it.
pub fn ensure_unmounted(root: &Path) -> Result<()> {
    detach_if_dead(root)?;
    if is_mounted(root)? { Err(Error::MountedElsewhere(root.to_owned())) } else { Ok(()) }
}

/// Whether `path` is on a FUSE file system, dead or alive, or would be if it were made.
pub fn is_on_fuse(path: &Path) -> bool {
    let kind = |path| match rustix::fs::statfs(path) {
        Err(Errno::NOENT | Errno::NOTDIR) => None,
        other => Some(other.map_or(true, |disk| disk.f_type == FUSE_MAGIC)),
    };
    path.ancestors().find_map(kind).unwrap_or(false)
}

/// Whether one of our mounts, dead or alive, is at the real path `root`.
pub fn is_mounted(root: &Path) -> io::Result<bool> {
    Ok(device_at(root)?.is_some())
}

/// The device number of the topmost of our mounts at the real path `root`. No mount is accessed.
pub(crate) fn device_at(root: &Path) -> io::Result<Option<Vec<u8>>> {
    let is_ours = |it: &Mounted| {
        it.place == root && it.source == NAME.as_bytes() && it.kind.starts_with(b"fuse")
    };
    Ok(mounts_within(root)?.into_iter().rfind(is_ours).map(|it| it.device))
}
