use trunkline_model::{RepoPath, RevisionName, Seq};
use trunkline_protocol::LogRequest;
use trunkline_working_copy::Error;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::{landed_revision, resolve_number};
use crate::working_copy::{CurrentWorkingCopy, commit_json, commit_line};

/// Apply a landed change as a new local commit, like `git cherry-pick`
///
/// Use it in a working copy of a release branch, to take a fix from the trunk or from another branch.
/// If the change conflicts with the files here, resolve the conflict markers and run `trunkline pull --continue`.
/// The commit's message ends in a `Picked-from:` line. A checkout is widened to hold every file of the change.
#[derive(clap::Args)]
pub struct Args {
    /// The change to apply: a trunk number, `head`, or `BRANCH@K`
    #[arg(value_name = "REV", value_parser = landed_revision)]
    land: RevisionName,
    /// The commit message [default: the change's message]
    #[arg(short, long)]
    message: Option<String>,
}

pub fn run(context: &Context, Args { land, message }: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let client = context.client()?;
    let seq = context.block_on(resolve_number(land, &client))?;
    let name = context.named(seq)?;
    let request = LogRequest { from: seq, path: RepoPath::root(), limit: 1 };
    let Some(land) = context.block_on(client.log(request))?.pop().filter(|land| land.seq == seq)
    else {
        return Err(CommandError::failed(format!("no change has landed as {name}")));
    };
    let message = message.unwrap_or(land.header.message);
    let message = format!("{}\n\nPicked-from: {name}", message.trim_end());

    let mut working_copy = current.open_settled()?;
    let base = working_copy.origin().base;
    let shared = context.block_on(client.last_shared(Seq(seq.0 - 1), base))?;
    let commit = match working_copy.pick(seq, shared, message.trim_start()) {
        Err(Error::NothingChanged) => {
            return Err(CommandError::failed(format!(
                "this working copy already has everything that {name} changed"
            )));
        }
        other => other?,
    };
    context.ui.result(&commit_json(commit), format_args!("Committed {}.", commit_line(commit)))
}
