use std::fmt::Write;
use std::path::PathBuf;

use serde_json::{Value, json};
use trunkline_cluster::{ClusterFolder, NodeFolder, has_bootstrap_file};

use crate::context::Context;
use crate::error::Result;

/// Prepare a cluster that runs on several machines
///
/// The command reads a description such as deploy/cluster.toml. It creates keys, certificates, an
/// admin token, and one folder to copy to each node's machine. It starts no node.
///
/// It also labels the blob store as this cluster's, so run it on a machine that can write to that store.
///
/// If you run it again on the same folder with a changed description, it keeps the trunk and its
/// keys and rewrites the nodes' folders. It refuses a description that lacks one of the cluster's
/// replicas. Keep the folder secret, because its keys give full access.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's description, in TOML
    #[arg(value_name = "FILE")]
    description: PathBuf,
    /// The cluster folder to write
    #[arg(long, value_name = "D")]
    dir: PathBuf,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let (cluster, notes) = ClusterFolder::init(&args.dir, &args.description).await?;
    for note in notes {
        context.ui.note(note);
    }
    let mut text = "Copy each node's folder to its machine, and run this in it:\n".to_owned();
    for node in cluster.nodes() {
        let _ = writeln!(text, "\n{} on {}", node.folder.display(), node.host.0);
        if has_bootstrap_file(&node) {
            text += "  trunkline cluster bootstrap --config node.toml    # only before the first start\n";
        }
        let _ = writeln!(text, "  trunkline serve {} --config node.toml", node.role());
    }
    let settings = cluster.settings_file().display().to_string();
    let _ = write!(text, "\nThen, as the administrator: export TRUNKLINE_CONFIG={settings}");
    let nodes: Value = cluster.nodes().iter().map(node_json).collect();
    context.ui.result(&json!({"config": settings, "nodes": nodes}), text)
}

fn node_json(node: &NodeFolder) -> Value {
    json!({
        "name": node.name,
        "role": node.role(),
        "url": node.url,
        "folder": node.folder.to_string_lossy(),
        "needs_bootstrap": has_bootstrap_file(node),
    })
}
