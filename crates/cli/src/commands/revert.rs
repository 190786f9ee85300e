use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::render::count;
use crate::working_copy::{CurrentWorkingCopy, end_conflicts_once, paths_json};

/// Take back uncommitted changes
///
/// Edited and deleted files are restored, new files are removed, and ignored files are left alone.
/// `trunkline undo` brings your versions back. To undo a landed change, use `trunkline backout`.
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
    let mut working_copy = current.open_to_change()?;
    let selection = current.select_known(&working_copy, &args.paths)?;
    let paths = end_conflicts_once(&mut working_copy, |it| it.revert(&selection))?;
    current.note_left_out(&working_copy)?;
    let text = format!("Reverted {}.", count(paths.len(), "file"));
    context.ui.result(&json!({"reverted": paths_json(&paths)}), text)
}
