use console::style;
use serde_json::{Value, json};
use trunkline_model::{Change, RepoPath, Selection, Seq};
use trunkline_protocol::{Error, LogRequest, Summary};

use super::diff::print_landed;
use crate::context::Context;
use crate::error::Result;
use crate::render::{self, harmless, named, summary_json};
use crate::ui::Ui;
use crate::working_copy::NodeHost;

/// Show one land: who, when, why and which files
#[derive(clap::Args)]
pub struct Args {
    /// Its trunk number
    #[arg(value_name = "N")]
    seq: Seq,
    /// Also show its changes line by line, unless the output is JSON
    #[arg(short, long)]
    patch: bool,
}

pub fn run(context: &Context, Args { seq, patch }: Args) -> Result {
    context.block_on(describe(context, seq))?;
    if !patch || context.ui.is_json() {
        return Ok(());
    }
    context.ui.line("")?;
    print_landed(context, &NodeHost::new(context), Seq(seq.0 - 1), seq, &Selection::everything())
}

async fn describe(context: &Context, seq: Seq) -> Result {
    let client = context.client()?;
    let found = client.log(LogRequest { from: seq, path: RepoPath::root(), limit: 1 }).await?;
    let summary =
        found.first().ok_or_else(|| Error::not_found("0 is the empty tree, not a land"))?;
    let changes = client.changes(seq).await?;
    if context.ui.is_json() {
        let mut body = summary_json(summary);
        body["changes"] = changes.iter().map(change_json).collect();
        return context.ui.json(&body);
    }
    context.ui.page();
    print_header(&context.ui, summary)?;
    changes.iter().try_for_each(|change| context.ui.line(change_line(change)))
}

fn print_header(ui: &Ui, Summary { seq, header, .. }: &Summary) -> Result {
    ui.line(style(format_args!("Land {seq}")).yellow().bold())?;
    ui.line(format_args!("Change id: {}", harmless(header.change_id.as_str())))?;
    ui.line(format_args!("Author:    {}", harmless(&header.author)))?;
    if header.landed_by != header.author {
        ui.line(format_args!("Landed by: {}", harmless(&header.landed_by)))?;
    }
    ui.line(format_args!("Date:      {} UTC\n", render::time(header.time)))?;
    for line in header.message.lines() {
        ui.line(format!("    {}", harmless(line)).trim_end())?;
    }
    ui.line("")
}

fn change_line(change: &Change) -> String {
    let line = match (&change.file, &change.copied_from) {
        (None, _) => format!("{} {}", style("deleted").red(), harmless(&change.path.to_string())),
        _ => format!("{} {}", style("written").green(), harmless(&change.path.to_string())),
    };
    match &change.copied_from {
        Some(source) => format!("{line} (from {})", harmless(&source.to_string())),
        None => line,
    }
}

fn change_json(change: &Change) -> Value {
    let mut body = named("path", change.path.as_bytes());
    match change.file {
        Some(file) => (body["mode"], body["size"]) = (json!(file.mode), json!(file.size)),
        None => body["delete"] = json!(true),
    }
    body
}
