use std::path::PathBuf;

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{WorkingCopy, commit_json, commit_line, select};

/// Add your changes to the local stack of commits
///
/// Nothing leaves this machine until `trunkline land`. Renames are noticed and recorded.
#[derive(clap::Args)]
pub struct Args {
    /// Only these files and folders, from the current folder [default: all changes]
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Why the change was made
    #[arg(short, long, required_unless_present = "amend")]
    message: Option<String>,
    /// Add them to the newest local commit; with -m, also replace its message
    #[arg(long)]
    amend: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let copy = WorkingCopy::here(context)?;
    let (mut workspace, selection) = (copy.open_settled()?, select(&args.paths)?);
    let (verb, commit) = match args.message.as_deref() {
        Some(message) if !args.amend => ("Committed", workspace.commit(message, &selection)?),
        message => ("Amended", workspace.amend(message, &selection)?),
    };
    context.ui.result(&commit_json(commit), format_args!("{verb} {}.", commit_line(commit)))
}
