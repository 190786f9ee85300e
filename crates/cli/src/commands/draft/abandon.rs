use trunkline_protocol::DraftAction;

use crate::context::Context;
use crate::drafts::{DraftArg, version_line};
use crate::error::Result;

/// Give up a draft
///
/// The draft's versions stay readable until they expire, and saving the draft again reopens it. No
/// working copy changes.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
}

pub fn run(context: &Context, args: Args) -> Result {
    let draft = args.draft.find(context)?.update(context, DraftAction::Abandon)?;
    let newest = draft.newest();
    context
        .ui
        .result(&draft, format_args!("Abandoned {}", version_line(newest.number, &newest.message)))
}
