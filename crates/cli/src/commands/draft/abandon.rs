use trunkline_protocol::DraftAction;

use crate::context::Context;
use crate::drafts::{DraftArg, version_line};
use crate::error::Result;
use crate::working_copy::CurrentWorkingCopy;

/// Give up a draft
///
/// The draft's versions stay readable until they expire, and saving the draft again reopens it. No
/// working copy changes, so run `trunkline drop` to remove the commit. Until then, `land` refuses, and so
/// does a save of other commits on top of it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
}

pub fn run(context: &Context, args: Args) -> Result {
    let draft = args.draft.find(context)?.update(context, DraftAction::Abandon)?;
    let newest = draft.newest();
    if let Ok(current) = CurrentWorkingCopy::here(context)
        && let Ok(mut working_copy) = current.open()
        && working_copy.stack().iter().any(|it| it.change_id == draft.id)
    {
        working_copy.withdraw_land_of(&draft.id)?;
        context.ui.note("Its commit stays in your stack until you run `trunkline drop`.");
    }
    context
        .ui
        .result(&draft, format_args!("Abandoned {}", version_line(newest.number, &newest.message)))
}
