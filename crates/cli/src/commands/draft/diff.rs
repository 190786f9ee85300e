use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;
use trunkline_model::{
    ChangeSinceReview, DraftChange, DraftVersion, FileEntry, RepoPath, Revision, Selection,
    VersionNumber,
};
use trunkline_working_copy::{
    ContentStore, FileEdit, TEXT_BYTES_MAX, WorkingCopyHost, rename_patch, stored_renames,
    unless_purged,
};

use super::readable_changes;
use crate::commands::diff::{DetailFlags, print};
use crate::context::Context;
use crate::drafts::DraftArg;
use crate::error::{CommandError, Result};
use crate::working_copy::{NodeHost, path_text};

/// Show what a draft changes, or how two of its versions differ
///
/// A comparison of versions leaves out the files that neither version touches. Of a file that a rebase
/// has merged, it shows only what the merge has brought in. If an author has saved a file on a
/// different base, it shows the newer version's whole change of that file.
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
    let replaced = changes.iter().filter(|it| it.before.is_some());
    let replaced = BTreeSet::from_iter(replaced.map(|it| it.change.path.clone()));
    let (host, mut shows_additions_whole) = (NodeHost::new(context), false);
    let edits = match args.from {
        None => changes.into_iter().map(edit).collect(),
        Some(from)
            if let Some(other) = named.draft.versions.iter().find(|other| other.number == from) =>
        {
            let (mut old, mut changes) = (readable_changes(context, from)?, changes);
            let lost = old.iter().find(|it| it.is_deletion_missing_from(&changes));
            if let Some(lost) = lost.filter(|_| changes.iter().any(DraftChange::is_addition)) {
                context.ui.note(format_args!(
                    "warning: {version} does not delete the {} that {from} may have renamed, so each added file is shown whole",
                    path_text(&lost.change.path)
                ));
                shows_additions_whole = true;
            }
            match from < version {
                true => rebase_dropped_changes(context, &host, &mut old, version, &changes)?,
                false => rebase_dropped_changes(context, &host, &mut changes, from, &old)?,
            }
            let (edits, rebased) =
                edits_between(other, old, named.version(), changes, shows_additions_whole);
            for path in rebased {
                context.ui.note(format_args!(
                    "warning: {} has another base in {from}, so this is its whole change in {version}",
                    path_text(&path)
                ));
            }
            edits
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
    // The node cache may hold every content, and learns of a purge only when it asks the cluster something.
    host.manifest_between(Revision::EMPTY, Revision::EMPTY, &Selection::everything())?;
    let contents = ContentStore::landed(&host);
    let mut renames =
        if shows_additions_whole { Vec::new() } else { stored_renames(&edits, &contents) };
    // A file that the other version deletes looks added here. But it is no addition, so a later
    // comparison would not show it whole once its source has changed.
    renames.retain(|(_, to)| !replaced.contains(to));
    // A policy has reviewers who never had to read the other files of its folder.
    renames.retain(|(_, to)| !to.is_policy_file());
    let patch = |from: &RepoPath, edit: &FileEdit| review_patch(context, &contents, from, edit);
    let sides = |edit: &FileEdit| [edit.old, edit.new];
    let changes = print(context, &edits, &renames, &contents, args.detail.get(), sides, patch)?;
    if context.ui.is_json() {
        context.ui.json(&json!({"version": version, "changes": changes}))
    } else {
        Ok(())
    }
}

/// A file's diff for a reviewer, who must either see each new line or be warned.
fn review_patch(
    context: &Context,
    contents: &ContentStore<'_>,
    from: &RepoPath,
    edit: &FileEdit,
) -> trunkline_working_copy::Result<Vec<u8>> {
    let warn =
        |what: &str| context.ui.note(format_args!("warning: {} {what}", path_text(&edit.path)));
    let read = |file: &FileEntry| contents.read(file);
    let Some(new) = edit.new.filter(|new| new.size > 0) else {
        return rename_patch(from, edit, read, read);
    };
    if from.parent() != edit.path.parent() {
        warn("comes from another folder, and the lines that it had there are not shown");
    }
    if edit.old.is_some_and(|old| old.content == new.content) {
        return rename_patch(from, edit, read, read);
    } else if edit.old.iter().chain([&new]).any(|file| file.size > TEXT_BYTES_MAX) {
        warn("is too large to compare, so its lines are not shown");
        return rename_patch(from, edit, read, read);
    }
    let old = unless_purged(edit.old.as_ref().map(read).transpose())?;
    let (Some(old), Some(mut new)) = (old, unless_purged(read(&new))?) else {
        warn("has a side that an administrator has purged, so its lines are not shown");
        return rename_patch(from, edit, read, read);
    };
    let mut old = old.unwrap_or_default();
    match (old.contains(&0), new.contains(&0)) {
        (false, false) => {}
        (true, false) => {
            warn("replaces a binary file, which is not shown");
            old.clear();
        }
        (false, true) if !old.is_empty() => {
            warn("has gained NUL bytes, which are shown as \\0");
            new = Vec::from_iter(new.split(|byte| *byte == 0)).join(&b"\\0"[..]);
        }
        (_, true) => {
            warn("is binary, so its lines are not shown; it may still hold code that runs")
        }
    }
    rename_patch(from, edit, |_| Ok(old), |_| Ok(new))
}

/// Compares each change that only the older version makes with the file that the newer version has.
/// The newer version may lie on another base, which may have made the same change.
fn rebase_dropped_changes(
    context: &Context,
    host: &NodeHost<'_>,
    older_changes: &mut [DraftChange],
    newer: VersionNumber,
    newer_changes: &[DraftChange],
) -> Result {
    let kept = BTreeSet::from_iter(newer_changes.iter().map(|it| &it.change.path));
    let dropped =
        Vec::from_iter(older_changes.iter_mut().filter(|it| !kept.contains(&it.change.path)));
    if dropped.is_empty() {
        return Ok(());
    }
    let paths = dropped.iter().map(|it| it.change.path.clone()).collect();
    let files = host.manifest_with_purged(Revision::Draft(newer), Revision::EMPTY, &paths)?.items;
    let files = BTreeMap::from_iter(files.into_iter().map(|it| (it.path, it.file)));
    for DraftChange { change, before, .. } in dropped {
        *before = files.get(&change.path).copied().flatten();
        if *before == change.file {
            context.ui.note(format_args!(
                "{newer} does not change {}, because its base has that change already.",
                path_text(&change.path)
            ));
        }
    }
    Ok(())
}

fn edit(DraftChange { change, before, .. }: DraftChange) -> FileEdit {
    FileEdit { path: change.path, old: before, new: change.file }
}

/// Also lists the paths whose whole change is given, because the file beneath the change differs.
fn edits_between(
    from: &DraftVersion,
    old: Vec<DraftChange>,
    to: &DraftVersion,
    new: Vec<DraftChange>,
    shows_additions_whole: bool,
) -> (Vec<FileEdit>, Vec<RepoPath>) {
    let mut old = BTreeMap::from_iter(old.into_iter().map(|it| (it.change.path.clone(), it)));
    let (mut edits, mut rebased) = (Vec::new(), Vec::new());
    for change in new {
        let is_whole = shows_additions_whole && change.is_addition();
        let Some(earlier) = old.remove(&change.change.path).filter(|_| !is_whole) else {
            edits.push(edit(change));
            continue;
        };
        let since = if from.number < to.number {
            change.since(to, &earlier, from.number)
        } else {
            earlier.since(from, &change, to.number)
        };
        match since {
            ChangeSinceReview::Nothing => {}
            ChangeSinceReview::NewResult | ChangeSinceReview::Merged => {
                edits.push(FileEdit { old: earlier.change.file, ..edit(change) });
            }
            ChangeSinceReview::NewBase => {
                rebased.push(earlier.change.path);
                edits.push(edit(change));
            }
        }
    }
    // A path that only the old version touches gets what lies beneath the new one.
    let undo =
        |it: DraftChange| FileEdit { path: it.change.path, old: it.change.file, new: it.before };
    edits.extend(old.into_values().map(undo));
    edits.retain(|edit| edit.old != edit.new);
    edits.sort_by(|a, b| a.path.cmp(&b.path));
    (edits, rebased)
}
