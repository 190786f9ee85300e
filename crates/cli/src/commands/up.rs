use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;

use clap::value_parser;
use console::style;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use trunkline_cluster::local::{self, LocalLayout, StartedNodes};
use trunkline_cluster::{ClusterFolder, FolderLock, NodeFolder, read_sign_in, read_store};

use crate::cluster::ClusterDir;
use crate::context::Context;
use crate::error::Result;
use crate::settings::default_cluster_dir;
use crate::signals::stop_requests;
use crate::ui::Ui;

/// Run a cluster on this machine
///
/// Each node is a process on a loopback port. The first run creates the cluster. A later run starts
/// the nodes that are not running and leaves the others alone. A node that dies is not restarted
/// automatically.
///
/// The file `D/cluster.json` lists the URL, an admin token, and each node's pid, data folder and
/// command line. A node's log is in `D/NAME/node.log`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// The number of replicas [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=9))]
    replicas: Option<u16>,
    /// The number of caches in each region [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=64))]
    caches: Option<u16>,
    /// The number of regions [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=16))]
    regions: Option<u16>,
    /// The number of Git gateways [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=16))]
    git_gateways: Option<u16>,
    /// The number of search nodes [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=16))]
    search_nodes: Option<u16>,
    /// The first port; each replica takes two and each other node one; 0 picks free ports [default: 7400]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// Use TLS, with a certificate authority that is created for this cluster
    #[arg(long)]
    tls: bool,
    /// Have each cache fetch its share of all files at the head when it starts
    #[arg(long)]
    warm: bool,
    /// A TOML file whose `[store.s3]` table names a bucket as the blob store [default: D/blobs]
    #[arg(long, value_name = "FILE")]
    store: Option<PathBuf>,
    /// A TOML file whose `[sign_in]` table names the identity providers of people and workloads
    #[arg(long, value_name = "FILE")]
    sign_in: Option<PathBuf>,
    /// Return as soon as the cluster accepts changes, and leave it running in the background
    #[arg(long)]
    detach: bool,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let dir = args.dir.path();
    let Args { replicas, caches, regions, git_gateways, search_nodes, port, tls, warm, .. } = args;
    let store = args.store.as_deref().map(read_store).transpose()?;
    let layout = LocalLayout {
        replicas,
        caches,
        regions,
        git_gateways,
        search_nodes,
        port,
        tls,
        warm,
        store,
        sign_in: args.sign_in.as_deref().map(read_sign_in).transpose()?,
    };
    let (mut cluster, lock) = local::open_or_create(&dir, &layout).await?;
    if let Some(note) = cluster.label_new_partner().await? {
        context.ui.note(note);
    }
    let stop = if args.detach { CancellationToken::new() } else { stop_requests()? };
    let was_running = cluster.nodes().iter().any(local::is_running);
    let progress = context.ui.progress("Starting", None);
    let show = |message| progress.set_message(message);
    let start = async {
        let mut started = local::start(&cluster, &show).await?;
        if local::add_first_search_nodes(&mut cluster, &layout)? {
            started.processes.extend(local::start(&cluster, &show).await?.processes);
        }
        Result::<_>::Ok(started)
    };
    let started = stop.run_until_cancelled(start).await;
    drop(progress);
    let manifest = local::publish(&cluster)?;
    drop(lock);
    let serve = async {
        let Some(StartedNodes { processes, not_ready }) = started.transpose()? else {
            return Ok(());
        };
        if !not_ready.is_empty() {
            context.ui.note(format_args!("Not ready yet: {}.", not_ready.join(", ")));
        }
        context.ui.result(&manifest, welcome(&cluster, &cluster.web_link().await?))?;
        context.ui.flush()?;
        if !args.detach {
            context.ui.note("\nUse another terminal for those. Ctrl-C here stops the cluster.");
            stop.run_until_cancelled(watch(&context.ui, &dir, processes)).await.transpose()?;
        }
        Ok(())
    };
    let outcome = serve.await;
    // If this run failed, it must not stop a cluster that another run had started.
    if !args.detach && (outcome.is_ok() || !was_running) {
        // Other commands may have changed the nodes meanwhile.
        let _lock = FolderLock::acquire(&dir)?;
        let cluster = ClusterFolder::open_existing(&dir).unwrap_or(cluster);
        local::stop(&cluster)?;
    }
    outcome
}

/// Returns when no node is left, and no other command is about to start one.
async fn watch(ui: &Ui, dir: &Path, mut children: Vec<Child>) -> Result {
    loop {
        let nodes = ClusterFolder::open_locked(dir)?.0.nodes();
        if !nodes.iter().any(local::is_running) {
            return Ok(());
        }
        report_stops(ui, nodes, &mut children).await;
    }
}

/// Reports each of these nodes that stops, and returns when none of them runs.
async fn report_stops(ui: &Ui, nodes: Vec<NodeFolder>, children: &mut Vec<Child>) {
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

fn welcome(cluster: &ClusterFolder, web_link: &str) -> String {
    let quoted = |path: &Path| format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"));
    let (mut setup, mut down) = (String::new(), "trunkline down".to_owned());
    if default_cluster_dir().canonicalize().ok().as_ref() != Some(&cluster.dir) {
        setup = format!("  export TRUNKLINE_CONFIG={}\n", quoted(&cluster.settings_file()));
        down += &format!(" --dir {}", quoted(&cluster.dir));
    }
    let git =
        cluster.git_clone_command().map(|clone| format!("To use it with Git:\n\n  {clone}\n\n"));
    format!(
        "{} at {}\n\nTo see it in a browser:\n\n  {web_link}\n\n\
         To bring in a Git repository, check out a part of it and land an edit:\n\n\
         {setup}  trunkline import git PATH/TO/REPOSITORY\n  trunkline ls\n  \
         trunkline checkout work SOME/FOLDER\n  cd work     # and edit something\n  \
         trunkline land -m 'My first change'\n\n{}To stop it: {down}",
        style("Trunkline is up").green().bold(),
        cluster.description.client_url(),
        git.unwrap_or_default(),
    )
}
