//! Telling whether a folder is mounted, and clearing up after a daemon that was killed.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;

use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

/// How our mounts are named in the mount table.
pub(crate) const NAME: &str = "trunkline";

/// The root of the mount that holds `path`, if the process that served it has gone.
pub fn dead_mount_above(path: &Path) -> Option<&Path> {
    // Unlike `stat`, this is never answered from the kernel's cache.
    let is_dead = |path: &&Path| {
        matches!(rustix::fs::statfs(*path), Err(Errno::NOTCONN | Errno::CONNABORTED))
    };
    path.ancestors().take_while(is_dead).last()
}

/// Uncovers `root` if it is one of our mounts and nobody serves it.
pub fn detach_if_dead(root: &Path) -> io::Result<()> {
    if dead_mount_above(root) != Some(root) || !is_mounted(root)? {
        return Ok(());
    }
    match unmount(root, UnmountFlags::DETACH) {
        Err(Errno::PERM) => {}
        other => return Ok(other?),
    }
    let run = |helper| Command::new(helper).args(["-u", "-z", "--"]).arg(root).output();
    let output = run("fusermount3").or_else(|_| run("fusermount"))?;
    let refusal = || io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned());
    output.status.success().then_some(()).ok_or_else(refusal)
}

/// Whether one of our mounts, dead or alive, is at the real path `root`.
pub(crate) fn is_mounted(root: &Path) -> io::Result<bool> {
    let escape = |byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![*byte],
    };
    let place: Vec<_> = root.as_os_str().as_bytes().iter().flat_map(escape).collect();
    let start = [NAME.as_bytes(), b" ", &place, b" fuse"].concat();
    let table = std::fs::read("/proc/self/mounts")?;
    Ok(table.split(|byte| *byte == b'\n').any(|line| line.starts_with(&start)))
}
