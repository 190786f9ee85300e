//! Keeping a file private when a command replaces it, moves it, or removes it and brings it back.
//!
//! The trunk stores no permissions, so a new file gets what the umask allows. If the user has made the
//! old file less readable than that, the new one gets no right that the old one denied to others.
//! The same holds for a folder that is removed and made again.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use trunkline_model::RepoPath;

use crate::contents::ContentStore;
use crate::disk::{Disk, folders_above, write_durably};
use crate::error::{Result, WithPath};
use crate::files::{FileEdit, new_file};
use crate::parallel;
use crate::permissions::{READ_BY_OTHERS, bits_in_group, narrow};
use crate::state::file::{encode, read_cache};

/// Holds the permissions of the private files that commands have removed.
const REMOVED_FILE: &str = "private-files";
const REMOVED_FOLDERS_FILE: &str = "private-folders";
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

/// Narrows the permissions of the steps' new files, each of which is in its `slot`. The file `sample` lies
/// beside the slots, and has the permissions that a new file usually gets.
pub(crate) fn keep_private(
    disk: &Disk,
    contents: &ContentStore<'_>,
    steps: &[&FileEdit],
    sample: &Path,
    slot: impl Fn(&FileEdit) -> PathBuf,
) -> Result<()> {
    let record = disk.state_folder().join(REMOVED_FILE);
    let usual = sample.metadata().at(sample)?;
    let is_private = |bits: &u32| usual.mode() & !bits & READ_BY_OTHERS != 0;
    let found = parallel::map(steps, 64, |step| {
        Ok(disk.permissions(&step.path)?.map(|it| bits_in_group(it, usual.gid())))
    })?;

    let slots = sample.parent().expect("the file is beside the slots");
    let folders = PrivateFolders::record(disk, steps, &slots.metadata().at(slots)?)?;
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
        let is_leaving = closed != 0 && contents.is_local(&old);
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
            known.or(narrowest.filter(|_| contents.is_local(&file)))
        };
        if let Some(bits) = bits.or_else(inherited).filter(is_private) {
            // Whoever may read a file may also run it.
            narrow(&slot(step), 0o700 | bits | (bits & READ_BY_OTHERS) >> 2)?;
        }
    }
    Ok(())
}
