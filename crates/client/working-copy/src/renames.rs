//! Finds which added files are deleted files under new names, so that history can follow them.

use std::collections::{HashMap, HashSet};

use trunkline_model::{
    BLOB_BYTES_MAX, Change, FileEntry, FileLines, HEADER_BYTES_MAX, Mode, RenameSearch, RepoPath,
};

use crate::contents::ContentStore;
use crate::error::Result;
use crate::files::{FileEdit, Rename};
use crate::limits::COMPARED_FILES_MAX;

type Side<'a> = Vec<(&'a RepoPath, FileEntry)>;

/// Gives the bytes of an edit's new side.
type ReadNew<'a> = dyn Fn(&RepoPath, &FileEntry) -> Result<Vec<u8>> + 'a;

/// Maps the new path of each renamed file to its old path.
pub(crate) fn find(
    edits: &[FileEdit],
    contents: &ContentStore<'_>,
    read_new: &ReadNew<'_>,
) -> HashMap<RepoPath, RepoPath> {
    search_if_readable(edits, contents, read_new, |_| true).finish()
}

/// Like [`find`], but finds only unchanged files unless `can_read` accepts the deleted files that
/// would have to be read.
pub(crate) fn search_if_readable(
    edits: &[FileEdit],
    contents: &ContentStore<'_>,
    read_new: &ReadNew<'_>,
    can_read: impl FnOnce(Vec<FileEntry>) -> bool,
) -> RenameSearch {
    let (mut search, mut deleted, mut added) = match_equal(edits);
    for side in [&mut deleted, &mut added] {
        side.retain(|(_, file)| (1..=BLOB_BYTES_MAX as u64).contains(&file.size));
    }
    let lone_paths = search.lone_moves();
    let lone = added
        .iter()
        .filter(|(_, file)| file.size <= HEADER_BYTES_MAX && file.mode != Mode::Gitlink)
        .filter(|(path, _)| lone_paths.contains(path));
    let lone = Side::from_iter(lone.take(COMPARED_FILES_MAX).copied());
    for side in [&mut deleted, &mut added] {
        let is_unexplained = search.unexplained();
        side.retain(|(path, _)| is_unexplained(path));
    }
    if ![&deleted, &added].iter().all(|side| (1..=COMPARED_FILES_MAX).contains(&side.len()))
        || !can_read(deleted.iter().map(|(_, file)| *file).collect())
    {
        (deleted, added) = Default::default();
    }
    // A missed rename only makes a conflict, so a commit does not fail if the old contents cannot be read.
    if match_similar(&mut search, &deleted, &[&added[..], &lone].concat(), contents, read_new)
        .is_err()
        && !deleted.is_empty()
    {
        let _ = match_similar(&mut search, &Side::new(), &lone, contents, read_new);
    }
    search
}

pub(crate) fn as_pairs(sources: HashMap<RepoPath, RepoPath>) -> Vec<Rename> {
    sources.into_iter().map(|(to, from)| (from, to)).collect()
}

/// The renames among `edits`, judged by their contents. `contents` must reach both sides of each edit.
pub fn stored_renames(edits: &[FileEdit], contents: &ContentStore<'_>) -> Vec<Rename> {
    as_pairs(find(edits, contents, &|_, file| contents.read(file)))
}

/// Whether a change that deletes `old` and adds `new` would record a rename.
pub(crate) fn resembles(
    (from, old): (&RepoPath, Option<FileEntry>),
    (to, new): (&RepoPath, Option<FileEntry>),
    contents: &ContentStore<'_>,
) -> bool {
    let deleted = FileEdit { path: from.clone(), old, new: None };
    !stored_renames(&[deleted, FileEdit { path: to.clone(), old: None, new }], contents).is_empty()
}

/// The renames that a commit or a land has recorded. If several files come from one deleted file, the
/// first is its new name, and the others are copies.
pub fn renames_in_commit(changes: &[Change]) -> Vec<Rename> {
    let mut deleted =
        HashSet::<_>::from_iter(changes.iter().filter(|it| it.file.is_none()).map(|it| &it.path));
    let rename = |change: &Change| {
        let source = change.copied_from.as_ref().filter(|source| deleted.remove(*source))?;
        Some((source.clone(), change.path.clone()))
    };
    changes.iter().filter_map(rename).collect()
}

/// The renames among `edits`, which are some of a commit's `changes`: those that the commit has
/// recorded, and those of unchanged files, which a land over the HTTP API does not record.
pub fn recorded_renames(changes: &[Change], edits: &[FileEdit]) -> Vec<Rename> {
    let mut unpaired = HashMap::<_, _>::from_iter(edits.iter().map(|edit| (&edit.path, edit)));
    let mut renames = renames_in_commit(changes);
    renames.retain(|(from, to)| {
        let is_added = unpaired.get(to).is_some_and(|edit| edit.old.is_none());
        is_added && unpaired.remove(from).is_some() && unpaired.remove(to).is_some()
    });
    let rest = Vec::from_iter(edits.iter().filter(|it| unpaired.contains_key(&it.path)).cloned());
    renames.extend(as_pairs(match_equal(&rest).0.finish()));
    renames
}

/// Pairs deleted and added files that have equal contents. Also gives all files of each side.
fn match_equal(edits: &[FileEdit]) -> (RenameSearch, Side<'_>, Side<'_>) {
    let (mut deleted, mut added) = (Side::new(), Side::new());
    for edit in edits {
        match (edit.old, edit.new) {
            (Some(old), None) => deleted.push((&edit.path, old)),
            (None, Some(new)) => added.push((&edit.path, new)),
            _ => {}
        }
    }
    let [old, new] = [&deleted, &added].map(|side| {
        side.iter().map(|(path, file)| {
            (*path, (file.size > 0 || file.mode == Mode::Gitlink).then_some(file.content))
        })
    });
    (RenameSearch::new(old, new), deleted, added)
}

/// Pairs files that were renamed and edited.
fn match_similar(
    search: &mut RenameSearch,
    deleted: &Side<'_>,
    added: &Side<'_>,
    contents: &ContentStore<'_>,
    read_new: &ReadNew<'_>,
) -> Result<()> {
    contents.prefetch(deleted.iter().map(|(_, file)| *file))?;
    let lines_of = |side: &Side<'_>, read: &ReadNew<'_>| -> Result<Vec<_>> {
        side.iter()
            .map(|(path, file)| Ok(((*path).clone(), FileLines::new(&read(path, file)?))))
            .collect()
    };
    let old_lines = lines_of(deleted, &|_, file| contents.read(file))?;
    search.compare(&old_lines, &lines_of(added, read_new)?);
    Ok(())
}
