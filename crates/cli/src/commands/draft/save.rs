use serde_json::{Value, json};
use trunkline_protocol::{DraftAction, ErrorCode};
use trunkline_working_copy::{Error, SaveOptions, SaveOutcome};

use crate::context::Context;
use crate::drafts::version_line;
use crate::error::{CommandError, Result};
use crate::render::count;
use crate::working_copy::CurrentWorkingCopy;

/// Save each local commit as a draft
///
/// Saving again after more edits, an amend or a pull makes new versions of the same drafts. If the
/// newest commit is a draft already, your uncommitted edits are added to that commit first. To put
/// the edits in a new draft on top instead, give a different message with `-m`.
///
/// If another working copy has saved one of the drafts since, the command exits with code 3.
#[derive(clap::Args)]
pub struct Args {
    /// First commit all changes with this message; repeat the flag to add a paragraph
    #[arg(short, long)]
    message: Vec<String>,
    /// Save only the commits, and leave uncommitted edits out
    #[arg(long, conflicts_with = "message")]
    committed: bool,
    /// Also replace versions that were saved from other working copies
    #[arg(long)]
    force: bool,
    /// Also reopen abandoned drafts that lie beneath another commit
    #[arg(long)]
    reopen: bool,
    /// Ask this person to review each of the drafts; repeat the flag for each person
    #[arg(long, value_name = "NAME")]
    reviewer: Vec<String>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (ui, current) = (&context.ui, CurrentWorkingCopy::here(context)?);
    let mut working_copy = current.open_settled()?;
    let message = (!args.message.is_empty()).then(|| args.message.join("\n\n"));
    let options = SaveOptions {
        message: message.as_deref(),
        is_committed_only: args.committed,
        is_forced: args.force,
        reopens_all: args.reopen,
    };
    let saved = working_copy.save_drafts(options);
    current.note_paths("New files in this commit:", working_copy.just_added())?;
    let SaveOutcome { drafts, amended_count, left_out_count } =
        saved.map_err(|error| match error {
            Error::NoCommit => CommandError::failed(error)
                .hint("`trunkline draft save -m MESSAGE` commits your edits and saves them"),
            Error::Trunk(error) if error.code == ErrorCode::Landed => CommandError::from(error)
                .hint("run `trunkline pull`, which keeps what has not landed, and save again"),
            other => other.into(),
        })?;
    if amended_count > 0 {
        ui.note(format_args!(
            "Added your edits of {} to the newest commit.",
            count(amended_count, "file")
        ));
    }
    if left_out_count > 0 {
        ui.note(format_args!(
            "warning: your uncommitted edits of {} are in no draft",
            count(left_out_count, "file")
        ));
    }
    if message.is_some_and(|it| drafts.last().is_some_and(|(commit, _)| commit.message != it)) {
        ui.note(
            "warning: there were no edits for a new commit, so the message was not used; \
             `trunkline commit --amend -m MESSAGE` changes the newest commit's message",
        );
    }
    for (commit, version) in drafts.iter().filter(|_| !args.reviewer.is_empty()) {
        let (client, request) =
            (context.client()?, DraftAction::RequestReview(args.reviewer.clone()));
        context.block_on(client.update_draft(commit.change_id.clone(), request)).map_err(|error| {
            CommandError::from(error).hint(format!("the drafts are saved, but the review of {version} was not requested; save again to ask for it"))
        })?;
    }
    let listed: Value = drafts
        .iter()
        .map(|(commit, version)| json!({"id": commit.change_id, "version": version}))
        .collect();
    let lines = drafts
        .iter()
        .map(|(commit, version)| format!("Saved {}", version_line(*version, &commit.message)));
    ui.result(&json!({"drafts": listed}), Vec::from_iter(lines).join("\n"))
}
