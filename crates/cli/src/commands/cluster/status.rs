use std::path::PathBuf;

use console::style;
use futures::future::join_all;
use indicatif::HumanBytes;
use serde::Serialize;
use serde_json::json;
use trunkline_client::{Client, metric_value};
use trunkline_model::Seq;
use trunkline_protocol::{AdminReply, AdminRequest, NodeRole, Seat};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::plan::Plan;
use crate::render::table;
use crate::survey::{Surveyed, survey};

/// Show the leader, each node's lag, the write-behind backlog and the caches' hit rates
///
/// It finds the replicas and the rest of the region through the nodes that the settings name.
#[derive(clap::Args)]
pub struct Args {
    /// Show every node of the cluster in this folder, as its administrator
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

#[derive(Default, Serialize)]
struct Row {
    name: Option<String>,
    url: String,
    /// `None` if it does not answer.
    role: Option<NodeRole>,
    ready: bool,
    head: Option<Seq>,
    /// Lands behind the newest head of any node.
    lag: Option<u64>,
    /// Of a cache: the share of objects that it had in memory, since it started.
    hit_rate: Option<f64>,
    /// Of a replica: contents that the blob store does not hold yet.
    backlog_objects: Option<u64>,
    backlog_bytes: Option<u64>,
    problem: Option<String>,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let plan = args.dir.as_deref().map(Plan::open).transpose()?;
    let (client, urls) = match &plan {
        None => (context.client()?, context.settings()?.urls()?),
        Some(Some(plan)) => (plan.client()?, plan.nodes().into_iter().map(|n| n.url).collect()),
        Some(None) => return Err(CommandError::failed("there is no cluster in that folder")),
    };
    let nodes = survey(&client, &urls).await;
    if nodes.iter().all(|node| node.status.is_err()) {
        nodes[0].status.clone()?;
    }
    let mut rows = join_all(nodes.into_iter().map(|node| describe(&client, node))).await;
    let head = rows.iter().filter_map(|row| row.head).max().unwrap_or_default();
    let described = plan.flatten().map(|plan| plan.nodes()).unwrap_or_default();
    for row in &mut rows {
        row.lag = row.head.map(|own| head.0 - own.0);
        let listed = described.iter().find(|node| node.url == row.url);
        row.name = row.name.take().or(listed.map(|node| node.name.clone()));
    }
    // A deposed leader may not know it yet, but it falls behind.
    let leader =
        rows.iter().filter(|row| row.role == Some(NodeRole::Leader)).max_by_key(|row| row.head);
    let seats = match leader {
        Some(leader) => seats(&client, &leader.url).await,
        None => None,
    };
    let name = leader.and_then(|leader| leader.name.as_deref());
    let body = json!({"trunk": client.trunk(), "head": head, "leader": name, "nodes": rows, "seats": seats});
    context.ui.result(&body, text(head, leader, &rows, seats.as_deref()))
}

async fn describe(client: &Client, Surveyed { url, status, .. }: Surveyed) -> Row {
    let status = match status {
        Ok(status) => status,
        Err(error) => return Row { url, problem: Some(error.message), ..Row::default() },
    };
    let metrics = client.metrics(&url).await.unwrap_or_default();
    let metric = |name| metric_value(&metrics, name);
    let hits = metric("trunkline_cache_hits_total").unwrap_or(0.0);
    let asked = hits + metric("trunkline_cache_misses_total").unwrap_or(0.0);
    Row {
        name: Some(status.name),
        url,
        role: Some(status.role),
        ready: status.ready,
        head: Some(status.head),
        lag: None,
        hit_rate: (asked > 0.0).then(|| hits / asked),
        backlog_objects: metric("trunkline_write_behind_backlog").map(|count| count as u64),
        backlog_bytes: metric("trunkline_write_behind_backlog_bytes").map(|bytes| bytes as u64),
        problem: (!status.ready).then(|| {
            format!("waiting for {}", status.waiting_for.as_deref().unwrap_or("a leader"))
        }),
    }
}

/// `None` without an administrator's token.
async fn seats(client: &Client, leader_url: &str) -> Option<Vec<Seat>> {
    match client.only(leader_url).ok()?.admin(AdminRequest::ListSeats).await {
        Ok(AdminReply::Seats(seats)) => Some(seats),
        _ => None,
    }
}

fn text(head: Seq, leader: Option<&Row>, rows: &[Row], seats: Option<&[Seat]>) -> String {
    let titles = ["NODE", "ROLE", "HEAD", "LAG", "HITS", "URL", ""];
    let mut lines = vec![titles.map(|title| style(title).bold().to_string()).to_vec()];
    lines.extend(rows.iter().map(cells));
    let mut text = match leader {
        None => format!("Head {head}. {}", style("There is no leader, so nothing can land.").red()),
        Some(leader) => format!(
            "Head {head}. Waiting for the blob store: {} objects, {}.",
            leader.backlog_objects.unwrap_or(0),
            HumanBytes(leader.backlog_bytes.unwrap_or(0))
        ),
    };
    if let Some(seats) = seats {
        let name =
            |seat: &Seat| format!("{}{}", seat.name, if seat.is_voter { "" } else { " (joining)" });
        text += &format!("\nMembers: {}.", Vec::from_iter(seats.iter().map(name)).join(", "));
    }
    format!("{text}\n\n{}", table(&lines))
}

fn cells(row: &Row) -> Vec<String> {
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
        Some(row.url.clone()),
        row.problem.clone().or(Some(String::new())),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".to_owned())).to_vec()
}
