//! Taking rights away from files and folders that hold copies of private files.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use crate::error::{Result, WithPath};

pub(crate) const READ_BY_OTHERS: u32 = 0o044;

/// The bits with which a file of `new_group` is open to no more users than one with these permissions.
pub(crate) fn bits_in_group((bits, group): (u32, u32), new_group: u32) -> u32 {
    if group == new_group { bits } else { bits & (0o707 | (bits & 0o007) << 3) }
}

/// Closes `folder` to the users who may not read a file with these `permissions`, before it gets a
/// copy of that file.
pub(crate) fn close_for_copy(folder: &Path, permissions: (u32, u32)) -> Result<()> {
    if permissions.0 & READ_BY_OTHERS == READ_BY_OTHERS {
        return Ok(());
    }
    let bits = bits_in_group(permissions, folder.metadata().at(folder)?.gid());
    let denied = [0o070, 0o007].into_iter().filter(|class| bits & class & READ_BY_OTHERS == 0);
    match denied.sum::<u32>() {
        0 => Ok(()),
        denied => narrow(folder, !denied),
    }
}

/// Takes away the rights that are not `allowed`. A symlink has none of its own.
pub(crate) fn narrow(path: &Path, allowed: u32) -> Result<()> {
    let found = path.symlink_metadata().at(path)?;
    let bits = found.permissions().mode() & 0o7777;
    if found.is_symlink() || bits & allowed == bits {
        return Ok(());
    }
    fs::set_permissions(path, PermissionsExt::from_mode(bits & allowed)).at(path)
}

#[cfg(test)]
mod tests {
    use super::bits_in_group;

    #[test]
    fn another_group_gets_only_the_rights_of_everybody() {
        assert_eq!(bits_in_group((0o640, 7), 7), 0o640);
        assert_eq!(bits_in_group((0o640, 7), 8), 0o600);
        assert_eq!(bits_in_group((0o664, 7), 8), 0o644);
    }
}
