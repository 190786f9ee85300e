use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{WorkingCopy, commit_json, commit_line};

/// Take the newest local commit off the stack, and keep its changes in the files
///
/// To be rid of the changes too, follow it with `trunkline revert`.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, _args: Args) -> Result {
    let copy = WorkingCopy::here(context)?;
    let mut workspace = copy.open_settled()?;
    let commit = workspace.drop_commit()?;
    copy.note_displaced(workspace.just_displaced());
    let text = format!("Dropped {}. The files are as they were.", commit_line(&commit));
    context.ui.result(&commit_json(&commit), text)
}
