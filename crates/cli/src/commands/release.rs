use std::path::PathBuf;

use serde_json::json;
use trunkline_daemon::{Reply, Request};

use crate::context::Context;
use crate::daemon;
use crate::error::Result;

/// Remove a working copy
///
/// If it holds changes or local commits that have not landed, nothing is removed.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that was given to `checkout` or `mount`
    dir: PathBuf,
    /// Remove it even if work is lost. This is also faster, so CI jobs should pass it
    #[arg(long)]
    force: bool,
}

pub fn run(context: &Context, args: Args) -> Result {
    let folder = std::path::absolute(&args.dir)?.into();
    let request = Request::Release { folder, force: args.force };
    match daemon::connect(context.settings()?)?.call(&request)? {
        Reply::Done => context
            .ui
            .result(&json!({"released": true}), format_args!("Released {}.", args.dir.display())),
        other => Err(daemon::unexpected(&other)),
    }
}
