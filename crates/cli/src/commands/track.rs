use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::render::count;
use crate::working_copy::{WorkingCopy, paths_json};

/// Have files count although a `.gitignore` names them
///
/// Other new files count without this. Once a file is committed, it counts for good.
#[derive(clap::Args)]
pub struct Args {
    /// Files and folders, from the current folder
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Let the rules hide them again, if they are not committed
    #[arg(long)]
    undo: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let copy = WorkingCopy::here(context)?;
    let mut workspace = copy.open()?;
    let selection = copy.select_known(&workspace, &args.paths)?;
    let (field, verb, paths) = match args.undo {
        true => ("untracked", "No longer tracking", workspace.untrack(&selection)?),
        false => ("tracked", "Tracking", workspace.track(&selection)?),
    };
    let text = format!("{verb} {}.", count(paths.len(), "ignored file"));
    context.ui.result(&json!({field: paths_json(&paths)}), text)
}
