mod abandon;
mod diff;
mod list;
mod rebase;
mod save;
mod show;
mod take;

use trunkline_model::{DraftChange, Layer, VersionNumber};

use crate::context::Context;
use crate::error::Result;

/// Save your commits for review and testing, and look at the drafts of others
///
/// A draft is a change that has not landed. Each save makes a version, numbered `d1`, `d2` and so
/// on, which anyone can read with `--at d7`. A draft expires five to six weeks after its last save.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Save(save::Args),
    List(list::Args),
    Show(show::Args),
    Diff(diff::Args),
    Rebase(rebase::Args),
    Abandon(abandon::Args),
    Take(take::Args),
}

pub fn run(context: &Context, args: Args) -> Result {
    match args.action {
        Action::Save(args) => save::run(context, args),
        Action::List(args) => list::run(context, args),
        Action::Show(args) => show::run(context, args),
        Action::Diff(args) => diff::run(context, args),
        Action::Rebase(args) => rebase::run(context, args),
        Action::Abandon(args) => abandon::run(context, args),
        Action::Take(args) => take::run(context, args),
    }
}

/// The changes of a version whose contents are about to be read. Fails if those have expired.
fn readable_changes(context: &Context, version: VersionNumber) -> Result<Vec<DraftChange>> {
    let client = context.client()?;
    context.block_on(async {
        client.layer_base(Layer::Draft(version)).await?;
        Ok(client.draft_changes(version).await?)
    })
}
