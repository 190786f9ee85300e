use trunkline_model::DraftVersion;
use trunkline_protocol::{Draft, DraftAction, ErrorCode};

use crate::context::Context;
use crate::drafts::{DraftArg, NamedDraft, actor_text, readiness, what_to_read};
use crate::error::{CommandError, Result};
use crate::working_copy::take_command;

/// Merge a draft, and the drafts beneath it, onto the head
///
/// The server does the merge, as `pull` would. Each file that it merges needs a new approval, unless
/// a policy lists it under `merge`. The checks then run again. If the merge conflicts, nothing changes and the command exits with code 3. No working copy changes.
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
    let (before, take) = (named.draft.newest().number, take_command(&named.draft.id));
    let draft = named.update(context, DraftAction::Rebase).map_err(|error| match error.code() {
        Some(ErrorCode::Conflict) => error.hint(format!(
            "in a working copy, run `{take}` and `trunkline pull`, resolve the conflicts that \
             each reports, and run `trunkline draft save`"
        )),
        _ => error,
    })?;
    refuse_later_save(&draft, known)?;
    let rebased = NamedDraft { draft, named_version: None };
    let DraftVersion { number: after, base, .. } = rebased.version();
    warn_of_unseen_saves(context, &named, &rebased)?;
    let outcome = match *after == before {
        true => format!("{before} needs no rebase."),
        false => format!("Rebased {before} onto {} as {after}.", context.named(*base)?),
    };
    context
        .ui
        .result(&rebased.draft, format_args!("{outcome}\n{}", readiness(&rebased.draft, *after)))
}

fn refuse_later_save(draft: &Draft, known: &DraftVersion) -> Result {
    let hint = format!("read {}, and rebase that version", what_to_read(draft.newest()));
    draft.refuse_save_since(known.number).map_err(|error| CommandError::from(error).hint(hint))
}

/// The user will name the new version in a submit or an approval, which then asks no questions.
fn warn_of_unseen_saves(context: &Context, named: &NamedDraft, rebased: &NamedDraft) -> Result {
    let (versions, after) = (&named.draft.versions, rebased.version().number);
    // The new version does not tell who the user is, because somebody else's rebase may have made it.
    let user = trunkline_auth::claimed_actor(context.settings()?.token()?)?;
    let is_foreign = |it: &DraftVersion| it.actor.person() != user.person();
    let warn = |what: String| {
        context.ui.note(format_args!(
            "warning: {after} {what} {} before you approve or submit it",
            what_to_read(rebased.version())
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
    if let Some(DraftVersion { number, actor, .. }) =
        rebased.merged_amendment(context, known, is_foreign)?
    {
        let saver = actor_text(&actor);
        warn(format!(
            "also has the changes of {number}, which {saver} has saved beneath it; read them and"
        ));
    }
    Ok(())
}
