use std::path::PathBuf;

use serde_json::json;
use trunkline_cluster::{label_emptied_stores, trunk_described_by};
use trunkline_protocol::AdminRequest;

use crate::context::Context;
use crate::error::Result;

/// Replace the blob store's record of the log, if the replicas say that it is damaged or missing
///
/// Start every replica on its newest disk, and name one with `--url`. The command is refused unless all voters
/// answer. Nothing that they hold is lost, and the trunk and its tokens stay as they are. For a single replica,
/// it is also refused if the blob store no longer shows whether the disk is an older copy.
///
/// If the cluster folder names a blob store that is new and empty, the command first labels it, in the place of
/// the lost one. If you have a backup, repair the store from that instead.
#[derive(clap::Args)]
pub struct Args {
    /// Vouch that a single replica's disk was never put back from a copy. If it was, the lands since that
    /// copy are lost, and their numbers are used again
    #[arg(long)]
    disk_is_current: bool,
    /// The cluster folder [default: the folder of the settings file]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let request = match args.disk_is_current {
        true => AdminRequest::RewriteRecordOfCurrentDisk,
        false => AdminRequest::RewriteRecord,
    };
    let client = context.client()?;
    let dir = args.dir.or(context.settings()?.config_dir.clone());
    let description = dir.map(|dir| dir.join("cluster.toml"));
    let mut has_labelled = false;
    if let Some(file) = description.filter(|file| trunk_described_by(file) == Some(client.trunk()))
    {
        match label_emptied_stores(&file).await {
            Ok(outcome) => has_labelled = outcome,
            Err(cause) => context.ui.note(format_args!(
                "Warning: cannot check the blob store's label from here: {cause:#}. If the store is \
                 new, run this command on a machine that reaches it."
            )),
        }
    }
    let outcome = client.admin(request).await;
    // After a rolling restart the replicas have a leader, which writes the record into the new store itself.
    if outcome.is_err() && !(has_labelled && client.admin(AdminRequest::ListMembers).await.is_ok())
    {
        outcome?;
    }
    let text = "The record is stored. The replicas will now elect a leader.";
    context.ui.result(&json!({"rewritten": true}), text)
}
