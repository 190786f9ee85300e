use std::path::PathBuf;

use serde_json::json;
use trunkline_working_copy::RevertOutcome;

use crate::context::Context;
use crate::error::Result;
use crate::render::count;
use crate::working_copy::{CurrentWorkingCopy, folder_text, paths_json};

/// Take back uncommitted changes, keeping a copy
///
/// Edited and deleted files are restored, new files are removed, and ignored files are left alone.
/// The edited and the new files are kept as they were in `.trunkline/reverted`, until you delete them
/// or release the working copy. To undo a landed change, use `trunkline backout`.
#[derive(clap::Args)]
pub struct Args {
    /// Files and folders, relative to the current folder
    #[arg(value_name = "PATH", required_unless_present = "all")]
    paths: Vec<PathBuf>,
    /// Take back all changes in the working copy
    #[arg(long, conflicts_with = "paths")]
    all: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open()?;
    let RevertOutcome { paths, kept_in } =
        working_copy.revert(&current.select_known(&working_copy, &args.paths)?)?;
    let mut text = format!("Reverted {}.", count(paths.len(), "file"));
    let mut body = json!({"reverted": paths_json(&paths)});
    if let Some(folder) = kept_in {
        text += &format!(" Your versions are kept in {}.", folder_text(&folder));
        body["kept_in"] = json!(folder.to_string_lossy());
    }
    context.ui.result(&body, text)
}
