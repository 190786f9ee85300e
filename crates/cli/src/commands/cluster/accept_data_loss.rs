use serde_json::json;
use trunkline_cluster::{DataLossPlan, GivenUpReplica, local};

use crate::cluster::ClusterDir;
use crate::context::Context;
use crate::error::{CommandError, Result};

/// Found a new trunk on the best surviving replica, after a majority is lost for good
///
/// Changes that only the missing replicas hold are lost, even if they were acknowledged. First start
/// every replica that is left, and make sure that the others are switched off. The command is refused
/// while the cluster has a leader, or while a blob store is down. Without `--yes` it only says which
/// replica it would continue from, and whose data it would give up.
///
/// The cluster gets a new trunk id and new keys, as after a restore. It refuses every old token, and
/// working copies need `pull --reattach`.
///
/// The command rewrites the cluster folder that `init` or `up` created. If `up` runs the cluster, it
/// also restarts the nodes. Otherwise you must copy each node's folder to its machine again.
#[derive(clap::Args)]
pub struct Args {
    /// Confirm that acknowledged lands may be lost
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    dir: ClusterDir,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let (cluster, _lock) = args.dir.open()?;
    let plan = DataLossPlan::prepare(&cluster).await?;
    let survivor = &plan.survivor;
    for (name, head) in &plan.heads {
        context.ui.note(match head {
            Some(head) => format!("{name} has applied the lands up to {head}."),
            None => format!(
                "{name} runs an older version, which checks neither its peers nor its blob store."
            ),
        });
    }
    for GivenUpReplica { name, silence } in &plan.given_up {
        context.ui.note(match silence {
            Some(reason) => format!("{name} does not answer, so its data is given up: {reason}"),
            None => format!("{name} has an empty or damaged state, so its data is given up."),
        });
    }
    if !args.yes {
        plan.note_shown(&cluster)?;
        let warning =
            format!("this would continue from {survivor}, and can lose acknowledged lands");
        return Err(CommandError::usage(warning)
            .hint("read `trunkline cluster accept-data-loss --help`, then pass `--yes`"));
    }
    let trunk = plan.carry_out(&cluster).await?;
    let next_step = match local::is_local(&cluster) {
        true => String::new(),
        false => format!(
            "Copy each node's folder from {} to its machine, and restart the node. Begin with \
             {survivor}, and keep its data.\n",
            cluster.dir.display()
        ),
    };
    context.ui.result(
        &json!({"trunk": trunk, "survivor": survivor}),
        format_args!(
            "The new trunk {trunk} continues from {survivor}.\n{next_step}Every old token is void. \
             The new admin token is in {}.\nCreate new tokens, and run `trunkline pull --reattach` in \
             each working copy. Any hooks are paused; see `trunkline hook list`.",
            cluster.settings_file().display()
        ),
    )
}
