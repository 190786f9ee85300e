use std::time::Duration;

use trunkline_model::{ChangeId, DraftEventKind, EjectionCause, Selection, Seq, VersionNumber};
use trunkline_protocol::{
    Draft, DraftAction, Error, ErrorCode, Need, NeedKind, SubmitRequest, Submitted,
};

use crate::context::Context;
use crate::drafts::{DraftArg, NamedDraft, TrustedVersions, need_lines};
use crate::error::{CommandError, Result};
use crate::named_revision::NamedRevision;
use crate::render::count;
use crate::working_copy::CurrentWorkingCopy;

/// A review takes minutes or days, so `--follow` loses nothing by asking this seldom.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);

/// Land a draft, with the drafts beneath it, if it meets the policy
///
/// If the draft does not meet the policy yet, the command lists what is missing and exits with
/// code 1. It exits with code 3 if the draft conflicts with the trunk, or has a newer version than
/// the one that you name. If you name no draft, it also exits with code 3 if another working copy has
/// saved one of your drafts. You must name the version, and not the id, if several people have saved the
/// draft, or to override the policy for a draft that was saved more than once. Afterwards, `trunkline pull` removes the landed commits from your stack.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
    /// If the draft does not meet the policy yet, have the server land it once it does. The command
    /// returns at once, and another save cancels the request. So does amending, dropping, shelving or undoing
    /// the commit in this working copy. Under a merge queue, this enters the queue
    #[arg(long)]
    wait: bool,
    /// Like --wait, but return only when the draft has landed or the request has been cancelled
    #[arg(long)]
    follow: bool,
    /// Take back an earlier --wait
    #[arg(long, conflicts_with_all = ["wait", "follow", "override_reason"])]
    cancel: bool,
    /// Land even if the policy forbids it, and record this reason; only for administrators
    #[arg(long = "override", value_name = "REASON", conflicts_with_all = ["wait", "follow"])]
    override_reason: Option<String>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (ui, named) = (&context.ui, args.draft.find(context)?);
    let (id, mut version) = (named.draft.id.clone(), named.version().number);
    if args.cancel {
        let draft = named.update(context, DraftAction::CancelSubmit)?;
        // A note that stays only makes a later command ask the cluster.
        let _ = note_waiting_submit(context, &id, None);
        return ui.result(&draft, format_args!("{version} will not land by itself."));
    }
    let trusted = match args.override_reason {
        Some(_) => TrustedVersions::FirstOnly,
        None => TrustedVersions::OfOnePerson,
    };
    if args.draft.id.is_some() {
        named.require_known_stack(context, trusted)?;
    } else if named.draft.seq.is_none() {
        // A later version is a rebase by the server, whose files the working copy has not seen.
        // Nor has it seen any later save of a parent, whoever made that.
        if let Some(held) = require_own_stack(context, &named)? {
            named.refuse_merged_amendments(context, held, TrustedVersions::FirstOnly)?;
        }
    } else if named.named_version.is_none() {
        version = own_landed_version(context)?;
    }
    let wait = args.wait || args.follow;
    if wait {
        note_waiting_submit(context, &id, Some(version))?;
    }
    let rebase_hint = format!("`trunkline draft rebase {version}` merges it onto the head");
    let request = SubmitRequest {
        version: Some(version),
        wait,
        override_reason: args.override_reason,
        ..SubmitRequest::new(id.clone())
    };
    let client = context.client()?;
    let mut submitted = context.block_on(client.submit_draft(request.clone()));
    if submitted.as_ref().is_err_and(|error| error.needs_contents == Some(true))
        && context.block_on(client.upload_draft_from_caches(version, |_| Ok(()))).is_ok()
    {
        submitted = context.block_on(client.submit_draft(request));
    }
    let needs = |error: &Error, kind| {
        error.needs.iter().flat_map(|needs| &needs.0).any(|need| need.kind == kind)
    };
    let explain = |error: Error| match error.code {
        ErrorCode::Policy if needs(&error, NeedKind::Rebase) => {
            CommandError::from(error).hint(&rebase_hint)
        }
        // No submit can wait for that, because a reopened parent has a new version.
        ErrorCode::Policy if needs(&error, NeedKind::Reopen) => error.into(),
        ErrorCode::Policy if !wait => CommandError::from(error).hint(format!(
            "`trunkline submit {version} --wait` lands it once nothing more is needed"
        )),
        // A conflict that names no land is from a merge, which a rebase would only repeat.
        ErrorCode::Conflict if error.touched_by.is_empty() => CommandError::from(error).hint(
            "in a working copy with the draft, run `trunkline pull`, resolve the conflicts, then \
             `trunkline draft save` and submit again",
        ),
        ErrorCode::Conflict => CommandError::from(error).hint(&rebase_hint),
        _ => error.into(),
    };
    let submitted = submitted.map_err(explain)?;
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
            follow(context, &id, version, needs.clone())?.map_err(explain)?
        }
    };
    let land = NamedRevision::new(seq, named.draft.branch.as_ref());
    ui.result(&land.add_to(serde_json::json!({})), format_args!("Landed as {}.", land.text()))
}

/// Lets the current working copy, if there is one, cancel the submit when the user takes the commit back.
fn note_waiting_submit(context: &Context, id: &ChangeId, version: Option<VersionNumber>) -> Result {
    let Ok(current) = CurrentWorkingCopy::here(context) else { return Ok(()) };
    Ok(current.open_to_read()?.note_waiting_submit(id, version)?)
}

/// The version in which this working copy saved a draft that has landed. The server then tells
/// whether that version is what landed.
fn own_landed_version(context: &Context) -> Result<VersionNumber> {
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open()?;
    working_copy.refresh_drafts()?;
    let status = working_copy.stack().pop().and_then(|commit| working_copy.draft_status(commit));
    status.filter(|status| status.is_saved).map(|status| status.version).ok_or_else(|| {
        CommandError::failed("the draft has landed, but not with what the newest commit holds now")
            .hint("run `trunkline pull`, which keeps what has not landed as a new commit")
    })
}

/// A user who names no draft means to land the commits of this working copy, and nothing else.
/// Returns the version that the newest commit was saved as or taken from.
fn require_own_stack(context: &Context, named: &NamedDraft) -> Result<Option<VersionNumber>> {
    let (version, drafts_beneath) = (named.version().number, named.open_drafts_beneath(context)?);
    let current = CurrentWorkingCopy::here(context)?;
    let mut working_copy = current.open()?;
    working_copy.refresh_drafts()?;
    let mut stack = working_copy.stack();
    let held = stack.last().and_then(|it| working_copy.draft_status(it)).map(|it| it.version);
    let is_unsaved = |commit| working_copy.draft_status(commit).is_none_or(|it| !it.is_saved);
    // The draft of a commit that has lost all its changes still lies beneath the next one.
    let is_wanted =
        |draft: &Draft| stack.iter().any(|it| it.change_id == draft.id && !it.changes.is_empty());
    let has_unwanted_draft = !drafts_beneath.iter().all(is_wanted);
    let unsaved = match stack.pop().is_some_and(is_unsaved) {
        true => Some("the newest commit"),
        false => {
            let has_changed = stack.into_iter().any(|it| !it.changes.is_empty() && is_unsaved(it));
            (has_changed || has_unwanted_draft).then_some("an older commit")
        }
    };
    if let Some(commit) = unsaved {
        return Err(CommandError::failed(format!("{commit} has changed since it was saved"))
            .hint(format!("run `trunkline draft save` first, or land the saved version with `trunkline submit {version}`")));
    }
    working_copy.refuse_if_saved_elsewhere()?;
    let edit_count = working_copy.edits(&Selection::everything())?.len();
    if edit_count > 0 {
        context.ui.note(format_args!(
            "warning: your uncommitted edits of {} are not part of {version}",
            count(edit_count, "file")
        ));
    }
    Ok(held)
}

/// Waits for the outcome of a waiting submit, through any outage of the cluster. The inner error is
/// the refusal that a new submit would get. `shown` are the needs that the user has been told of.
fn follow(
    context: &Context,
    id: &ChangeId,
    version: VersionNumber,
    mut shown: Vec<Need>,
) -> Result<Result<Seq, Error>> {
    let client = context.client()?;
    // The queue's rebase makes a later version too, but keeps the submit.
    let has_ended = |draft: &Draft| {
        let events = draft.events.iter().rev();
        let mut since = events.take_while(|event| {
            (event.version, &event.kind) != (version, &DraftEventKind::SubmitWaiting)
        });
        since.any(|event| matches!(event.kind, DraftEventKind::SubmitCancelled { .. }))
    };
    // Neither a later version nor the need of a rebase can pass, so the submit below never waits.
    let is_decided = |draft: &Draft| {
        draft.seq.is_some()
            || draft.newest().number != version && has_ended(draft)
            || draft.needs.iter().any(|need| need.kind == NeedKind::Rebase)
    };
    loop {
        match context.block_on(client.draft(id.clone())) {
            Ok(Draft { ejected: Some(ejection), .. }) => {
                let message = format!("the queue ejected the draft: {}", ejection.message);
                if ejection.cause != EjectionCause::Conflict {
                    return Err(CommandError::failed(message));
                }
                return Ok(Err(Error {
                    paths: ejection.paths,
                    ..Error::new(ErrorCode::Conflict, message)
                }));
            }
            // The answer to a submit tells which version has landed, or why this one cannot.
            Ok(draft) if is_decided(&draft) => {
                let request = SubmitRequest {
                    version: Some(version),
                    wait: true,
                    ..SubmitRequest::new(id.clone())
                };
                match context.block_on(client.submit_draft(request)) {
                    Ok(Submitted::Landed { seq }) => return Ok(Ok(seq)),
                    Err(error) if !error.is_retryable() => return Ok(Err(error)),
                    _ => std::thread::sleep(FOLLOW_INTERVAL),
                }
            }
            Ok(draft) if draft.waiting.is_none() => {
                let reason = draft.events.iter().rev().find_map(|event| match &event.kind {
                    DraftEventKind::SubmitCancelled { reason, .. } => Some(reason.clone()),
                    _ => None,
                });
                let reason = reason.unwrap_or_else(|| format!("the draft is {}", draft.state));
                return Err(CommandError::failed(format!("the submit was cancelled: {reason}")));
            }
            Ok(draft) => {
                let is_queued = draft.queue.is_some() || draft.newest().number != version;
                if is_queued && !draft.needs.is_empty() && draft.needs != shown {
                    context.ui.note(format_args!(
                        "{} now needs:{}",
                        draft.newest().number,
                        need_lines(&draft.needs)
                    ));
                    shown = draft.needs;
                }
                std::thread::sleep(FOLLOW_INTERVAL);
            }
            Err(error) if !error.is_retryable() => return Err(error.into()),
            _ => std::thread::sleep(FOLLOW_INTERVAL),
        }
    }
}
