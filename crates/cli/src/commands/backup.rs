use std::path::PathBuf;

use serde_json::json;
use trunkline_backup::{Destination, Updated};

use crate::backup::{note_lost_files, progress_bar};
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::render::count;

/// Back up the trunk's history, files and drafts while the cluster runs
///
/// A later run with the same destination adds only what is new. An interrupted run leaves the
/// backup as the last whole run left it. A token with the role `read` is enough for
/// everything but the audit stream and the hooks, which need an admin token.
///
/// The destination belongs to one trunk, and each of that trunk's purges waits for its next run.
#[derive(clap::Args)]
pub struct Args {
    /// A folder, or a TOML file with a `[store.s3]` table that names a bucket
    dest: PathBuf,
    /// Continue the backup of the trunk that this cluster has replaced, after a restore or a loss of data
    ///
    /// That trunk can then no longer back up to the destination. Give the flag once, and not in a scheduled job.
    #[arg(long)]
    take_over: bool,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let client = context.client()?;
    let (mut backup, location) = trunkline_cluster::open_or_create_backup(&args.dest).await?;
    let destination = Destination { location: &location, take_over: args.take_over };
    let (before, events_before) = (backup.seq(), backup.draft_event_count());
    let Updated { objects, purged_stay, expired_stay, .. } =
        backup.update(&client, &destination, &progress_bar(&context.ui, "Backing up")).await?;
    if let Some(cause) = expired_stay {
        context.ui.note(format_args!(
            "The contents of expired drafts stay in the backup for now: {cause}"
        ));
    }
    let (seq, lands) = (backup.seq(), backup.seq().0 - before.0);
    let lost = backup.lost_files();
    if let Some(cause) = purged_stay {
        note_lost_files(&context.ui, &backup);
        let message = format!(
            "the backup has been brought up to {seq}, but a purged content could not be deleted from it"
        );
        return Err(CommandError::failed(message)
            .with_details(vec![cause.to_string()], json!({"seq": seq, "lost": lost, "holds_purged": true}))
            .hint("run `backup` once with the right to delete, or back up to a new place and destroy this one"));
    }
    if !lost.is_empty() {
        let message = format!(
            "the backup holds everything up to {seq}, except these files, whose contents \
             the cluster has lost, or one of the stores keeps failing on"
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
