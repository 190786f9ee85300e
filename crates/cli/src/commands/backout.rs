use trunkline_model::{RepoPath, Seq};
use trunkline_protocol::LogRequest;

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::{WorkingCopy, commit_json, commit_line};

/// Add a local commit that undoes a land
///
/// Later changes to the same files are kept. A checkout is widened to hold all files of that land.
/// If they do not merge, resolve the markers and commit by hand.
#[derive(clap::Args)]
pub struct Args {
    /// The land's trunk number
    #[arg(value_name = "N")]
    seq: Seq,
    /// Why [default: "Back out N: " and the first line of its message]
    #[arg(short, long)]
    message: Option<String>,
}

pub fn run(context: &Context, Args { seq, message }: Args) -> Result {
    let copy = WorkingCopy::here(context)?;
    let mut workspace = copy.open_settled()?;
    let request =
        LogRequest { from: seq.min(workspace.origin().base), path: RepoPath::root(), limit: 1 };
    let land = context.block_on(context.client()?.log(request))?;
    let subject =
        land.first().and_then(|land| land.header.message.lines().next()).unwrap_or_default();
    let commit = workspace
        .back_out(seq, &message.unwrap_or_else(|| format!("Back out {seq}: {subject}")))?;
    context.ui.result(&commit_json(commit), format_args!("Committed {}.", commit_line(commit)))
}
