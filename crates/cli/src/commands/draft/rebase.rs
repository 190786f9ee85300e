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
    // The user will name the new version in a submit or an approval, which then asks no questions.
    let is_foreign = |it: &DraftVersion| *after == before || it.actor.person() != rebaser.person();
    if let Some(amendment) = rebased.merged_amendment(context, known, is_foreign)? {
        context.ui.note(format_args!(
            "warning: {after} also has the changes of {}, which {} has saved beneath it; read them \
             and `trunkline draft diff {after}` before you approve or submit it",
            amendment.number,
            actor_text(&amendment.actor)
        ));
    }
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
