//! Finds the folders that one side has renamed while the other has added a file to them.
//!
//! The two sides share no path, so the land rule accepts both. The new file would stay alone under the
//! folder's old name. `pull` makes that a conflict too.

use std::collections::BTreeSet;

use trunkline_model::{ChangeId, PathEntry, RepoPath, TreeSource, View, folders_moved_with};
use trunkline_policy::paths_need;
use trunkline_protocol::{Error, ErrorCode, Need, NeedKind, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    LandRecord, PathConflict, Tables, Tip, disk_error, files_beneath, touched_since,
};

use crate::Host;
use crate::base_tree::{find_all, with_changes};
use crate::departures::changed_files;
use crate::records::{ancestry, read_changes, read_record};
use crate::stack::{LoadedVersion, Stack};

/// Fails with `conflict` if landing the drafts would leave a new file in a folder that has moved.
pub(crate) async fn refuse_stranded_files(
    host: &dyn Host,
    context: &RequestContext,
    drafts: &[&LoadedVersion],
) -> Result<()> {
    let Some(top) = drafts.last().map(|draft| &draft.reviewed.version) else { return Ok(()) };
    let (budget, base, number) = (&context.budget, top.base, top.number);
    let (moved, entered) = (moved_folders(drafts), folders_with_new_files(drafts));
    if moved.is_empty() && entered.is_empty() {
        return Ok(());
    }
    // The path index rules out nearly every folder, so that most submits read no tree.
    let suspects = move |host: &dyn Host, live: &dyn Tables| {
        let Ok(tip) = Tip::above(live, &host.info(), base).map_err(disk_error)? else {
            return Ok(None);
        };
        let ours = touched_since(live, moved.iter(), base).map_err(disk_error)?;
        let mut theirs = Vec::new();
        for folder in touched_since(live, entered.iter(), base).map_err(disk_error)? {
            // A branch's index counts no files.
            let may_be_gone =
                base.is_on_branch() || files_beneath(live, &folder.path).map_err(disk_error)? == 0;
            if may_be_gone && has_last_land_moved(live, &folder)? {
                theirs.push(folder);
            }
        }
        Ok((!ours.is_empty() || !theirs.is_empty()).then_some((tip.head, ours, theirs)))
    };
    let Some((head, ours, theirs)) = host.compute(budget, suspects).await? else { return Ok(()) };

    let own_budget = budget.clone();
    let read = move |_: &dyn Host, live: &dyn Tables| {
        let mut edits = Vec::new();
        for version in ancestry(live, Some(number))? {
            let has_landed = read_record(live, &version.draft)?.landed_as.is_some();
            let changes = read_changes(live, &own_budget, &version)?;
            edits.extend(changes.into_iter().map(|edit| (edit.change, has_landed)));
        }
        Ok(edits)
    };
    let written = host.compute(budget, read).await?;
    let (base, head) = (host.trunk_view(budget, base).await?, host.trunk_view(budget, head).await?);
    let intended = with_changes(&base, written.iter().map(|(change, _)| change));
    // The files that the trunk has had, and that the drafts do not delete.
    let kept = written.iter().filter(|(change, has_landed)| *has_landed || change.file.is_none());
    let kept = with_changes(&base, kept.map(|(change, _)| change));
    let remaining = with_changes(
        &head,
        drafts
            .iter()
            .flat_map(|it| &it.changes)
            .map(|it| &it.change)
            .filter(|it| it.file.is_none()),
    );
    let mut folders = only_in(host, context, ours, [&remaining, &intended]).await?;
    folders.extend(only_in(host, context, theirs, [&kept, &head]).await?);
    if folders.is_empty() {
        return Ok(());
    }
    let message = "since the draft's base, one side has renamed a folder and the other has added a \
                   file to it; take the draft into a working copy, pull, move the file and save again";
    // A conflict that names lands would tell the caller that a rebase may help.
    let paths = folders.into_iter().map(|it| it.path).collect();
    Err(Error { paths, ..Error::new(ErrorCode::Conflict, message) })
}

/// The need that stands for such a conflict. A draft must stay readable while its trees are not, so
/// any other failure is left for the submit to report.
pub(crate) async fn stranded_files_need(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
) -> Option<Need> {
    let own_id = id.clone();
    // The caller has just read this stack within its own budget.
    let load = move |host: &dyn Host, live: &dyn Tables| {
        let budget = trunkline_admission::Budget::unlimited();
        Stack::load(live, &budget, &host.info(), LoadedVersion::newest(live, &budget, &own_id)?)
    };
    let stack = host.compute(&context.budget, load).await.ok()?;
    let drafts = Vec::from_iter(&stack.drafts);
    let error = Box::pin(refuse_stranded_files(host, context, &drafts)).await.err()?;
    let what = "a pull in a working copy, because a renamed folder has a new file";
    (error.code == ErrorCode::Conflict)
        .then(|| paths_need(NeedKind::Rebase, id, error.paths.iter(), what))
}

/// The folders out of which the drafts move a file, as a rename of the folder would.
fn moved_folders(drafts: &[&LoadedVersion]) -> BTreeSet<RepoPath> {
    let mut folders = BTreeSet::new();
    for draft in drafts {
        let mut files = None;
        for edit in draft.changes.iter().filter(|edit| edit.change.file.is_none()) {
            let from = &edit.change.path;
            if let Some(to) =
                files.get_or_insert_with(|| changed_files(&draft.changes)).name_after(from)
            {
                folders.extend(folders_moved_with(from, &to));
            }
        }
    }
    folders
}

fn folders_with_new_files(drafts: &[&LoadedVersion]) -> BTreeSet<RepoPath> {
    let added = drafts.iter().flat_map(|draft| {
        let added = draft.changes.iter().filter(|edit| edit.before.is_none());
        RepoPath::distinct_folders_above(added.map(|edit| &edit.change.path))
    });
    added.filter_map(|(folder, _)| RepoPath::new(folder).ok()).collect()
}

/// Whether the last land in a folder has moved a file out of it, as a rename of the folder would.
fn has_last_land_moved(live: &dyn Tables, folder: &PathConflict) -> Result<bool> {
    for page in LandRecord::read_existing(live, folder.touched_by).map_err(disk_error)?.pages(live)
    {
        for change in page.map_err(disk_error)? {
            if let Some(from) = &change.copied_from
                && folders_moved_with(from, &change.path).any(|moved| moved == folder.path)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Those of the folders that the first tree has, and the second lacks.
async fn only_in(
    host: &dyn Host,
    context: &RequestContext,
    folders: Vec<PathConflict>,
    [first, second]: [&View; 2],
) -> Result<Vec<PathConflict>> {
    let differs = |trees: &dyn TreeSource, folder: &PathConflict| {
        Ok(!matches!(second.find(trees, &folder.path)?, Some(PathEntry::Folder))
            && matches!(first.find(trees, &folder.path)?, Some(PathEntry::Folder)))
    };
    let verdicts = find_all(host, &context.budget, &folders, differs).await?;
    Ok(folders
        .into_iter()
        .zip(verdicts)
        .filter_map(|(it, differs)| differs.then_some(it))
        .collect())
}
