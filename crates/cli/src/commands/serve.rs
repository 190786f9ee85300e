use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::Context as _;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use trunkline_cluster::{local, needs_bootstrap, read_node_config};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::signals::stop_requests;

/// openraft warns on every retry to a dead peer, and the storage engines log routine work.
const LOG_FILTER: &str = "warn,trunkline=info,openraft=off";

/// Run one node of a cluster in the foreground
///
/// SIGTERM stops the node gracefully: a leader hands over its role first, and running requests
/// finish.
///
/// The node logs to standard error, as JSON lines or, on a terminal, as text. TRUNKLINE_LOG sets
/// the level, for example `warn,trunkline=debug`.
#[derive(clap::Args)]
pub struct Args {
    /// The kind of node
    role: NodeRole,
    /// The node's `node.toml`, as `init` writes it; relative paths in it start at its folder
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum NodeRole {
    /// A replica, which orders lands and holds the history
    Replica,
    /// A regional cache, which serves the reads of one region
    Cache,
    /// A Git gateway, which serves Git clients
    Git,
    /// A search node, which answers `grep`
    Search,
}

impl Args {
    /// The settings for the node's async runtime.
    pub fn runtime(&self) -> tokio::runtime::Builder {
        /// A busy worker looks at the sockets after this many tasks. Tokio's default of 61 suits short
        /// tasks, but a cache's tasks each send hundreds of KiB while lands wait. See journal entry 244.
        const CACHE_TASKS_BETWEEN_POLLS: u32 = 4;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        if matches!(self.role, NodeRole::Cache) {
            runtime.event_interval(CACHE_TASKS_BETWEEN_POLLS);
        }
        runtime
    }
}

pub async fn run(context: &Context, Args { role, config: file }: Args) -> Result {
    let stop = stop_requests()?;
    let file = file.canonicalize().with_context(|| format!("cannot use {}", file.display()))?;
    std::env::set_current_dir(file.parent().unwrap_or(&file))?;
    // The file is never closed, so the lock lasts exactly as long as the process.
    std::mem::forget(local::claim(&file)?);
    let _flush_on_drop = start_logging(context.ui.is_json() || !io::stderr().is_terminal())?;
    let role_name = format!("{role:?}").to_lowercase();
    tracing::info!(role = role_name, config = %file.display(), version = env!("CARGO_PKG_VERSION"), "starting");
    match role {
        NodeRole::Cache => {
            trunkline_node::run_regional_cache(read_node_config(&file)?, stop).await?
        }
        NodeRole::Git => trunkline_node::run_git_gateway(read_node_config(&file)?, stop).await?,
        NodeRole::Search => trunkline_node::run_search_node(read_node_config(&file)?, stop).await?,
        NodeRole::Replica => {
            let config: trunkline_node::ReplicaConfig = read_node_config(&file)?;
            if needs_bootstrap(&file, &config.data_dir) {
                tracing::warn!(
                    "no data: if the cluster is new, run `trunkline cluster bootstrap` first"
                );
            }
            trunkline_node::run_replica(config, stop).await.map_err(CommandError::failed)?;
        }
    }
    tracing::info!("stopped");
    Ok(())
}

/// Lines are dropped while their reader is far behind, because a stalled reader must not stop the node.
fn start_logging(as_json: bool) -> Result<WorkerGuard> {
    const WAITING_LINES_MAX: usize = 16_384;
    let filter = std::env::var("TRUNKLINE_LOG").unwrap_or_else(|_| LOG_FILTER.to_owned());
    let filter: Targets = (filter.parse())
        .map_err(|cause| CommandError::usage(format!("TRUNKLINE_LOG is {filter:?}: {cause}")))?;
    // A blocked write must not hold the lock of standard error, which a panic needs.
    let stderr = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES_MAX).finish(stderr);
    let lines = tracing_subscriber::fmt::layer().with_writer(writer);
    let lines = if as_json {
        lines.json().flatten_event(true).with_span_list(false).boxed()
    } else {
        lines.boxed()
    };
    tracing_subscriber::registry().with(filter).with(lines).init();
    Ok(guard)
}
