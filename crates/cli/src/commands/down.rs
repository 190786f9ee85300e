use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::local::{self, ClusterDir};

/// Stop the cluster that `up` started
///
/// Its data stays, and `up` starts it again.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (plan, _lock) = args.dir.open()?;
    let count = local::stop(&plan)?;
    let text = format!("Stopped {count} of {} nodes.", plan.nodes().len());
    context.ui.result(&json!({"stopped": count}), text)
}
