//! Chooses the files that a review page compares.

use std::collections::BTreeMap;

use trunkline_model::{ChangeSinceReview, DraftChange, DraftVersion, Page, RepoPath, Revision};
use trunkline_protocol::{Error, Result};
use trunkline_repo::Repo;

use super::Review;
use crate::edits::{self, Body, Edit, PAGE_FILES};
use crate::pages::files_at;

const BASE_DIFFERS: &str = "The file beneath this change is not the same in the two versions, so \
                            this is the whole change of the newer version.";
const MERGED: &str = "A rebase has merged this file, so it needs a new approval. This shows only \
                      what the merge has brought in from later lands or from a draft beneath.";
const MAY_BE_RENAMED: &str = "The other version may have shown this file as the rename of a file that \
                              this version does not delete, so this is the whole file.";
const DROPPED: &str = "The newer version no longer changes this file.";
const LINES_HIDDEN: &str =
    "The lines of this file are not shown. It may still hold code that runs.";
const FROM_ELSEWHERE: &str = "This file comes from another folder, where nobody may have reviewed \
                              it. The lines that it had there are not shown, so open the file.";

/// A page of edits from after `after`, or only the edit of `path` if that is not the root.
pub(super) async fn page(
    repo: &Repo,
    Review { version, against, .. }: &Review,
    path: &RepoPath,
    after: RepoPath,
) -> Result<Page<Edit, RepoPath>> {
    let mut pairs = BTreeMap::<RepoPath, [Option<DraftChange>; 2]>::new();
    let mut next = None;
    for (side, version) in [against.as_ref(), Some(version)].into_iter().enumerate() {
        let Some(version) = version else { continue };
        let page = changes(repo, version, path, after.clone()).await?;
        next = [next, page.next].into_iter().flatten().min();
        for change in page.items {
            let path = change.change.path.clone();
            pairs.entry(path).or_default()[side] = Some(change);
        }
    }
    // Beyond the end of the shorter list, it is not known whether both versions touch a path.
    pairs.retain(|path, _| next.as_ref().is_none_or(|end| path <= end));
    if !path.is_root() && pairs.is_empty() {
        return Err(Error::not_found(format!("{} does not change {path:?}", version.number)));
    }
    let mut items = match against {
        Some(older) => {
            let is_added_in_both = |pair: &[Option<DraftChange>; 2]| {
                pair.iter().all(|it| it.as_ref().is_some_and(DraftChange::is_addition))
            };
            let may_hide_lines = pairs.values().any(is_added_in_both)
                && lacks_a_deletion(repo, older, version).await?;
            let edit = |pair| match is_added_in_both(&pair) && may_hide_lines {
                true => between([None, pair[1].clone()], older, version)
                    .map(|edit| Edit { warnings: vec![MAY_BE_RENAMED], ..edit }),
                false => between(pair, older, version),
            };
            Vec::from_iter(pairs.into_values().filter_map(edit))
        }
        None => {
            if pairs.len() > PAGE_FILES {
                next = pairs.keys().nth(PAGE_FILES - 1).cloned();
            }
            let changes = pairs.into_values().filter_map(|[_, new]| new).take(PAGE_FILES);
            let changes = changes.map(|it| (it.change, it.before)).collect();
            edits::of_changes(repo, changes, [beneath(version), own(version)]).await?
        }
    };
    if items.len() > PAGE_FILES {
        items.truncate(PAGE_FILES);
        next = items.last().map(|last| last.path.clone());
    }
    // The newer version may lie on another base, which may have made the change that it has dropped.
    let dropped = Vec::from_iter(items.iter_mut().filter(|edit| edit.warnings == [DROPPED]));
    let paths = Vec::from_iter(dropped.iter().map(|edit| &edit.path));
    let files = files_at(repo, own(version), &paths).await?;
    dropped.into_iter().zip(files).for_each(|(edit, file)| edit.new = file);
    Ok(Page { items, next })
}

/// Warns of each compared edit that shows a reviewer less than what would land.
pub(super) fn warn_of_hidden_lines(edits: &mut [Edit]) {
    for edit in edits {
        let Some(new) = edit.new.filter(|new| new.size > 0) else { continue };
        let is_changed = edit.old.is_none_or(|old| old.content != new.content);
        if is_changed && matches!(edit.body, Body::Note(_) | Body::Images) {
            edit.warnings.push(LINES_HIDDEN);
        }
        if edit.old_path().parent() != edit.path.parent() {
            edit.warnings.push(FROM_ELSEWHERE);
        }
    }
}

async fn changes(
    repo: &Repo,
    version: &DraftVersion,
    path: &RepoPath,
    mut after: RepoPath,
) -> Result<Page<DraftChange, RepoPath>> {
    loop {
        let mut page = repo.draft_changes(version.number, after).await?;
        if path.is_root() {
            return Ok(page);
        }
        match page.next.take().filter(|end| end < path) {
            Some(end) => after = end,
            None => {
                page.items.retain(|it| it.change.path == *path);
                return Ok(page);
            }
        }
    }
}

/// Whether `older` deletes a file that `newer` does not. This holds one page of each list at a time.
async fn lacks_a_deletion(repo: &Repo, older: &DraftVersion, newer: &DraftVersion) -> Result<bool> {
    let mut next = Some(RepoPath::root());
    let mut new_page = Page { items: Vec::new(), next: next.clone() };
    while let Some(after) = next {
        let old_page = repo.draft_changes(older.number, after).await?;
        for old in old_page.items.iter().filter(|it| it.change.file.is_none()) {
            while let Some(end) = new_page.next.take_if(|end| *end < old.change.path) {
                new_page = repo.draft_changes(newer.number, end).await?;
            }
            if old.is_deletion_missing_from(&new_page.items) {
                return Ok(true);
            }
        }
        next = old_page.next;
    }
    Ok(false)
}

/// What someone who has reviewed `older` must see of one path. `None` if that review still covers it.
/// For a path that `newer` does not change, the caller must look up the new file.
fn between(
    changes: [Option<DraftChange>; 2],
    older: &DraftVersion,
    newer: &DraftVersion,
) -> Option<Edit> {
    let whole = |new: &DraftChange| [(new.before, beneath(newer)), (new.change.file, own(newer))];
    let (path, sides, warning) = match &changes {
        [None, None] => return None,
        [None, Some(new)] => (&new.change.path, whole(new), None),
        [Some(old), None] => {
            let sides = [(old.change.file, own(older)), (None, own(newer))];
            (&old.change.path, sides, Some(DROPPED))
        }
        [Some(old), Some(new)] => match new.since(newer, old, older.number) {
            ChangeSinceReview::Nothing => return None,
            ChangeSinceReview::NewBase => (&new.change.path, whole(new), Some(BASE_DIFFERS)),
            since @ (ChangeSinceReview::NewResult | ChangeSinceReview::Merged) => {
                let sides = [(old.change.file, own(older)), (new.change.file, own(newer))];
                (&new.change.path, sides, (since == ChangeSinceReview::Merged).then_some(MERGED))
            }
        },
    };
    Some(Edit { warnings: Vec::from_iter(warning), ..Edit::new(path.clone(), sides) })
}

pub(super) fn own(version: &DraftVersion) -> Revision {
    Revision::Draft(version.number)
}

/// The revision that a version changes.
pub(super) fn beneath(version: &DraftVersion) -> Revision {
    version.parent.map_or(version.base.into(), Revision::Draft)
}
