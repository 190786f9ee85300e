use std::path::PathBuf;

use console::style;
use indicatif::HumanBytes;
use serde_json::json;
use trunkline_cluster::{ClusterFolder, ClusterStatus, NodeStatus};
use trunkline_protocol::MemberInfo;

use super::note_running;
use crate::context::Context;
use crate::error::Result;
use crate::render::table;

/// Show the leader, each node's lag and version, the blob store's backlog and the caches' hit rates
///
/// The command asks the nodes that your settings name, and through them finds the replicas and the
/// other caches of the region.
#[derive(clap::Args)]
pub struct Args {
    /// Show every node of the cluster in this folder, using the folder's admin token
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let (client, status) = match &args.dir {
        Some(dir) => {
            let cluster = ClusterFolder::open_existing(dir)?;
            (cluster.client()?, ClusterStatus::of_folder(&cluster).await?)
        }
        None => {
            let client = context.client()?;
            let status = ClusterStatus::gather(&client, &context.settings()?.urls()?).await?;
            (client, status)
        }
    };
    let ClusterStatus { head, nodes, members, .. } = &status;
    if members.is_some() {
        note_running(context, &client, args.dir.as_deref()).await;
    }
    let leader = status.leader().and_then(|leader| leader.name.as_deref());
    let body = json!({
        "trunk": client.trunk(), "head": head, "leader": leader, "nodes": nodes, "members": members,
        "feature_level": status.feature_level(),
    });
    context.ui.result(&body, text(&status))
}

fn text(status: &ClusterStatus) -> String {
    let ClusterStatus { head, nodes, members, .. } = status;
    let titles = ["NODE", "ROLE", "HEAD", "LAG", "HITS", "VERSION", "URL", ""];
    let mut lines = vec![titles.map(|title| style(title).bold().to_string()).to_vec()];
    lines.extend(nodes.iter().map(cells));
    let mut text = match status.leader() {
        None if status.has_unseen_leader => {
            format!("Head {head}. There is a leader, but it has not answered this command.")
        }
        None => format!("Head {head}. {}", style("There is no leader, so nothing can land.").red()),
        Some(leader) => format!(
            "Head {head}. Waiting for the blob store: {} objects, {}.",
            leader.backlog_objects.unwrap_or(0),
            HumanBytes(leader.backlog_bytes.unwrap_or(0))
        ),
    };
    if let Some(stores) = status.leader().and_then(describe_stores) {
        text += &format!("\n{stores}");
    }
    if status.leader().is_some_and(|leader| !leader.store_checked) {
        text +=
            "\nThe blob store was not checked, which takes an admin token and an upgraded leader.";
    }
    for node in nodes {
        if let Some((name, problem)) = node.name.as_ref().zip(node.store_problem.as_ref()) {
            text += &format!(
                "\n{}",
                style(format!("{name} cannot read a blob store: {problem}")).red()
            );
        }
    }
    if let Some(members) = members {
        let name = |member: &MemberInfo| {
            format!("{}{}", member.name, if member.is_voter { "" } else { " (joining)" })
        };
        text += &format!("\nMembers: {}.", Vec::from_iter(members.iter().map(name)).join(", "));
    }
    if let Some(level) = status.feature_level() {
        text += &format!("\nFeature level {level}.");
        let is_newer = |node: &&NodeStatus| node.supported_feature_level > Some(level);
        let newer = Vec::from_iter(nodes.iter().filter(is_newer).flat_map(|it| it.name.as_deref()));
        if !newer.is_empty() {
            let newer = newer.join(", ");
            text += &format!(" It rises when every member is upgraded. Upgraded so far: {newer}.");
        }
    }
    format!("{text}\n\n{}", table(&lines))
}

fn describe_stores(leader: &NodeStatus) -> Option<String> {
    let reach = match leader.stores_up? {
        [true, true] => style("Both blob stores are up."),
        [false, true] => style("The first blob store is down.").red(),
        [true, false] => style("The second blob store is down.").red(),
        [false, false] => style("Both blob stores are down.").red(),
    };
    let copies = match leader.single_copies? {
        true => {
            style("Some contents may be in only one. The leader copies them while both are up.")
                .red()
        }
        false => style("Every content is in both, or still on the replicas."),
    };
    Some(format!("{reach} {copies}"))
}

fn cells(row: &NodeStatus) -> Vec<String> {
    let role = match row.role {
        None => style("down".to_owned()).red(),
        Some(role) if row.ready => style(format!("{role:?}").to_lowercase()).green(),
        Some(role) => style(format!("{role:?}").to_lowercase()).yellow(),
    };
    let cells = [
        row.name.clone(),
        Some(role.to_string()),
        row.head.map(|head| head.to_string()),
        row.lag.map(|lag| lag.to_string()),
        row.hit_rate.map(|rate| format!("{:.1}%", 100.0 * rate)),
        row.version.clone(),
        Some(row.url.clone()),
        row.problem.clone().or(Some(String::new())),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".to_owned())).to_vec()
}
