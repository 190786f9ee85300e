use std::path::PathBuf;

use serde_json::json;
use trunkline_working_copy::MarkerPolicy;

use crate::context::Context;
use crate::error::Result;
use crate::render::count;
use crate::working_copy::{CurrentWorkingCopy, end_conflicts_once, paths_json};

/// Mark conflicts as resolved, keeping the files as they are now
///
/// A text file does not need this command: its conflict is resolved once you remove the markers.
/// Use the command to keep your side of a binary file or a symlink, or for a file that a pull moved
/// aside to `NAME~local`.
#[derive(clap::Args)]
pub struct Args {
    /// Files and folders, relative to the current folder
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Accept lines that look like conflict markers as part of the file
    #[arg(long)]
    keep_markers: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let markers = if args.keep_markers { MarkerPolicy::Keep } else { MarkerPolicy::Refuse };
    let mut working_copy = current.open_to_change()?;
    let selection = current.select_known(&working_copy, &args.paths)?;
    let paths = end_conflicts_once(&mut working_copy, |it| it.resolve(&selection, markers))?;
    let text = format!("Resolved {}.", count(paths.len(), "conflict"));
    context.ui.result(&json!({"resolved": paths_json(&paths)}), text)
}
