use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::plan;

/// Create the data of one of a new cluster's first replicas
///
/// Run it once on each of them, between `init` and the first `serve`. It is never needed again: a
/// replica that starts on an empty disk later copies its data from the others.
#[derive(clap::Args)]
pub struct Args {
    /// The replica's `node.toml`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let progress = context.ui.progress("Founding", None);
    plan::found(&args.config).await?;
    drop(progress);
    context.ui.result(&json!({"founded": true}), "Founded. Now start it with `trunkline serve`.")
}
