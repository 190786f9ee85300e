mod accept_data_loss;
mod bootstrap;
mod change;
mod rewrite_record;
mod status;

use std::path::Path;

use trunkline_client::Client;
use trunkline_cluster::ClusterFolder;

use crate::context::Context;
use crate::error::Result;

/// Show the cluster's status, or add, remove and restart its nodes
///
/// The cluster keeps accepting changes meanwhile. Each change rewrites the cluster folder that
/// `init` or `up` created. If `up` runs the cluster, the command also starts and stops the
/// processes. Otherwise it lists what you must do on each machine.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Status(status::Args),
    Bootstrap(bootstrap::Args),
    #[command(flatten)]
    Change(change::Change),
    RewriteRecord(rewrite_record::Args),
    AcceptDataLoss(accept_data_loss::Args),
}

pub async fn run(context: &Context, args: Args) -> Result {
    match args.action {
        Action::Status(args) => status::run(context, args).await,
        Action::Bootstrap(args) => bootstrap::run(context, args).await,
        Action::Change(change) => change::run(context, change).await,
        Action::RewriteRecord(args) => rewrite_record::run(context, args).await,
        Action::AcceptDataLoss(args) => accept_data_loss::run(context, args).await,
    }
}

/// Tells a cluster folder that its cluster has answered. Without `dir`, that is the folder of the
/// settings file. The command has done its work by now, so a failure is only a warning.
pub(super) async fn note_running(context: &Context, client: &Client, dir: Option<&Path>) {
    let Some(dir) = dir.or_else(|| context.settings().ok()?.config_dir.as_deref()) else { return };
    if let Err(error) = ClusterFolder::note_running(dir, client.trunk()).await {
        context.ui.note(format!(
            "Warning: cannot delete the files `node.bootstrap` in {} ({error:#}). Delete them, because \
             the cluster has started.",
            dir.display()
        ));
    }
}
