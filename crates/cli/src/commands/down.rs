use serde_json::json;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::local::{self, ClusterDir};
use crate::plan::Plan;

/// Stop the cluster that `up` started
///
/// Its data stays, and `up` starts it again.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
}

pub fn run(context: &Context, args: Args) -> Result {
    let dir = args.dir.path();
    let plan = Plan::open(&dir)?.ok_or_else(|| {
        CommandError::failed(format!("there is no cluster in {}", dir.display()))
            .hint("pass the `--dir` that `trunkline up` was given")
    })?;
    let _lock = local::lock(&dir)?;
    let count = local::stop(&plan)?;
    let text = format!("Stopped {count} of {} nodes.", plan.nodes().len());
    context.ui.result(&json!({"stopped": count}), text)
}
