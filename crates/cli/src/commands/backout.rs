use trunkline_model::{RepoPath, RevisionName};
use trunkline_protocol::LogRequest;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::{landed_revision, resolve_number};
use crate::working_copy::{CurrentWorkingCopy, commit_json, commit_line};

/// Undo a landed change with a new local commit, like `git revert`
///
/// Later changes to the same files are kept. If they conflict with the undo, resolve the conflict
/// markers and commit. A checkout is widened to hold every file of the undone change.
#[derive(clap::Args)]
pub struct Args {
    /// The change to undo: a trunk number, `head`, or `BRANCH@K`
    #[arg(value_name = "N", value_parser = landed_revision)]
    land: RevisionName,
    /// The commit message [default: "Back out N: " and the first line of the change's message]
    #[arg(short, long)]
    message: Option<String>,
}

pub fn run(context: &Context, Args { land, message }: Args) -> Result {
    let seq = context.block_on(resolve_number(land, &context.client()?))?;
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open_settled()?;
    let base = working_copy.origin().base;
    if seq.branch() != base.branch()
        && context.block_on(context.client()?.last_shared(seq, base))? != seq
    {
        let (land, base) = (context.named(seq)?, context.named(base)?);
        return Err(CommandError::failed(format!(
            "{land} is not in the history of {base}, so there is nothing to undo"
        )));
    }
    let request =
        LogRequest { from: seq.min(working_copy.origin().base), path: RepoPath::root(), limit: 1 };
    let land = context.block_on(context.client()?.log(request))?;
    let subject =
        land.first().and_then(|land| land.header.message.lines().next()).unwrap_or_default();
    let seq = land.first().filter(|_| seq.is_branch_start()).map_or(seq, |land| land.seq);
    let branch = context.branch_of(seq)?.map(|name| name.to_string()).unwrap_or_default();
    let commit = working_copy
        .back_out(seq, &message.unwrap_or_else(|| format!("Back out {branch}{seq}: {subject}")))?;
    context.ui.result(&commit_json(commit), format_args!("Committed {}.", commit_line(commit)))
}
