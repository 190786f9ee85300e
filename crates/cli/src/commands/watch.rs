use std::path::PathBuf;
use std::time::Duration;

use futures::TryStreamExt;
use trunkline_client::Client;
use trunkline_model::{Change, RepoPath, RevisionName, Selection, Seq};
use trunkline_protocol::{FeedEvent, Freshness, Landed};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::{landed_revision, resolve_number};
use crate::named_paths;
use crate::render::{summary_json, summary_line};
use crate::working_copy::locate;

/// Print each change as it lands
///
/// No change is missed or repeated, whichever nodes fail. The command waits through an outage of
/// any length.
#[derive(clap::Args)]
pub struct Args {
    /// Start at this number [default: the one after the head]
    #[arg(long, value_name = "N", value_parser = landed_revision)]
    from: Option<RevisionName>,
    /// Only the lands that touch this file or folder; repeat it for each
    #[arg(long)]
    path: Vec<PathBuf>,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let client = context.client()?;
    let paths = args.path.iter().map(|path| locate(path)).collect::<Result<Selection>>()?;
    let from = match args.from {
        // The feed retries for ever, so this call reports a cluster that cannot be reached at all.
        Some(from) => {
            client.status().await?;
            resolve_number(from, &client).await?
        }
        None => client.head(Freshness::Known).await?.next(),
    };
    if from.is_on_branch() {
        return Err(CommandError::usage("`watch` follows only the trunk; give a trunk number"));
    }
    for path in paths.paths() {
        // The path may have been deleted since the number at which the watch starts.
        let head = client.head(Freshness::Known).await?;
        let start = Seq(from.0.saturating_sub(1)).min(head);
        if !named_paths::exists(&client, head, path).await? {
            named_paths::check(context, &client, start, path).await?;
        }
    }
    let client = client.with_deadline(Duration::MAX);
    let mut feed = client.feed(from);
    while let Some(event) = feed.try_next().await? {
        if let FeedEvent::Landed(landed) = event
            && (args.path.is_empty() || touches(&client, &landed, &paths).await?)
        {
            context.ui.result(
                &summary_json(&landed.summary, None),
                summary_line(&landed.summary, None),
            )?;
            context.ui.flush()?;
        }
    }
    Ok(())
}

async fn touches(client: &Client, landed: &Landed, paths: &Selection) -> Result<bool> {
    let has_match = |changes: &[Change]| changes.iter().any(|change| paths.covers(&change.path));
    if let Some(changes) = &landed.changes {
        return Ok(has_match(changes));
    }
    let mut after = RepoPath::root();
    loop {
        let page = client.changes_page(landed.summary.seq, after).await?;
        // A file list is sorted, so once a page has passed the last wanted path, the answer is known.
        match page.next.filter(|end| Some(end) < paths.paths().last()) {
            _ if has_match(&page.items) => return Ok(true),
            Some(end) => after = end,
            None => return Ok(false),
        }
    }
}
