use serde_json::json;
use trunkline_protocol::AdminRequest;

use crate::context::Context;
use crate::error::Result;

/// Replace the blob store's record of the log, if the replicas say that it is damaged or missing
///
/// Start every replica on its newest disk, and name one with `--url`. The command is refused unless all voters
/// answer. Nothing is lost, and the trunk and its tokens stay as they are.
#[derive(clap::Args)]
pub struct Args {}

pub async fn run(context: &Context, _: Args) -> Result {
    context.client()?.admin(AdminRequest::RewriteRecord).await?;
    let text = "The record is stored. The replicas will now elect a leader.";
    context.ui.result(&json!({"rewritten": true}), text)
}
