use serde_json::{Value, json};
use trunkline_model::Changes;
use trunkline_protocol::{Error, ErrorCode, NeedKind, NewChangeset};

use super::readable_changes;
use crate::context::Context;
use crate::drafts::{NamedDraft, version_line};
use crate::error::{CommandError, Result};
use crate::render::harmless;
use crate::working_copy::CurrentWorkingCopy;

/// Make a draft, with the drafts beneath it, this working copy's stack
///
/// The working copy moves to the draft's base, and a checkout gains the paths that the drafts
/// touch. It must hold no uncommitted edits. Its own commits are removed if they have all been
/// saved as drafts. Otherwise the command refuses. `draft save` then makes new versions, and you
/// become one of the authors.
#[derive(clap::Args)]
pub struct Args {
    /// The draft's id, or one of its versions such as `d7`
    id: String,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (client, current) = (context.client()?, CurrentWorkingCopy::here(context)?);
    let named = NamedDraft::find(context, &args.id)?;
    if let Some(seq) = named.draft.seq {
        let landed = Error::new(ErrorCode::Landed, format!("the draft has landed as {seq}"));
        return Err(
            CommandError::from(landed).hint("`trunkline pull` brings it into this working copy")
        );
    }
    let mut versions = vec![named.version().clone()];
    while let Some(parent) = versions.last().and_then(|version| version.parent) {
        versions.push(context.block_on(client.draft_version(parent))?);
    }
    let (base, mut drafts) = (named.version().base, Vec::new());
    for version in versions.into_iter().rev() {
        let changes = readable_changes(context, version.number)?.into_iter().map(|it| it.change);
        let changes = Changes::new(changes.collect()).map_err(Error::from)?;
        let (change_id, message) = (version.draft, version.message);
        let commit =
            NewChangeset { change_id, message, authorship: None, changes, git_commit: None };
        drafts.push((commit, version.number));
    }
    current.open_settled()?.take_drafts(base, &drafts)?;

    let newest = named.draft.newest().number;
    if newest != named.version().number {
        context.ui.note(format_args!("warning: the draft has a newer version, {newest}"));
    } else if let Some(need) = named.draft.needs.iter().find(|it| it.kind == NeedKind::Rebase) {
        context.ui.note(format_args!(
            "warning: {}; run `trunkline draft rebase`, and take the new version",
            harmless(&need.message)
        ));
    }
    let listed: Value = drafts
        .iter()
        .map(|(commit, version)| json!({"id": commit.change_id, "version": version}))
        .collect();
    let lines = drafts
        .iter()
        .map(|(commit, version)| format!("\n  {}", version_line(*version, &commit.message)));
    let text = format!("Based on trunk {base}, with these commits:{}", String::from_iter(lines));
    context.ui.result(&json!({"seq": base, "drafts": listed}), text)
}
