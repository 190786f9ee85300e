//! What is mounted in a working copy's folder, as the kernel lists it.

use std::ffi::OsString;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags, statx};

/// One line of the mount table.
pub struct Mounted {
    /// The mount's id, which is used again once the mount has gone.
    pub id: u64,
    /// The id of the mount on which it lies.
    pub parent_id: u64,
    /// The mount point.
    pub place: PathBuf,
    /// The kind of file system, such as `fuse.trunkline`.
    pub kind: Vec<u8>,
    /// The device, or the name that the mount was given.
    pub source: Vec<u8>,
    /// The file system's device number, which no other has while it exists.
    pub device: Vec<u8>,
    /// Whether the mount shows the whole file system, and not only one of its folders.
    pub is_whole: bool,
}

/// The mounts at or beneath the real path `root`, including dead ones. No mount is accessed.
pub fn mounts_within(root: &Path) -> io::Result<Vec<Mounted>> {
    let mut mounts = parse_mount_table(&std::fs::read("/proc/self/mountinfo")?);
    mounts.retain(|mount| mount.place.starts_with(root));
    Ok(mounts)
}

/// Reads the text of a `mountinfo` file.
pub fn parse_mount_table(table: &[u8]) -> Vec<Mounted> {
    let number = |field: &[u8]| str::from_utf8(field).ok()?.parse().ok();
    let parse = |line: &[u8]| {
        let mut fields = line.split(|byte| *byte == b' ');
        let (id, parent_id) = (number(fields.next()?)?, number(fields.next()?)?);
        let (device, is_whole) = (fields.next()?.into(), fields.next()? == b"/");
        let place = PathBuf::from(OsString::from_vec(unescape(fields.next()?)?));
        fields.find(|field| *field == b"-")?;
        let (kind, source) = (fields.next()?.into(), fields.next()?.into());
        Some(Mounted { id, parent_id, place, kind, source, device, is_whole })
    };
    table.split(|byte| *byte == b'\n').filter_map(parse).collect()
}

/// Whether `folder` lies on an overlay that ignores `fsync`.
pub(crate) fn is_volatile(folder: BorrowedFd<'_>) -> io::Result<bool> {
    let id = statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)?.stx_mnt_id;
    let (table, start) = (std::fs::read("/proc/self/mountinfo")?, format!("{id} "));
    let table = String::from_utf8_lossy(&table);
    let line =
        table.lines().find(|line| line.starts_with(&start)).ok_or(io::ErrorKind::NotFound)?;
    Ok(line.split([' ', ',']).any(|option| ["volatile", "fsync=volatile"].contains(&option)))
}

/// White space and backslashes are written as a backslash and three octal digits.
fn unescape(field: &[u8]) -> Option<Vec<u8>> {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut plain = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        plain.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        plain.extend(rest);
    }
    Some(plain)
}
