//! The access rights of the folder that a checkout goes into.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use trunkline_working_copy::{OpenFolder, STATE_FOLDER};

pub(crate) const OWNER_RIGHTS: u32 = 0o700;
const SET_GROUP_ID: u32 = 0o2000;
const ACCESS_ACL: &str = "system.posix_acl_access";
const DEFAULT_ACL: &str = "system.posix_acl_default";
/// The kernel's limit for the value of an extended attribute.
const ATTRIBUTE_BYTES_MAX: usize = 1 << 16;

/// Whether the folder, which need not exist yet, has the set-group-id bit or an access control list.
/// Only files that are written there get their group and rights from those.
pub fn has_special_rights(folder: &Path) -> bool {
    let existing = folder.ancestors().find_map(|path| Some((path, path.metadata().ok()?)));
    existing.is_some_and(|(path, found)| {
        let has = |name| getxattr(path, name, &mut [0u8; 0]).is_ok();
        found.mode() & SET_GROUP_ID != 0 || has(DEFAULT_ACL) || path == folder && has(ACCESS_ACL)
    })
}

/// Gives the folder `to` the owner, mode and access control lists of the folder `from`.
pub(crate) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let (found, mut list) = (from.metadata()?, vec![0; ATTRIBUTE_BYTES_MAX]);
    // Only root can give a folder away, and another user gets no overlay on a folder not their own.
    let _ = std::os::unix::fs::chown(to, Some(found.uid()), Some(found.gid()));
    for name in [ACCESS_ACL, DEFAULT_ACL] {
        let copied = match getxattr(from, name, &mut list[..]) {
            Ok(length) => setxattr(to, name, &list[..length], XattrFlags::empty()),
            Err(Errno::NODATA) => removexattr(to, name),
            Err(cause) => Err(cause),
        };
        if !matches!(copied, Err(Errno::NODATA | Errno::NOTSUP)) {
            copied?;
        }
    }
    fs::set_permissions(to, found.permissions())
}

/// Takes those rights from the folder's group and from others that `mode` does not give them.
pub(crate) fn narrow_to(folder: &Path, mode: u32) -> io::Result<()> {
    let (current, withheld) = (folder.metadata()?.mode(), !mode & 0o077);
    match current & withheld {
        0 => Ok(()),
        _ => fs::set_permissions(folder, Permissions::from_mode(current & !withheld)),
    }
}

/// Lets the owner into a working copy again that a job has closed, as `chmod -R 644` does.
/// Any other folder keeps its mode.
pub(crate) fn reopen_working_copy(root: &Path) {
    let reopen = |folder: &Path, found: &fs::Metadata| {
        let opened = Permissions::from_mode(found.mode() | OWNER_RIGHTS);
        found.is_dir()
            && opened != found.permissions()
            && fs::set_permissions(folder, opened).is_ok()
    };
    let Ok(before) = root.metadata() else { return };
    let (was_closed, state) = (reopen(root, &before), root.join(STATE_FOLDER));
    match OpenFolder::open(&state) {
        Ok(state) => _ = state.itself().metadata().map(|found| reopen(state.itself(), &found)),
        Err(_) if was_closed => _ = fs::set_permissions(root, before.permissions()),
        Err(_) => {}
    }
}
