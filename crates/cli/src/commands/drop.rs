use trunkline_working_copy::{Command, Error};

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{CurrentWorkingCopy, commit_json, commit_line};

/// Undo the newest local commit, and keep its changes in your files
///
/// To discard the changes too, run `trunkline revert` afterwards.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, _args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open_to_change()?;
    working_copy.withdraw_land_of_newest_commit()?;
    let working_copy = current.settled(working_copy)?;
    let mut commit = working_copy.stack().pop().cloned();
    let is_final = |command| command == Command::Drop;
    current.change_once(working_copy, is_final, |working_copy| {
        commit = Some(working_copy.drop_commit()?);
        Ok(())
    })?;
    let commit = commit.ok_or(Error::NoCommit)?;
    let text = format!("Dropped {}. The files are as they were.", commit_line(&commit));
    context.ui.result(&commit_json(&commit), text)
}
