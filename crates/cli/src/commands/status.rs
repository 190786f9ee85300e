use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use console::{Color, style};
use serde_json::{Value, json};
use trunkline_model::RepoPath;
use trunkline_protocol::NewChangeset;
use trunkline_working_copy::{
    ConflictKind, DraftStatus, FileEdit, LandStatus, Rename, WorkingCopyStatus,
};

use crate::context::Context;
use crate::error::Result;
use crate::named_revision::NamedRevision;
use crate::render::named;
use crate::ui::Ui;
use crate::working_copy::{CurrentWorkingCopy, commit_json, commit_line, paths_json, stopped_at};

/// Show your local commits and uncommitted changes
///
/// Files are compared by content and mode. You do not need to add new files: they count unless a
/// `.gitignore` or Git's global ignore file ignores them. Paths are relative to the current folder,
/// except in JSON, where they start at the repository's root. A rename is shown as `commit` would record
/// it, except in JSON, where it is a deleted and an added file.
#[derive(clap::Args)]
pub struct Args {
    /// Show only changes to these files and folders, relative to the current folder
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let (ui, current) = (&context.ui, CurrentWorkingCopy::here(context)?);
    let working_copy = current.open_to_read()?;
    let WorkingCopyStatus { edits, unresolved, resolutions, filled_links, nested, lacks_rules } =
        working_copy.status(&current.select_known(&working_copy, &args.paths)?)?;
    let (base, revision) = (working_copy.origin().base, working_copy.origin().revision());
    let named = NamedRevision::new(revision, working_copy.origin().branch.as_ref());
    let draft = |commit: &NewChangeset| working_copy.draft_status(commit);
    let displaced = working_copy.displaced();
    let sole_copies = working_copy.sole_copies()?;
    for folder in sole_copies.iter().filter(|folder| folder.parent() != displaced.as_deref()) {
        current.note_displaced(Some(folder.clone()));
    }
    current.note_displaced(displaced);
    current.note_overwritten(sole_copies);
    current.note_hidden_files(&working_copy)?;
    if lacks_rules {
        ui.note("warning: a `.gitignore` cannot be fetched, so ignored files may show as added");
    }
    let shown = current.path_writer()?;
    working_copy.unlock()?;
    let is_cut_short =
        matches!(working_copy.land_status(), LandStatus::Unanswered | LandStatus::Acknowledged(_));
    let pull = working_copy.unfinished_pull();
    if ui.is_json() {
        let describe = |commit| {
            let mut body = commit_json(commit);
            if let Some(DraftStatus { version, is_saved }) = draft(commit) {
                body["draft"] = json!({"version": version, "saved": is_saved});
            }
            body
        };
        let body = json!({
            "base": base,
            "changes": edits.iter().map(edit_json).collect::<Value>(),
            "commits": working_copy.stack().into_iter().map(describe).collect::<Value>(),
            "conflicts": paths_json(&Vec::from_iter(unresolved.into_keys())),
            "resolved": paths_json(&resolutions),
            "set_aside": paths_json(&Vec::from_iter(working_copy.waiting_paths().into_iter().cloned())),
            "land_unsettled": is_cut_short,
            "unfinished_pull": pull.as_ref().map(|pull| json!({
                "old_base": pull.old_base,
                "stopped_at": pull.commit.as_ref().map(|commit| &commit.change_id),
                "waiting_count": pull.waiting_count,
                "set_aside": paths_json(&pull.set_aside),
            })),
        });
        return ui.json(&named.add_names_to(body));
    }
    let is_plain =
        |it: &FileEdit| !unresolved.contains_key(&it.path) && !resolutions.contains(&it.path);
    let edits = Vec::from_iter(edits.into_iter().filter(is_plain));
    let trouble_line = |(path, trouble): (_, &ConflictKind)| {
        format!("{}: {}", style(shown(path)).red(), advice(*trouble))
    };
    ui.page();
    ui.line(format_args!("Based on {}.", style(named).yellow().bold()))?;
    if let Some(layer) = revision.layer() {
        ui.line(format_args!(
            "This copy of the {} {layer} is for reading and testing.",
            layer.kind()
        ))?;
    }
    let describe = |commit| match draft(commit) {
        Some(DraftStatus { version, is_saved: true }) => {
            format!("{}, saved as {version}", commit_line(commit))
        }
        Some(DraftStatus { version, .. }) => {
            format!("{}, changed since {version}", commit_line(commit))
        }
        None => commit_line(commit),
    };
    section(ui, "Local commits, oldest first:", working_copy.stack().into_iter().map(describe))?;
    section(ui, "Resolved, and to go back into their commits:", resolutions.iter().map(&shown))?;
    section(
        ui,
        "Not committed:",
        edit_lines(&edits, &working_copy.renames_without_waiting(&edits), &shown),
    )?;
    section(ui, "Conflicts to resolve:", unresolved.iter().map(trouble_line))?;
    let set_aside = pull.iter().flat_map(|pull| &pull.set_aside).map(&shown);
    section(ui, "Not committed, and set aside until the pull is finished:", set_aside)?;
    let title = "Submodule folders with files of yours, which cannot land:";
    section(ui, title, filled_links.iter().map(&shown))?;
    section(ui, "Other working copies, which are left alone:", nested.iter().map(&shown))?;
    if is_cut_short {
        ui.line("A land of these commits was cut short. `trunkline land` finishes it.")?;
    } else if let Some(pull) = &pull {
        let place = stopped_at(pull).unwrap_or_else(|| "your uncommitted edits".to_owned());
        ui.line(format_args!(
            "A pull has stopped at {place}. Run `trunkline pull --continue` or `--abort`."
        ))?;
    } else if !working_copy.waiting_paths().is_empty() {
        let title =
            "Set aside until you resolve the conflicts and run `trunkline pull --continue`:";
        section(ui, title, working_copy.waiting_paths().into_iter().map(&shown))?;
    } else if edits.is_empty() && unresolved.is_empty() {
        ui.line("Nothing to commit.")?;
    }
    Ok(())
}

fn section(ui: &Ui, title: &str, lines: impl IntoIterator<Item = String>) -> Result {
    let mut lines = lines.into_iter().peekable();
    if lines.peek().is_some() {
        ui.line(title)?;
    }
    lines.try_for_each(|line| ui.line(format_args!("  {line}")))
}

fn edit_lines(
    edits: &[FileEdit],
    renames: &[Rename],
    shown: impl Fn(&RepoPath) -> String,
) -> Vec<String> {
    let moved_away: HashSet<_> = renames.iter().map(|(from, _)| from).collect();
    let sources: HashMap<_, _> = renames.iter().map(|(from, to)| (to, from)).collect();
    let line = |edit: &FileEdit| {
        let ((kind, colour), text) = match sources.get(&edit.path) {
            Some(from) => {
                (("renamed", Color::Cyan), format!("{} -> {}", shown(from), shown(&edit.path)))
            }
            None => (kind(edit), shown(&edit.path)),
        };
        style(format!("{kind:9}{text}")).fg(colour).to_string()
    };
    edits.iter().filter(|edit| !moved_away.contains(&edit.path)).map(line).collect()
}

fn advice(trouble: ConflictKind) -> &'static str {
    match trouble {
        ConflictKind::Markers => "edit it until the markers are gone",
        ConflictKind::NotMerged => "change it, `revert` it, or `resolve` it as it is",
        ConflictKind::Unreported => "`revert` it, or `resolve` it as it is",
        ConflictKind::NotMergedWithMarkers => {
            "the other version is not in it; `revert` it, or remove its older markers and `resolve` it"
        }
        ConflictKind::Stranded => {
            "its folder has been renamed; move it too, or `resolve` it where it is"
        }
        ConflictKind::MovedAside => "it was in a land's way; move it, remove it or `resolve` it",
    }
}

fn kind(edit: &FileEdit) -> (&'static str, Color) {
    match (edit.old, edit.new) {
        (None, _) => ("added", Color::Green),
        (_, None) => ("deleted", Color::Red),
        _ => ("modified", Color::Cyan),
    }
}

pub fn edit_json(edit: &FileEdit) -> Value {
    let mut body = named("path", edit.path.as_bytes());
    body["kind"] = json!(kind(edit).0);
    body
}
