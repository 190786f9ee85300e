use std::process::Child;
use std::time::Duration;

use console::style;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::context::Context;
use crate::error::Result;
use crate::local::{self, ClusterDir, Shape};
use crate::plan::{NodeFolder, Plan};
use crate::settings::default_cluster_dir;
use crate::signals::stop_requests;
use crate::ui::Ui;

/// Run a cluster on this machine
///
/// Each node is a process on a loopback port. The first run creates the cluster. Any later run
/// starts the nodes that are not running and leaves the others alone; nothing else restarts a node.
///
/// `D/cluster.json` lists the URL, an administrator's token, and each node's pid, data folder and
/// command line. `D/NAME/node.log` is a node's log.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    #[command(flatten)]
    shape: Shape,
    /// Return once a land would be accepted, rather than run until interrupted
    #[arg(long)]
    detach: bool,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let dir = args.dir.path();
    // Before anything is created, so that a taken port or a bad flag changes nothing.
    let new = Plan::open(&dir)?.is_none().then(|| args.shape.describe(&dir)).transpose()?;
    std::fs::create_dir_all(&dir)?;
    let lock = local::lock(&dir)?;
    let plan = match Plan::open(&dir)? {
        Some(plan) => args.shape.check_against(&plan.description).map(|()| plan)?,
        None => Plan::write(&dir, new.map_or_else(|| args.shape.describe(&dir), Ok)?)?,
    };
    let stop = if args.detach { CancellationToken::new() } else { stop_requests()? };
    let started = stop.run_until_cancelled(local::start(&plan, &context.ui)).await;
    let manifest = local::publish(&plan)?;
    drop(lock);
    if let Some(children) = started.transpose()? {
        context.ui.result(&manifest, welcome(&plan))?;
        context.ui.flush()?;
        if args.detach {
            return Ok(());
        }
        context.ui.note("\nUse another terminal for those. Ctrl-C here stops the cluster.");
        stop.run_until_cancelled(watch(&context.ui, plan.nodes(), children)).await;
    }
    let _lock = local::lock(&dir)?;
    local::stop(&plan)?;
    Ok(())
}

/// Tells of nodes that die, and returns when none is left.
async fn watch(ui: &Ui, nodes: Vec<NodeFolder>, mut children: Vec<Child>) {
    let mut were_running = vec![true; nodes.len()];
    while were_running.contains(&true) {
        sleep(Duration::from_millis(200)).await;
        children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        for (node, was_running) in nodes.iter().zip(&mut were_running) {
            let is_running = local::is_running(node);
            if std::mem::replace(was_running, is_running) && !is_running {
                ui.note(format_args!("{} has stopped; see {}", node.name, node.log().display()));
            }
        }
    }
}

fn welcome(plan: &Plan) -> String {
    let quoted =
        |path: &std::path::Path| format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"));
    let (mut setup, mut down) = (String::new(), "trunkline down".to_owned());
    if default_cluster_dir().canonicalize().ok().as_ref() != Some(&plan.dir) {
        setup = format!("  export TRUNKLINE_CONFIG={}\n", quoted(&plan.settings_file()));
        down += &format!(" --dir {}", quoted(&plan.dir));
    }
    format!(
        "{} at {}\n\nTo bring in a Git repository, check out a part of it and land an edit:\n\n\
         {setup}  trunkline import git PATH/TO/REPOSITORY\n  trunkline ls\n  \
         trunkline checkout work SOME/FOLDER\n  cd work     # and edit something\n  \
         trunkline land -m 'My first change'\n\nTo stop it: {down}",
        style("Trunkline is up").green().bold(),
        plan.description.client_url(),
    )
}
