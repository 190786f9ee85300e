use trunkline_protocol::{DraftAction, ErrorCode};

use crate::context::Context;
use crate::drafts::{DraftArg, readiness};
use crate::error::Result;

/// Merge a draft, and the drafts beneath it, onto the head
///
/// The server does the merge, and a clean merge keeps the approvals and the results of checks. If
/// the merge conflicts, nothing changes and the command exits with code 3. No working copy changes.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
}

pub fn run(context: &Context, args: Args) -> Result {
    let named = args.draft.find(context)?;
    let before = named.draft.newest().number;
    let draft = named.update(context, DraftAction::Rebase).map_err(|error| match error.code() {
        Some(ErrorCode::Conflict) => error.hint(format!(
            "in a working copy, run `trunkline draft take {before}` and `trunkline pull`, resolve \
             the conflicts, and run `trunkline draft save`"
        )),
        _ => error,
    })?;
    let (after, base) = (draft.newest().number, draft.newest().base);
    let outcome = match after == before {
        true => format!("{before} needs no rebase."),
        false => format!("Rebased {before} onto trunk {base} as {after}."),
    };
    context.ui.result(&draft, format_args!("{outcome}\n{}", readiness(&draft)))
}
