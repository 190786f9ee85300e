use std::path::PathBuf;

use console::style;
use trunkline_protocol::{EntryStatus, QueueQuery};

use crate::context::Context;
use crate::error::Result;
use crate::render::{harmless, table};
use crate::working_copy::locate;

/// List the merge queue's entries in order, and why each waits
///
/// A submit is an entry once it has its approvals and its first results. For any other draft,
/// `trunkline draft show` tells what it needs, or why it was ejected.
#[derive(clap::Args)]
pub struct Args {
    /// Only entries that change this file or folder, or whose checks depend on it
    path: Option<PathBuf>,
    /// Show at most this many entries [default: all]
    #[arg(short = 'n', long, value_name = "COUNT")]
    limit: Option<usize>,
}

pub fn run(context: &Context, Args { path, limit }: Args) -> Result {
    let (ui, client, limit) = (&context.ui, context.client()?, limit.unwrap_or(usize::MAX));
    let path = path.as_deref().map(locate).transpose()?.unwrap_or_default();
    let (mut query, mut entries) = (QueueQuery { path, after: None, limit: None }, Vec::new());
    let total = loop {
        let page = context.block_on(client.queue(query.clone()))?;
        entries.extend(page.entries);
        query.after = page.next;
        if query.after.is_none() || entries.len() > limit {
            break page.total;
        }
    };
    let has_more = entries.len() > limit;
    entries.truncate(limit);
    if ui.is_json() {
        return ui.json(&serde_json::json!({"entries": entries, "total": total, "more": has_more}));
    } else if entries.is_empty() && !has_more {
        return ui.line(if total == 0 {
            "The queue is empty."
        } else {
            "No entry concerns that path."
        });
    }
    ui.page();
    let titles = ["VERSION", "ID", "SUBMITTER", "STATE", "WHY IT WAITS"].map(String::from).to_vec();
    ui.line(table(&Vec::from_iter([titles].into_iter().chain(entries.iter().map(row)))))?;
    if has_more {
        ui.note("There are more entries; raise --limit to see them.");
    }
    Ok(())
}

fn row(entry: &EntryStatus) -> Vec<String> {
    vec![
        style(entry.version).yellow().bold().to_string(),
        harmless(entry.id.as_str()).into_owned(),
        style(harmless(entry.submitter.person())).green().to_string(),
        entry.state.to_string(),
        harmless(&entry.message).into_owned(),
    ]
}
