use std::path::{Path, PathBuf};

use serde_json::json;
use trunkline_daemon::Failure;
use trunkline_working_copy::{Error, Layout};

use crate::context::Context;
use crate::daemon;
use crate::error::{CommandError, Result};
use crate::working_copy::CurrentWorkingCopy;

/// Remove a working copy
///
/// Nothing is removed if the working copy holds uncommitted changes, commits that have not landed,
/// a shelf, a Git repository or another working copy. The command first waits for any other command that is
/// running there, except that `--force` stops a mount at once.
///
/// The emptied folder stays if it is a volume, if you name it by a symlink, or if you may not remove it.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that was given to `checkout` or `mount`
    dir: PathBuf,
    /// Remove the working copy even if work is lost; this is also faster, so CI jobs should use it
    #[arg(long)]
    force: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    release(context, &std::path::absolute(&args.dir)?, args.force)?;
    context.ui.result(&json!({"released": true}), format_args!("Released {}.", args.dir.display()))
}

/// Removes the working copy. Without `force`, it must first be marked as released, which fails if it
/// holds work that has not landed.
fn release(context: &Context, folder: &Path, force: bool) -> Result {
    let remove = || Ok(daemon::local_client(context.settings()?).release(folder, force)?);
    if force {
        return remove();
    }
    // A mount whose process has died cannot be opened, so `remove` first unmounts it. The folder is
    // then removed only if it was marked as released before the process died.
    if trunkline_mount::dead_mount_above(folder) == Some(folder) && remove().is_ok() {
        return Ok(());
    }
    mark_released(context, folder)?;
    remove()
}

/// Marks the working copy as released. A folder that is not a usable working copy is left alone,
/// because the removal that follows reports the problem.
fn mark_released(context: &Context, folder: &Path) -> Result {
    let layout = match trunkline_working_copy::origin(folder) {
        Err(Error::NotAWorkingCopy(_) | Error::Released(_) | Error::Io { .. }) => return Ok(()),
        other => other?.layout,
    };
    let current = CurrentWorkingCopy::at(context, folder)?;
    if let Some(report) = current.host.mount_report() {
        return Err(CommandError::failed(report).hint("`trunkline release --force` deletes them"));
    }
    if layout == Layout::Checkout {
        trunkline_checkout::check_no_mounts_within(current.root()).map_err(Failure::from)?;
    }
    Ok(current.open()?.release()?)
}
