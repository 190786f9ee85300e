use std::path::PathBuf;

use serde_json::json;
use trunkline_daemon::calls::GetStatus;
use trunkline_daemon::{CacheLimits, Connection, Failure, Listeners, SharedCluster};

use crate::context::Context;
use crate::daemon;
use crate::error::{CommandError, Result};

/// Inspect, stop or share the node cache, which caches files for this machine
///
/// Each cache folder has its own node cache process. It starts when a command needs it, and exits
/// when its folder is removed.
///
/// A node cache that runs as root keeps file contents in memory, up to a quarter of the machine's
/// RAM. TRUNKLINE_CACHE_MEMORY_BYTES sets another limit when the node cache starts. A limit of 0
/// keeps all contents on the disk.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show whether the node cache is running; with --json, also show its metrics
    Status,
    /// Stop the node cache once its running requests have finished
    ///
    /// Checkouts are kept, and so are the compressed contents in the cache folder.
    Stop,
    /// Run a node cache in the foreground, for every user and container of this machine
    ///
    /// A command uses this node cache when TRUNKLINE_DAEMON names the socket. Each command gets
    /// only what its own token may read. The node cache talks only to the cluster in its own
    /// settings, and needs no token. Run it as root to give every job an overlay checkout. SIGTERM
    /// stops it.
    Run {
        /// Where to make the socket, with mode 0666
        #[arg(long, value_name = "SOCKET")]
        shared: PathBuf,
    },
    /// Be the node cache, on the socket that is standard input
    #[command(hide = true)]
    Serve,
}

const NOT_RUNNING: &str = "The node cache is not running.";

pub fn run(context: &Context, args: Args) -> Result {
    let (settings, ui) = (context.settings()?, &context.ui);
    let serve = |listeners| {
        let log = tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false);
        // It would report a full disk to the same full disk, and panic when that fails too.
        log.log_internal_errors(false).init();
        let limits = CacheLimits {
            capacity_bytes: settings.cache_bytes,
            memory_bytes: settings.cache_memory_bytes,
            peer_address: settings.peer_address,
        };
        Ok(trunkline_daemon::serve(&settings.cache_dir, limits, listeners)?)
    };
    match args.action {
        Action::Status => {
            let ask = || {
                let running = Connection::existing(&daemon::address(settings))?;
                running.map(|mut it| it.call(&GetStatus {}, &[])).transpose()
            };
            let status = match ask() {
                Err(Failure::Lost) => ask(),
                other => other,
            };
            match status? {
                None => ui.result(&json!({"running": false}), NOT_RUNNING),
                Some(status) => ui.result(
                    &json!({"running": true, "pid": status.pid, "metrics": status.metrics}),
                    format_args!("The node cache is running as process {}.", status.pid),
                ),
            }
        }
        Action::Stop if settings.daemon.is_some() => {
            Err(CommandError::failed("a shared node cache cannot be stopped through its socket")
                .hint("send it SIGTERM, or unset TRUNKLINE_DAEMON to stop this cache folder's"))
        }
        Action::Stop => {
            let stopped = trunkline_daemon::stop(&settings.cache_dir)?;
            let text = if stopped { "Stopped the node cache." } else { NOT_RUNNING };
            ui.result(&json!({"stopped": stopped}), text)
        }
        Action::Run { shared } => {
            let cluster = SharedCluster { urls: settings.urls()?, ca_file: settings.ca.clone() };
            serve(Listeners::Shared(std::path::absolute(shared)?, cluster))
        }
        Action::Serve => serve(Listeners::Inherited),
    }
}
