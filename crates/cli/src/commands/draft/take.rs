use serde_json::{Value, json};
use trunkline_model::{Changes, DraftVersion, VersionNumber};
use trunkline_protocol::{Error, ErrorCode, NeedKind, NewChangeset};

use super::readable_changes;
use crate::context::Context;
use crate::drafts::{NamedDraft, version_line};
use crate::error::{CommandError, Result};
use crate::render::{count, harmless};
use crate::working_copy::{CurrentWorkingCopy, take_command};

/// Make a draft, with the drafts beneath it, this working copy's stack
///
/// The working copy moves to the draft's base, and a checkout gains the paths that the drafts
/// touch. It must hold no uncommitted edits. Its own commits are removed if they have all been
/// saved as drafts. Otherwise the command refuses. `draft save` then makes new versions, and you
/// become one of the authors.
///
/// If you name the draft by its id, and a draft beneath it has been saved again since, the drafts are
/// replayed on that newer version. A conflict stops the command with exit code 3, and you finish as
/// after a pull. If you name a version, you get exactly that version.
#[derive(clap::Args)]
pub struct Args {
    /// The draft's id, or one of its versions such as `d7`
    id: String,
}

pub fn run(context: &Context, args: Args) -> Result {
    let current = CurrentWorkingCopy::here(context)?;
    let named = NamedDraft::find(context, &args.id)?;
    if let Some(seq) = named.draft.seq {
        let landed = Error::new(ErrorCode::Landed, format!("the draft has landed as {seq}"));
        return Err(
            CommandError::from(landed).hint("`trunkline pull` brings it into this working copy")
        );
    }
    let mut versions = with_ancestors(context, named.version())?;
    let restack = match named.named_version {
        None => find_restack(context, &versions)?,
        Some(_) => None,
    };
    let (mut moving, mut old_parent) = (Vec::new(), None);
    if let Some(Restack { place, beneath }) = restack {
        moving = as_commits(context, &versions[place + 1..])?;
        old_parent = Some((versions[place].number, versions[place].base));
        versions = beneath;
    }
    let (base, mut drafts) = (versions[versions.len() - 1].base, as_commits(context, &versions)?);
    let mut working_copy = current.open_settled()?;
    context.refuse_change_of_branch(working_copy.origin().base, base)?;
    working_copy.take_drafts(base, &drafts, &moving)?;
    if let Some(old_parent) = old_parent {
        context.ui.note(format_args!(
            "Moving {} onto {}, the newest version beneath. Run `trunkline draft save` afterwards.",
            count(moving.len(), "draft"),
            versions[versions.len() - 1].number
        ));
        working_copy.restack_drafts(old_parent, &moving)?;
        drafts.extend(moving);
    }

    let newest = named.draft.newest().number;
    if newest != named.version().number {
        context.ui.note(format_args!("warning: the draft has a newer version, {newest}"));
    } else if let Some(need) = named.draft.needs.iter().find(|it| it.kind == NeedKind::Rebase)
        && old_parent.is_none()
    {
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
    let base = context.named(base)?;
    let text = format!("Based on {base}, with these commits:{}", String::from_iter(lines));
    context.ui.result(&base.add_to(json!({"drafts": listed})), text)
}

/// A draft that has been saved again since the drafts above it were written.
struct Restack {
    /// The draft's place in the stack.
    place: usize,
    /// The draft's newest version, after the versions beneath that.
    beneath: Vec<DraftVersion>,
}

fn find_restack(context: &Context, stack: &[DraftVersion]) -> Result<Option<Restack>> {
    let Some((place, newest)) = highest_outdated(context, stack)? else { return Ok(None) };
    let beneath = with_ancestors(context, &newest)?;
    let is_above =
        |lower: &DraftVersion| stack[place + 1..].iter().any(|upper| upper.draft == lower.draft);
    if beneath.iter().any(is_above) {
        return Ok(None);
    }
    if highest_outdated(context, &beneath)?.is_some() {
        let error = CommandError::failed("several drafts beneath this one have been saved again");
        let take = take_command(&newest.draft);
        return Err(error.hint(format!("run `{take}` and `trunkline draft save` first")));
    }
    Ok(Some(Restack { place, beneath }))
}

/// The place and the newest version of the highest draft beneath the top that has been saved again.
/// The server's rebase is no new save, and a pull deals with the drafts that have landed.
fn highest_outdated(
    context: &Context,
    stack: &[DraftVersion],
) -> Result<Option<(usize, DraftVersion)>> {
    for (place, version) in stack.iter().enumerate().rev().skip(1) {
        let draft = context.block_on(context.client()?.draft(version.draft.clone()))?;
        if draft.seq.is_some() {
            break;
        }
        if draft.newest().saved_as() > version.number {
            return Ok(Some((place, draft.newest().clone())));
        }
    }
    Ok(None)
}

/// The versions beneath `top`, oldest first, and then `top`.
fn with_ancestors(context: &Context, top: &DraftVersion) -> Result<Vec<DraftVersion>> {
    let mut versions = vec![top.clone()];
    while let Some(parent) = versions.last().and_then(|version| version.parent) {
        versions.push(context.block_on(context.client()?.draft_version(parent))?);
    }
    versions.reverse();
    Ok(versions)
}

fn as_commits(
    context: &Context,
    versions: &[DraftVersion],
) -> Result<Vec<(NewChangeset, VersionNumber)>> {
    let as_commit = |version: &DraftVersion| {
        let changes = readable_changes(context, version.number)?.into_iter();
        let changes = Changes::new(changes.map(|listed| listed.change).collect());
        let commit = NewChangeset {
            change_id: version.draft.clone(),
            message: version.message.clone(),
            authorship: None,
            changes: changes.map_err(Error::from)?,
            git_commit: None,
        };
        Ok((commit, version.number))
    };
    versions.iter().map(as_commit).collect()
}
