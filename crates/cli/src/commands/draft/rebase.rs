use trunkline_model::DraftVersion;
use trunkline_protocol::{Draft, DraftAction, Error, ErrorCode};

use crate::context::Context;
use crate::drafts::{DraftArg, NamedDraft, actor_text, readiness};
use crate::error::{CommandError, Result};

/// Merge a draft, and the drafts beneath it, onto the head
///
/// The server does the merge, and a clean merge keeps the approvals and the results of checks. If
/// the merge conflicts, nothing changes and the command exits with code 3. No working copy changes.
/// It also exits with code 3 if you name a version, and somebody has saved the draft since.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
}

pub fn run(context: &Context, args: Args) -> Result {
    let named = args.draft.find(context)?;
    let known = named.version();
    refuse_later_save(&named.draft, known)?;
    let before = named.draft.newest().number;
    let draft = named.update(context, DraftAction::Rebase).map_err(|error| match error.code() {
        Some(ErrorCode::Conflict) => error.hint(format!(
            "in a working copy, run `trunkline draft take {before}` and `trunkline pull`, resolve \
             the conflicts, and run `trunkline draft save`"
        )),
        _ => error,
    })?;
    refuse_later_save(&draft, known)?;
    let rebased = NamedDraft { draft, named_version: None };
    let DraftVersion { number: after, base, actor: rebaser, .. } = rebased.version();
    let user = (*after != before).then(|| rebaser.person());
    warn_of_unseen_saves(context, &named, &rebased, user)?;
    let outcome = match *after == before {
        true => format!("{before} needs no rebase."),
        false => format!("Rebased {before} onto trunk {base} as {after}."),
    };
    context.ui.result(&rebased.draft, format_args!("{outcome}\n{}", readiness(&rebased.draft)))
}

/// The server rebases the newest version, and the user would take the result for a rebase of `known`.
fn refuse_later_save(draft: &Draft, known: &DraftVersion) -> Result {
    let mut later = draft.versions.iter().filter(|it| it.number > known.number);
    let Some(save) = later.rfind(|it| it.rebase_of.is_none()) else { return Ok(()) };
    let (saver, newest) = (actor_text(&save.actor), draft.newest().number);
    let message = format!("{saver} has saved {} since {}", save.number, known.number);
    Err(CommandError::from(Error::new(ErrorCode::Stale, message))
        .hint(format!("read `trunkline draft diff {newest}`, and rebase that version")))
}

/// The user will name the new version in a submit or an approval, which then asks no questions.
/// `user` is known only if the rebase has made a version.
fn warn_of_unseen_saves(
    context: &Context,
    named: &NamedDraft,
    rebased: &NamedDraft,
    user: Option<&str>,
) -> Result {
    let (versions, after) = (&named.draft.versions, rebased.version().number);
    let is_foreign =
        |it: &DraftVersion| it.actor.person() != user.unwrap_or(versions[0].actor.person());
    let warn = |what: String| {
        context.ui.note(format_args!(
            "warning: {after} {what} `trunkline draft diff {after}` before you approve or submit it"
        ));
    };
    let mut known = named.version();
    if named.named_version.is_none() {
        known = versions.iter().find(|it| it.number == known.saved_as()).unwrap_or(known);
        if known.number != versions[0].number && is_foreign(known) {
            warn(format!(
                "has the files of {}, which {} has saved; read",
                known.number,
                actor_text(&known.actor)
            ));
        }
    }
    let is_unseen = |it: &DraftVersion| user.is_none() || is_foreign(it);
    if let Some(DraftVersion { number, actor, .. }) =
        rebased.merged_amendment(context, known, is_unseen)?
    {
        let saver = actor_text(&actor);
        warn(format!(
            "also has the changes of {number}, which {saver} has saved beneath it; read them and"
        ));
    }
    Ok(())
}
