//! Looks in `/proc` for processes that still use a lent tree.
//!
//! A container or a sandbox may mount one folder or file of a job's tree. Such a mount outlasts the job's
//! own, and would follow that folder into the next job's tree.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use foldhash::HashSet;
use rustix::fs::{AtFlags, CWD, StatxFlags, fstat, major, makedev, minor, statx};

use super::FileTree;

/// The kernel gives the machine's own PID namespace this fixed inode.
const MACHINE_PID_NAMESPACE: u64 = 0xEFFF_FFFC;

/// Whether the tree's mount may have spread to processes that `/proc` does not show, as it does from a
/// container with a shared volume to the container's host.
pub(super) fn may_be_out_of_sight(tree: &FileTree) -> io::Result<bool> {
    if fs::metadata("/proc/self/ns/pid")?.ino() == MACHINE_PID_NAMESPACE {
        return Ok(false);
    }
    let (mark, table) = (mark_in_mount_table(tree)?, fs::read("/proc/thread-self/mountinfo")?);
    let is_shared = |line: &str| line.contains(&mark) && line.contains(" shared:");
    Ok(String::from_utf8_lossy(&table).lines().any(is_shared))
}

fn mark_in_mount_table(tree: &FileTree) -> io::Result<String> {
    let (device, name) = (fstat(&tree.root)?.st_dev, tree.folder.name);
    Ok(format!(" {}:{} /{}/", major(device), minor(device), name.as_bytes().escape_ascii()))
}

/// Whether any process sees a mount of the tree, or of a part of it.
pub(super) fn is_mounted(tree: &FileTree) -> io::Result<bool> {
    let mark = mark_in_mount_table(tree)?;
    let has_mark = |table: Vec<u8>| String::from_utf8_lossy(&table).contains(&mark);
    if has_mark(fs::read("/proc/thread-self/mountinfo")?) {
        return Ok(true);
    }
    let mut views = HashSet::default();
    for process in processes()? {
        let view = ["ns/mnt", "root"].map(|link| device_and_inode(&process.join(link)));
        // A process may end at any moment, and another with the same view is then read.
        if !views.contains(&view)
            && let Ok(table) = fs::read(process.join("mountinfo"))
        {
            if has_mark(table) {
                return Ok(true);
            }
            views.insert(view);
        }
    }
    Ok(false)
}

/// The inodes of the tree's file system that any process has open, mapped, or as its current folder.
pub(super) fn held_inodes(tree: &FileTree) -> io::Result<HashSet<u64>> {
    let (mut links, mut mapped) = (Vec::new(), Vec::new());
    for process in processes()? {
        links.push(process.join("cwd"));
        let descriptors = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
        links.extend(descriptors.map(|descriptor| descriptor.path()));
        let maps = fs::read(process.join("maps")).unwrap_or_default();
        mapped.extend(String::from_utf8_lossy(&maps).lines().filter_map(mapped_file));
    }
    let own_device = fstat(&tree.root)?.st_dev;
    let targets = links.iter().filter_map(|link| device_and_inode(link)).chain(mapped);
    Ok(targets.filter(|(device, _)| *device == own_device).map(|(_, inode)| inode).collect())
}

/// The device and the inode in a line of `/proc/PID/maps`.
fn mapped_file(line: &str) -> Option<(u64, u64)> {
    let mut fields = line.split(' ').skip(3);
    let (major, minor) = fields.next()?.split_once(':')?;
    let from_hex = |digits| u32::from_str_radix(digits, 16).ok();
    Some((makedev(from_hex(major)?, from_hex(minor)?), fields.next()?.parse().ok()?))
}

fn processes() -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir("/proc")?.collect::<io::Result<Vec<_>>>()?;
    let is_process =
        |entry: &&fs::DirEntry| entry.file_name().as_encoded_bytes()[0].is_ascii_digit();
    Ok(entries.iter().filter(is_process).map(fs::DirEntry::path).collect())
}

/// This asks no FUSE or network file system, which might never answer.
fn device_and_inode(link: &Path) -> Option<(u64, u64)> {
    let found = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some((makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}
