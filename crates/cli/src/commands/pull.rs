use serde_json::json;
use trunkline_model::RevisionName;
use trunkline_working_copy::PullOutcome;

use crate::context::Context;
use crate::error::Result;
use crate::flags::{landed_revision, resolve_number};
use crate::render::count;
use crate::working_copy::{CurrentWorkingCopy, conflicts};

/// Move the working copy to the head, keeping your commits and changes
///
/// All your commits and edits are replayed on the head. If a file conflicts, it gets markers, and the
/// command exits with code 3. Resolve the markers and run `pull --continue`. A plain `land`, `commit`
/// or `pull` also continues. If a pull is interrupted, the next command in the working copy finishes it.
///
/// Commits that have landed as drafts leave the stack. Whatever you added to them after their last
/// `draft save` stays, as a new commit.
///
/// With `--to`, the working copy moves to any number, also an older one, as you need for bisecting.
/// You can still land from an older number, unless a later land has touched the same paths.
#[derive(clap::Args)]
pub struct Args {
    /// Move to this number or tag, or on a branch to this `BRANCH@K`, forwards or backwards [default: the head]
    #[arg(long, value_name = "N", value_parser = landed_revision, conflicts_with_all = ["resume", "abort"])]
    to: Option<RevisionName>,
    /// Put the resolved files into their commits, and replay your later edits of those files
    #[arg(long = "continue")]
    resume: bool,
    /// Go back to the base, commits and edits from before the pull that conflicted
    #[arg(long, conflicts_with = "resume")]
    abort: bool,
    /// Attach this working copy to the new trunk after a restore or a loss of data, and then pull
    #[arg(long, conflicts_with_all = ["resume", "abort"])]
    reattach: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let to = match args.to.clone() {
        Some(RevisionName::Head(_)) | None => None,
        Some(RevisionName::Fixed(to)) => Some(to.trunk_seq()),
        Some(name) => Some(context.block_on(resolve_number(name, &context.client()?))?),
    };
    let on_lost_base =
        if args.reattach { CurrentWorkingCopy::reattach_here(context)? } else { None };
    let (current, new_trunk) = match on_lost_base {
        Some((checkout, trunk)) => (checkout, Some(trunk)),
        None => (CurrentWorkingCopy::here(context)?, None),
    };
    let mut working_copy =
        if new_trunk.is_some() { current.open()? } else { current.open_settled()? };
    if let Some(to) = to {
        context.refuse_change_of_branch(working_copy.origin().base, to)?;
    }
    let outcome = match (new_trunk, &args) {
        (Some(trunk), _) => working_copy.pull_from_lost_base(trunk).map(Some),
        (_, Args { abort: true, .. }) => working_copy.abort_pull().map(|()| None),
        (_, Args { resume: true, .. }) => working_copy.continue_pull().map(|()| None),
        _ if to.is_some() => working_copy.pull_to(to).map(Some),
        _ => working_copy.pull().map(Some),
    };
    current.note_followed(&working_copy);
    current.note_displaced(working_copy.just_displaced());
    if args.reattach && outcome.is_err() {
        // A mount's work has been replayed before the pull, and its conflicts make that fail.
        let _ = current.note_hidden_files(&working_copy);
    }
    let Some(PullOutcome { seq, file_count, landed_draft_count, landed_copy_count, unresolved }) =
        outcome?
    else {
        current.note_left_out(&working_copy)?;
        let seq = context.named(working_copy.origin().base)?;
        let text =
            format!("At {seq}; the pull is {}.", if args.abort { "aborted" } else { "finished" });
        return context.ui.result(&seq.add_to(json!({})), text);
    };
    for (landed_count, way) in
        [(landed_draft_count, "through review"), (landed_copy_count, "from another working copy")]
    {
        if landed_count > 0 {
            let (commits, verb) =
                (count(landed_count, "commit"), if landed_count == 1 { "has" } else { "have" });
            context.ui.note(format_args!("{commits} {verb} landed {way}, and left your stack."));
        }
    }
    let seq = context.named(seq)?;
    current.note_hidden_files(&working_copy)?;
    if !unresolved.is_empty() {
        let message = format!("moved to {seq}, but these files did not merge");
        return Err(conflicts(&message, unresolved, working_copy.unfinished_pull().as_ref()));
    }
    let text = format!("At {seq}; {} changed.", count(file_count, "file"));
    context.ui.result(&seq.add_to(json!({"files": file_count})), text)
}
