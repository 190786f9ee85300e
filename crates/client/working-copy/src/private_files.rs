//! Keeping a file private when a command replaces it, moves it, or removes it and brings it back.
//!
//! The trunk stores no permissions, so a new file gets what the umask allows. If the user has made the
//! old file less readable than that, the new one gets no right that the old one denied to others.
//! The same holds for a folder that is removed and made again.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use trunkline_model::RepoPath;

use crate::disk::{Disk, folders_above, write_durably};
use crate::error::{Result, WithPath};
use crate::files::FileEdit;
use crate::parallel;
use crate::staging::{Staging, new_file};
use crate::state::file::{encode, read_cache};

/// Holds the permissions of the private files that commands have removed.
const REMOVED_FILE: &str = "private-files";
const REMOVED_FOLDERS_FILE: &str = "private-folders";
const READ_BY_OTHERS: u32 = 0o044;
const ENTERED_BY_OTHERS: u32 = 0o011;

/// The permissions of the private folders that commands may have removed.
#[derive(Clone, PartialEq)]
pub(crate) struct PrivateFolders(BTreeMap<RepoPath, u32>);

impl PrivateFolders {
    pub(crate) fn of(disk: &Disk) -> Self {
        PrivateFolders(
            read_cache(&disk.state_folder().join(REMOVED_FOLDERS_FILE)).unwrap_or_default(),
        )
    }

    /// Records the folders that these steps may empty. A new folder is like the `usual` one.
    fn record(disk: &Disk, steps: &[&FileEdit], usual: &fs::Metadata) -> Result<Self> {
        let recorded = PrivateFolders::of(disk);
        let mut folders = recorded.clone();
        let removed = steps.iter().filter(|step| step.new.is_none()).map(|step| &step.path);
        for path in folders_above(removed).into_iter().filter(|path| !path.is_root()) {
            let Some(found) = disk.folder_permissions(&path)? else { continue };
            let bits = bits_in_group(found, usual.gid());
            match usual.mode() & !bits & (READ_BY_OTHERS | ENTERED_BY_OTHERS) {
                0 => folders.0.remove(&path),
                _ => folders.0.insert(path, bits),
            };
        }
        if folders != recorded {
            write_durably(&disk.state_folder().join(REMOVED_FOLDERS_FILE), &encode(&folders.0))?;
        }
        Ok(folders)
    }

    /// The most rights that a new folder at `path` may get.
    pub(crate) fn mode_of(&self, path: &RepoPath) -> u32 {
        self.0.get(path).map_or(0o777, |bits| 0o700 | bits)
    }

    /// The rights of the classes of users who may not enter all of these folders.
    fn closed_classes(&self, folders: impl Iterator<Item = RepoPath>) -> u32 {
        let open = folders.fold(0o777, |open, folder| open & self.mode_of(&folder));
        (!open & ENTERED_BY_OTHERS) * 0o7
    }
}

/// Narrows the permissions of the steps' new files, which are in their slots.
pub(crate) fn keep_private(staging: Staging<'_>, steps: &[&FileEdit]) -> Result<()> {
    let (record, sample) = (staging.disk.state_folder().join(REMOVED_FILE), staging.closed_file());
    let usual = sample.metadata().at(&sample)?;
    let is_private = |bits: &u32| usual.mode() & !bits & READ_BY_OTHERS != 0;
    let found = parallel::map(steps, 64, |step| {
        Ok(staging.disk.permissions(&step.path)?.map(|it| bits_in_group(it, usual.gid())))
    })?;

    let slots = sample.parent().expect("the file is beside the slots");
    let folders = PrivateFolders::record(staging.disk, steps, &slots.metadata().at(slots)?)?;
    let written = steps.iter().filter(|step| step.old.is_none()).map(|step| &step.path);
    let receiving = folders_above(written);

    let recorded: BTreeMap<RepoPath, u32> = read_cache(&record).unwrap_or_default();
    let (mut removed, mut by_content, mut by_name) =
        (recorded.clone(), HashMap::new(), HashMap::new());
    for (step, bits) in steps.iter().zip(&found) {
        let (Some(old), Some(bits)) = (step.old, *bits) else { continue };
        removed.remove(&step.path);
        if step.new.is_none() && is_private(&bits) {
            removed.insert(step.path.clone(), bits);
        }
        // The user's work may be on its way out of a private folder.
        let closed =
            folders.closed_classes(step.path.parents().filter(|it| !receiving.contains(it)));
        let is_leaving = closed != 0 && staging.contents.is_local(&old);
        let bits = if is_leaving { bits & !closed } else { bits };
        if step.new.is_none() && is_private(&bits) {
            by_content.insert(old.content, bits);
            by_name.insert(step.path.name(), bits);
        }
    }
    if removed != recorded {
        write_durably(&record, &encode(&removed))?;
    }

    let narrowest = by_name.values().copied().reduce(|one, other| one & other);
    for (step, bits) in steps.iter().zip(found) {
        let Some(file) = new_file(step) else { continue };
        // The steps do not name renames. A new file with the user's work may be any of the removed ones.
        let inherited = || {
            let known = removed.get(&step.path).or(by_content.get(&file.content));
            let known = known.or(by_name.get(&step.path.name())).copied();
            known.or(narrowest.filter(|_| staging.contents.is_local(&file)))
        };
        if let Some(bits) = bits.or_else(inherited).filter(is_private) {
            // Whoever may read a file may also run it.
            narrow(&staging.slot(step), 0o700 | bits | (bits & READ_BY_OTHERS) >> 2)?;
        }
    }
    Ok(())
}

/// The bits with which a file of `new_group` is open to no more users than one with these permissions.
fn bits_in_group((bits, group): (u32, u32), new_group: u32) -> u32 {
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
