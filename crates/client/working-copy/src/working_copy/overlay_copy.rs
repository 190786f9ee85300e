//! Telling an overlay checkout from its upper folder.
//!
//! The upper folder holds the real state, but only the files that were changed. By itself it would pass
//! for a plain checkout in which all other files were deleted, and so would a copy of it.
//!
//! So each kind of checkout has a marker. Older versions wrote none, and a file that is missing from
//! a checkout without a marker counts as deleted only once the user has confirmed that.

use std::path::Path;
use std::{fs, io};

use rustix::fs::{getxattr, removexattr};
use trunkline_model::{RepoPath, Selection};

use super::WorkingCopy;
use super::power_cut::{is_known_as_plain, mark_as_plain};
use crate::OpenFolder;
use crate::disk::{Disk, STATE_FOLDER};
use crate::error::{Error, Result, display_path};
use crate::state::{Layout, State};

const UPPER_FOLDER: &str = ".trunkline/layers/upper";
/// An empty file in the state folder.
const OVERLAY_MARKER: &str = "overlay";
/// The kernel puts these on an upper folder, and hides them in the mount. `cp -a` and `mv` keep them.
const UPPER_ATTRIBUTES: [&str; 4] =
    ["trusted.overlay.uuid", "trusted.overlay.impure", "user.overlay.uuid", "user.overlay.impure"];

/// Records that the working copy whose state is in `upper` is whole only through an overlay.
pub fn mark_as_overlay(upper: &Path) -> io::Result<()> {
    let folder = OpenFolder::open(&upper.join(STATE_FOLDER))?;
    match fs::File::create_new(folder.join(OVERLAY_MARKER)) {
        Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => Err(cause),
        _ => Ok(()),
    }
}

/// Fails if the root is, or may be a copy of, the upper folder of an overlay checkout.
pub(super) fn refuse_upper_folder(disk: &Disk, state: &State) -> Result<()> {
    let marker = disk.state_folder().join(OVERLAY_MARKER);
    if display_path(&disk.state_folder()).parent().is_some_and(|it| it.ends_with(UPPER_FOLDER)) {
        return Err(Error::UpperFolder);
    }
    if disk.is_mounted_overlay() {
        if !marker.exists() {
            // Commit a0f6f1e wrote no marker. If this fails, the next command tries again.
            let _ = fs::write(marker, "");
        }
        return Ok(());
    }
    let has = |name: &&str| getxattr(disk.root_path(), *name, &mut [0u8; 0]).is_ok();
    let attributes = Vec::from_iter(UPPER_ATTRIBUTES.into_iter().filter(has));
    if !marker.exists() && attributes.is_empty() {
        return Ok(());
    }
    // A copy of the mounted checkout has the marker too. If it lacks no file, it is a plain checkout.
    let tip = state.head.base.load(&disk.state_folder())?.with(state.stack_changes());
    for (path, _) in tip.under(&Default::default()) {
        if disk.stat(path)?.is_none() {
            return Err(match attributes.is_empty() {
                true => Error::PartialCopy(path.clone(), display_path(&marker)),
                false => Error::UpperFolder,
            });
        }
    }
    // If a sign stays, the next command merely looks again.
    for name in attributes {
        let _ = removexattr(disk.root_path(), name);
    }
    let _ = fs::remove_file(marker);
    Ok(())
}

/// Whether a missing file may never have been in the folder. Call this after [`refuse_upper_folder`].
pub(super) fn may_be_upper_folder(disk: &Disk, state: &State) -> bool {
    state.head.origin.layout == Layout::Checkout
        && !disk.is_mounted_overlay()
        && !is_known_as_plain(disk)
}

impl WorkingCopy<'_> {
    /// Makes a conflict of each tracked file that is missing, and gives those files.
    pub(super) fn question_missing_files(&mut self) -> Result<Vec<RepoPath>> {
        let tip = self.trees().tip(&Selection::everything())?;
        let known = self.state.view.work.conflicts();
        let mut missing = Vec::new();
        for (path, _) in tip.under(&RepoPath::root()).iter().filter(|it| !known.contains_key(&it.0))
        {
            missing.extend(self.disk.stat(path)?.is_none().then(|| path.clone()));
        }
        let question = |working_copy: &mut Self| {
            working_copy.finish_questioning(working_copy.begin()?, &missing)
        };
        // A read-only folder can still be looked at.
        if missing.is_empty() || question(self).is_ok() {
            mark_as_plain(&self.disk);
        }
        Ok(missing)
    }
}
