use serde_json::json;
use trunkline_daemon::{Connection, Failure, Reply, Request};

use crate::context::Context;
use crate::error::Result;

/// Look at or stop this machine's node cache
///
/// There is one for each cache folder. It starts by itself when a command needs it, and ends when
/// that folder is removed.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Say whether it is running; with --json, also give its metrics
    Status,
    /// Stop it, once the requests under way are done. Checkouts stay; most cached contents go
    Stop,
    /// Be the node cache, on the socket that is standard input
    #[command(hide = true)]
    Serve,
}

const NOT_RUNNING: &str = "The node cache is not running.";

pub fn run(context: &Context, args: Args) -> Result {
    let (settings, ui) = (context.settings()?, &context.ui);
    match args.action {
        Action::Status => {
            let ask = || {
                let running = Connection::existing(&settings.cache_dir)?;
                running.map(|mut it| it.call(&Request::Status)).transpose()
            };
            let reply = match ask() {
                Err(Failure::Lost) => ask(),
                other => other,
            };
            let Some(reply) = reply? else {
                return ui.result(&json!({"running": false}), NOT_RUNNING);
            };
            match reply {
                Reply::Status { pid, metrics } => ui.result(
                    &json!({"running": true, "pid": pid, "metrics": metrics}),
                    format_args!("The node cache is running as process {pid}."),
                ),
                other => Err(crate::daemon::unexpected(&other)),
            }
        }
        Action::Stop => {
            let stopped = trunkline_daemon::stop(&settings.cache_dir)?;
            let text = if stopped { "Stopped the node cache." } else { NOT_RUNNING };
            ui.result(&json!({"stopped": stopped}), text)
        }
        Action::Serve => {
            let log = tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false);
            // It would report a full disk to the same full disk, and panic when that fails too.
            log.log_internal_errors(false).init();
            Ok(trunkline_daemon::serve(&settings.cache_dir, settings.cache_bytes)?)
        }
    }
}
