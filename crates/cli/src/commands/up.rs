use std::fs::{self, File};
use std::path::Path;
use std::process::Child;
use std::time::Duration;

use anyhow::Context as _;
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
    let (plan, lock) = open_or_create(&dir, &args.shape)?;
    let stop = if args.detach { CancellationToken::new() } else { stop_requests()? };
    let was_running = plan.nodes().iter().any(local::is_running);
    let started = stop.run_until_cancelled(local::start(&plan, &context.ui)).await;
    let manifest = local::publish(&plan)?;
    drop(lock);
    let serve = async {
        let Some(children) = started.transpose()? else { return Ok(()) };
        context.ui.result(&manifest, welcome(&plan, &plan.web_link()?))?;
        context.ui.flush()?;
        if !args.detach {
            context.ui.note("\nUse another terminal for those. Ctrl-C here stops the cluster.");
            stop.run_until_cancelled(watch(&context.ui, plan.nodes(), children)).await;
        }
        Ok(())
    };
    let outcome = serve.await;
    // A failure leaves alone a cluster that another run had started.
    if !args.detach && (outcome.is_ok() || !was_running) {
        let _lock = local::lock(&dir)?;
        local::stop(&plan)?;
    }
    outcome
}

/// A taken port or a bad flag changes nothing.
fn open_or_create(dir: &Path, shape: &Shape) -> Result<(Plan, File)> {
    let is_new_folder = !dir.exists();
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let lock = local::lock(dir)?;
    if let Some(plan) = Plan::open(dir)? {
        return shape.check_against(&plan.description).map(|()| (plan, lock));
    }
    let description = shape.describe(dir);
    if description.is_err() && is_new_folder {
        let _ = fs::remove_dir(dir);
    }
    Ok((Plan::write(dir, description?)?, lock))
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

fn welcome(plan: &Plan, web_link: &str) -> String {
    let quoted = |path: &Path| format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"));
    let (mut setup, mut down) = (String::new(), "trunkline down".to_owned());
    if default_cluster_dir().canonicalize().ok().as_ref() != Some(&plan.dir) {
        setup = format!("  export TRUNKLINE_CONFIG={}\n", quoted(&plan.settings_file()));
        down += &format!(" --dir {}", quoted(&plan.dir));
    }
    format!(
        "{} at {}\n\nTo see it in a browser:\n\n  {web_link}\n\n\
         To bring in a Git repository, check out a part of it and land an edit:\n\n\
         {setup}  trunkline import git PATH/TO/REPOSITORY\n  trunkline ls\n  \
         trunkline checkout work SOME/FOLDER\n  cd work     # and edit something\n  \
         trunkline land -m 'My first change'\n\nTo stop it: {down}",
        style("Trunkline is up").green().bold(),
        plan.description.client_url(),
    )
}
