use std::path::{Path, PathBuf};

use serde_json::json;
use trunkline_daemon::{Reply, Request};
use trunkline_workspace::Layout;

use crate::context::Context;
use crate::daemon;
use crate::error::Result;
use crate::working_copy::WorkingCopy;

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
    let folder = std::path::absolute(&args.dir)?;
    let force = args.force || is_mount_without_work(context, &folder)?;
    let request = Request::Release { folder: folder.into(), force };
    match daemon::connect(context.settings()?)?.call(&request)? {
        Reply::Done => context
            .ui
            .result(&json!({"released": true}), format_args!("Released {}.", args.dir.display())),
        other => Err(daemon::unexpected(&other)),
    }
}

/// The daemon cannot tell, since it must not wait for a mount that it serves itself.
fn is_mount_without_work(context: &Context, root: &Path) -> Result<bool> {
    let is_mount = trunkline_mount::dead_mount_above(root) == Some(root)
        || trunkline_workspace::origin(root).is_ok_and(|origin| origin.layout == Layout::Mount);
    Ok(is_mount && !WorkingCopy::at(context, root)?.open()?.has_unlanded_work()?)
}
