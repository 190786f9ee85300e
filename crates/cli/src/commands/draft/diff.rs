use std::collections::BTreeMap;

use serde_json::json;
use trunkline_model::{DraftChange, VersionNumber};
use trunkline_working_copy::{ContentStore, FileEdit, stored_renames};

use super::readable_changes;
use crate::commands::diff::{DetailFlags, print_stored};
use crate::context::Context;
use crate::drafts::DraftArg;
use crate::error::{CommandError, Result};
use crate::working_copy::NodeHost;

/// Show what a draft changes, or how two of its versions differ
///
/// A comparison of versions leaves out the files that neither version touches, and the files that
/// only a clean rebase has changed.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: DraftArg,
    /// Compare with this other version of the draft
    #[arg(long, value_name = "VERSION")]
    from: Option<VersionNumber>,
    #[command(flatten)]
    detail: DetailFlags,
}

pub fn run(context: &Context, args: Args) -> Result {
    let named = args.draft.find(context)?;
    let version = named.version().number;
    let changes = readable_changes(context, version)?;
    let edits = match args.from {
        None => changes.into_iter().map(edit).collect(),
        Some(from) if named.draft.versions.iter().any(|it| it.number == from) => {
            edits_between(from, readable_changes(context, from)?, version, changes)
        }
        Some(from) => {
            return Err(CommandError::usage(format!(
                "{from} and {version} are not versions of one draft"
            ))
            .hint(format!(
                "`trunkline diff --from {from} --to {version}` compares their whole trees"
            )));
        }
    };
    let host = NodeHost::new(context);
    let contents = ContentStore::landed(&host);
    let renames = stored_renames(&edits, &contents);
    let changes = print_stored(context, &edits, &renames, &contents, args.detail.get())?;
    if context.ui.is_json() {
        context.ui.json(&json!({"version": version, "changes": changes}))
    } else {
        Ok(())
    }
}

fn edit(DraftChange { change, before, .. }: DraftChange) -> FileEdit {
    FileEdit { path: change.path, old: before, new: change.file }
}

fn edits_between(
    from: VersionNumber,
    old: Vec<DraftChange>,
    to: VersionNumber,
    new: Vec<DraftChange>,
) -> Vec<FileEdit> {
    // A path that only the old version touches goes back to what it held before.
    let undo =
        |it: DraftChange| FileEdit { path: it.change.path, old: it.change.file, new: it.before };
    let mut edits = BTreeMap::from_iter(old.into_iter().map(undo).map(|it| (it.path.clone(), it)));
    for change in new {
        let earlier = edits.remove(&change.change.path);
        if from > to || change.unchanged_since.is_none_or(|since| since > from) {
            let edit = FileEdit { old: earlier.map_or(change.before, |it| it.old), ..edit(change) };
            edits.insert(edit.path.clone(), edit);
        }
    }
    edits.into_values().filter(|edit| edit.old != edit.new).collect()
}
