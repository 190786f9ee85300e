use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::working_copy::{CurrentWorkingCopy, select};

/// Speed up an ignored build folder in a mount by bypassing FUSE
///
/// The folder is created if it is missing. From then on, programs reach it directly on the local
/// disk, also after a reboot. This command needs root.
///
/// The folder becomes a mount point. You can empty it but not remove it, and moving a file out of
/// it copies the file.
#[derive(clap::Args)]
pub struct Args {
    /// A folder that a `.gitignore` ignores, relative to the current folder
    folder: PathBuf,
    /// Make the folder an ordinary folder again, and keep its files
    #[arg(long)]
    undo: bool,
}

pub fn run(context: &Context, Args { folder, undo }: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let selection = select(std::slice::from_ref(&folder))?;
    let (path, shown) = (&selection.paths()[0], folder.display());
    // The bypassed folder may be what keeps an interrupted command from being finished.
    let working_copy = current.open().or_else(|error| {
        if undo && current.host.bypass(path, false).is_ok() { current.open() } else { Err(error) }
    })?;
    if working_copy.origin().layout != trunkline_working_copy::Layout::Mount {
        return Err(CommandError::failed(
            "this is a checkout, whose folders are on the disk already",
        ));
    }
    if !undo {
        if !working_copy.is_ignored_folder(path)? {
            let refusal =
                CommandError::failed(format!("{shown} is not ignored, or holds tracked files"));
            return Err(refusal.hint("name it in a `.gitignore` first"));
        }
        working_copy.make_folders(path)?;
    }
    current.host.bypass(path, !undo)?;
    let text = format!("{shown} now goes {} FUSE.", if undo { "through" } else { "around" });
    context.ui.result(&json!({"bypassed": !undo}), text)
}
