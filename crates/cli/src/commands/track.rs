use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::render::count;
use crate::working_copy::{CurrentWorkingCopy, paths_json};

/// Include ignored files in commits, like `git add --force`
///
/// New files that are not ignored need no such command. A file that has been committed stays
/// tracked.
#[derive(clap::Args)]
pub struct Args {
    /// Files and folders, relative to the current folder
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Ignore the files again, unless they have been committed
    #[arg(long)]
    undo: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open_to_change()?;
    let selection = current.select_known(&working_copy, &args.paths)?;
    let (field, verb, paths) = match args.undo {
        true => ("untracked", "No longer tracking", working_copy.untrack(&selection)?),
        false => ("tracked", "Tracking", working_copy.track(&selection)?),
    };
    let text = format!("{verb} {}.", count(paths.len(), "ignored file"));
    context.ui.result(&json!({field: paths_json(&paths)}), text)
}
