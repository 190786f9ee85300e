use serde_json::json;
use trunkline_protocol::AdminRequest;

use crate::context::Context;
use crate::error::{CommandError, Result};

/// Go on with the replicas that are up, when the others will not come back
///
/// Lands that only the missing replicas hold are lost, even acknowledged ones, and their numbers
/// are given out again. Make sure that those replicas are down, and not merely cut off. It is
/// refused while there is a leader. Name a surviving replica with `--url`.
#[derive(clap::Args)]
pub struct Args {
    /// Confirm that acknowledged lands may be lost
    #[arg(long)]
    yes: bool,
}

pub async fn run(context: &Context, args: Args) -> Result {
    if !args.yes {
        return Err(CommandError::usage("this can lose acknowledged lands")
            .hint("read `trunkline cluster accept-data-loss --help`, then pass `--yes`"));
    }
    context.client()?.admin(AdminRequest::AcceptDataLoss).await?;
    let text =
        "The replicas that are up will now elect a leader. See docs/operations.md for what next.";
    context.ui.result(&json!({"accepted": true}), text)
}
