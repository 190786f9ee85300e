use std::path::PathBuf;

use serde_json::json;

use crate::backup::progress_bar;
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::render::count;

/// Back up the trunk's history, files and drafts while the cluster runs
///
/// A later run with the same destination adds only what is new. An interrupted run leaves the
/// backup as the last whole run left it. A token with the role `read` is enough for
/// everything but the audit stream and the hooks, which need an admin token.
#[derive(clap::Args)]
pub struct Args {
    /// A folder, or a TOML file with a `[store.s3]` table that names a bucket
    dest: PathBuf,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let client = context.client()?;
    let mut backup = trunkline_cluster::open_or_create_backup(&args.dest).await?;
    let (before, events_before) = (backup.seq(), backup.draft_event_count());
    let objects = backup.update(&client, &progress_bar(&context.ui, "Backing up")).await?;
    backup.delete_unwanted().await?;
    let (seq, lands) = (backup.seq(), backup.seq().0 - before.0);
    let lost = backup.lost_files();
    if !lost.is_empty() {
        let message = format!(
            "the backup holds everything up to {seq}, except these files, whose contents \
             the cluster has lost"
        );
        return Err(CommandError::failed(message)
            .with_details(lost.clone(), json!({"seq": seq, "lost": lost}))
            .hint("docs/guides/backups.md says how to repair a content"));
    }
    let events = backup.draft_event_count() - events_before;
    let drafts =
        if events > 0 { format!(", {} of drafts", count(events, "event")) } else { String::new() };
    context.ui.result(
        &json!({"seq": seq, "lands": lands, "objects": objects}),
        format_args!(
            "The backup holds everything up to {seq}. New: {}, {}{drafts}.",
            count(lands, "land"),
            count(objects, "object")
        ),
    )
}
