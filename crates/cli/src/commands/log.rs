use serde_json::json;
use trunkline_model::{RepoPath, Seq};
use trunkline_protocol::LogRequest;

use crate::context::Context;
use crate::error::Result;
use crate::flags::{At, repo_path};
use crate::render::{summary_json, summary_line};

const PAGE_LANDS: usize = 500;

/// List lands, newest first
#[derive(clap::Args)]
pub struct Args {
    /// Only those that touched this file or folder, from the root of the repository
    #[arg(value_parser = repo_path())]
    path: Option<RepoPath>,
    /// At most this many
    #[arg(short = 'n', long, value_name = "COUNT")]
    limit: Option<usize>,
    #[command(flatten)]
    at: At,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let (client, path) = (context.client()?, args.path.unwrap_or_default());
    let mut from = args.at.resolve(&client).await?;
    let (mut left, mut lands) = (args.limit.unwrap_or(usize::MAX), Vec::new());
    context.ui.page();
    while left > 0 && from > Seq::ZERO {
        let limit = left.min(PAGE_LANDS) as u32;
        let page = client.log(LogRequest { from, path: path.clone(), limit }).await?;
        let Some(oldest) = page.last() else { break };
        (from, left) = (Seq(oldest.seq.0 - 1), left.saturating_sub(page.len()));
        if context.ui.is_json() {
            lands.extend(page.iter().map(summary_json));
        } else {
            page.iter().try_for_each(|summary| context.ui.line(summary_line(summary)))?;
            context.ui.flush()?;
        }
    }
    if context.ui.is_json() {
        context.ui.json(&json!({"lands": lands}))?;
    }
    Ok(())
}
