use serde_json::json;
use trunkline_protocol::AdminRequest;

use crate::context::Context;
use crate::error::Result;

/// Replace the blob store's record of the log, if the replicas say that it is damaged or missing
///
/// Start every replica on its newest disk, and name one with `--url`. The command is refused unless all voters
/// answer. Nothing that they hold is lost, and the trunk and its tokens stay as they are. For a single replica,
/// it is also refused if the blob store no longer shows whether the disk is an older copy.
#[derive(clap::Args)]
pub struct Args {
    /// Vouch that a single replica's disk was never put back from a copy. If it was, the lands since that
    /// copy are lost, and their numbers are used again
    #[arg(long)]
    disk_is_current: bool,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let request = match args.disk_is_current {
        true => AdminRequest::RewriteRecordOfCurrentDisk,
        false => AdminRequest::RewriteRecord,
    };
    context.client()?.admin(request).await?;
    let text = "The record is stored. The replicas will now elect a leader.";
    context.ui.result(&json!({"rewritten": true}), text)
}
