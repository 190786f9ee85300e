use std::time::Duration;

use trunkline_model::{ChangeId, DraftEventKind, Seq};
use trunkline_protocol::{DraftAction, ErrorCode, SubmitRequest, Submitted};

use crate::context::Context;
use crate::drafts::{DraftArg, need_lines};
use crate::error::{CommandError, Result};

/// A review takes minutes or days, so `--follow` loses nothing by asking this seldom.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);

/// Land a draft, with the drafts beneath it, if it meets the policy
///
/// If the draft needs more, the command lists the needs and exits with code 1. If you name a
/// version and the draft has a newer one, or if the draft conflicts with the trunk, it exits with
/// code 3. Afterwards, `trunkline pull` removes the landed commits from your stack.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
    /// If the draft needs more, have the server land it as soon as it can. The command returns at
    /// once, and another save cancels the request
    #[arg(long)]
    wait: bool,
    /// Like --wait, but return only when the draft has landed or the request has been cancelled
    #[arg(long)]
    follow: bool,
    /// Take back an earlier --wait
    #[arg(long, conflicts_with_all = ["wait", "follow", "override_reason"])]
    cancel: bool,
    /// Land whatever the policy says, and record this reason; only for administrators
    #[arg(long = "override", value_name = "REASON", conflicts_with_all = ["wait", "follow"])]
    override_reason: Option<String>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (ui, named) = (&context.ui, args.draft.find(context)?);
    let (id, version) = (named.draft.id.clone(), named.version().number);
    if args.cancel {
        let draft = named.update(context, DraftAction::CancelSubmit)?;
        return ui.result(&draft, format_args!("{version} will not land by itself."));
    }
    if named.has_unsaved_changes && named.draft.seq.is_none() {
        return Err(CommandError::failed("the newest commit has changed since it was saved")
            .hint(format!("run `trunkline draft save` first, or land the saved version with `trunkline submit {version}`")));
    }
    let request = SubmitRequest {
        version: named.named_version,
        wait: args.wait || args.follow,
        override_reason: args.override_reason,
        ..SubmitRequest::new(id.clone())
    };
    let submitted = context.block_on(context.client()?.submit_draft(request));
    let submitted = submitted.map_err(|error| match error.code {
        ErrorCode::Policy => CommandError::from(error).hint(format!(
            "`trunkline submit {version} --wait` lands it once nothing more is needed"
        )),
        ErrorCode::Conflict => CommandError::from(error)
            .hint(format!("`trunkline draft rebase {version}` merges it onto the head")),
        _ => error.into(),
    })?;
    let seq = match &submitted {
        Submitted::Landed { seq } => *seq,
        Submitted::Waiting { needs } => {
            let text = format!(
                "{version} will land as soon as it has what it needs:{}",
                need_lines(needs)
            );
            if !args.follow {
                return ui.result(&submitted, text);
            }
            ui.note(text);
            follow(context, &id)?
        }
    };
    ui.result(&Submitted::Landed { seq }, format_args!("Landed as {seq}."))
}

/// Waits for the outcome of a waiting submit, through any outage of the cluster.
fn follow(context: &Context, id: &ChangeId) -> Result<Seq> {
    let client = context.client()?;
    loop {
        match context.block_on(client.draft(id.clone())) {
            Ok(trunkline_protocol::Draft { seq: Some(seq), .. }) => return Ok(seq),
            Ok(draft) if draft.waiting.is_none() => {
                let reason = draft.events.iter().rev().find_map(|event| match &event.kind {
                    DraftEventKind::SubmitCancelled { reason } => Some(reason.clone()),
                    _ => None,
                });
                let reason = reason.unwrap_or_else(|| format!("the draft is {}", draft.state));
                return Err(CommandError::failed(format!("the submit was cancelled: {reason}")));
            }
            Err(error) if !error.is_retryable() => return Err(error.into()),
            _ => std::thread::sleep(FOLLOW_INTERVAL),
        }
    }
}
