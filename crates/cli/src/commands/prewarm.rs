use indicatif::DecimalBytes;
use serde_json::json;
use trunkline_daemon::calls::{Prewarm, PrewarmOutcome};

use crate::context::Context;
use crate::daemon;
use crate::error::Result;

/// Fill this machine's cache with the files that its region reads most
///
/// Run this when a CI machine starts, before it takes jobs. The most popular files come first. The
/// fetch pauses while jobs need this machine's link or a regional cache's.
///
/// Reaching either limit is not an error. Running the command again fetches only what is missing.
#[derive(clap::Args)]
pub struct Args {
    /// How many compressed bytes of popular files to hold; at most about three quarters of the cache
    #[arg(long, default_value_t = 2_000_000_000)]
    bytes: u64,
    /// How long to go on, such as 20s or 2m
    #[arg(long, value_name = "DURATION", default_value = "1m")]
    timeout: humantime::Duration,
}

pub fn run(context: &Context, Args { bytes, timeout }: Args) -> Result {
    let timeout_ms = timeout.as_millis().try_into().unwrap_or(u64::MAX);
    let mut daemon = daemon::client(context.settings()?)?;
    let spinner = context.ui.progress("Prewarming", None);
    let PrewarmOutcome { held_bytes, fetched_bytes, end } =
        daemon.call(&Prewarm { bytes, timeout_ms, umask: trunkline_daemon::own_umask() })?;
    drop(spinner);
    match end.as_str() {
        "timeout" => context.ui.note(format_args!("note: prewarming stopped after {timeout}")),
        "unsupported" => context
            .ui
            .note(format_args!("warning: prewarming needs a regional cache in TRUNKLINE_URL")),
        _ => {}
    }
    context.ui.result(
        &json!({"held_bytes": held_bytes, "fetched_bytes": fetched_bytes, "end": end}),
        format_args!(
            "Fetched {}. The cache holds {} of popular files.",
            DecimalBytes(fetched_bytes),
            DecimalBytes(held_bytes)
        ),
    )
}
