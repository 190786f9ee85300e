use console::{Color, style};
use serde_json::{Value, json};
use trunkline_workspace::{Edit, Landing, Status};

use crate::context::Context;
use crate::error::Result;
use crate::render::named;
use crate::working_copy::{WorkingCopy, commit_json, commit_line, path_text, paths_json};

/// Show the local commits, and the files that have changed since the newest
///
/// Files are compared by content and mode. New files count without being added, unless a
/// `.gitignore` names them.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, _args: Args) -> Result {
    let (ui, copy) = (&context.ui, WorkingCopy::here(context)?);
    let workspace = copy.open()?;
    let Status { edits, unresolved, filled_links } = workspace.status()?;
    let base = workspace.origin().base;
    copy.note_displaced(&workspace);
    workspace.unlock()?;
    let is_cut_short =
        matches!(workspace.landing(), Landing::Unanswered | Landing::Acknowledged(_));
    if ui.is_json() {
        return ui.json(&json!({
            "base": base,
            "changes": edits.iter().map(edit_json).collect::<Value>(),
            "commits": workspace.stack().iter().map(commit_json).collect::<Value>(),
            "conflicts": paths_json(&unresolved),
            "land_unsettled": is_cut_short,
        }));
    }
    ui.page();
    ui.line(format_args!("Based on trunk {}.", style(base).yellow().bold()))?;
    section(context, "Local commits, oldest first:", workspace.stack().iter().map(commit_line))?;
    let line = |edit: &Edit| {
        let (kind, colour) = kind(edit);
        style(format!("{kind:9}{}", path_text(&edit.path))).fg(colour).to_string()
    };
    section(context, "Not committed:", edits.iter().map(line))?;
    section(
        context,
        "Conflicts to resolve:",
        unresolved.iter().map(|it| style(path_text(it)).red().to_string()),
    )?;
    let title = "Submodule folders with files of yours, which cannot land:";
    section(context, title, filled_links.iter().map(path_text))?;
    if is_cut_short {
        ui.line("A land of these commits was cut short. `trunkline land` finishes it.")?;
    } else if edits.is_empty() && unresolved.is_empty() {
        ui.line("Nothing to commit.")?;
    }
    Ok(())
}

fn section(
    context: &Context,
    title: &str,
    mut lines: impl ExactSizeIterator<Item = String>,
) -> Result {
    if lines.len() > 0 {
        context.ui.line(title)?;
    }
    lines.try_for_each(|line| context.ui.line(format_args!("  {line}")))
}

fn kind(edit: &Edit) -> (&'static str, Color) {
    match (edit.old, edit.new) {
        (None, _) => ("added", Color::Green),
        (_, None) => ("deleted", Color::Red),
        _ => ("modified", Color::Cyan),
    }
}

pub fn edit_json(edit: &Edit) -> Value {
    let mut body = named("path", edit.path.as_bytes());
    body["kind"] = json!(kind(edit).0);
    body
}
