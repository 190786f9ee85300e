use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{WorkingCopy, commit_json, commit_line};

/// Take the newest local commit off the stack, and keep its changes in the files
///
/// To be rid of the changes too, follow it with `trunkline revert`.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, _args: Args) -> Result {
    let commit = WorkingCopy::here(context)?.open_settled()?.drop_commit()?;
    let text = format!("Dropped {}. Its changes are still in the files.", commit_line(&commit));
    context.ui.result(&commit_json(&commit), text)
}
