use std::time::Duration;

use futures::TryStreamExt;
use trunkline_model::RevisionName;
use trunkline_protocol::{FeedEvent, Freshness};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::{landed_revision, resolve_number};
use crate::render::{summary_json, summary_line};

/// Print each change as it lands
///
/// No change is missed or repeated, whichever nodes fail. The command waits through an outage of
/// any length.
#[derive(clap::Args)]
pub struct Args {
    /// Start at this number [default: the one after the head]
    #[arg(long, value_name = "N", value_parser = landed_revision)]
    from: Option<RevisionName>,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let client = context.client()?;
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
    let mut feed = client.with_deadline(Duration::MAX).feed(from);
    while let Some(event) = feed.try_next().await? {
        if let FeedEvent::Landed(landed) = event {
            context.ui.result(
                &summary_json(&landed.summary, None),
                summary_line(&landed.summary, None),
            )?;
            context.ui.flush()?;
        }
    }
    Ok(())
}
