use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::Result;

/// Create the data of one of a new cluster's first replicas
///
/// Run this once on each of those replicas, after `init` and before the first `serve`. It is never
/// needed again: a replica that starts on an empty disk later copies its data from the others.
#[derive(clap::Args)]
pub struct Args {
    /// The replica's `node.toml`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let progress = context.ui.progress("Bootstrapping", None);
    trunkline_cluster::bootstrap(vec![args.config], &|message| progress.set_message(message))
        .await?;
    drop(progress);
    context.ui.result(
        &json!({"bootstrapped": true}),
        "Bootstrapped. Now start it with `trunkline serve`.",
    )
}
