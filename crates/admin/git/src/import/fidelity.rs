//! Finds the commits that the trunk cannot keep exactly as Git has them.

use std::collections::HashSet;
use std::io;

use trunkline_git_format::GitKind;
use trunkline_git_format::commit::GitCommit;
use trunkline_git_format::tree::GitTree;
use trunkline_model::Mode;

use super::changes::PathChange;
use super::repository::{DiffRecord, GitId, ObjectReader};

/// Whether Git shows another commit, or another parent, than the one that has this id.
pub(super) fn is_replaced(id: &GitId, raw: &[u8], parent: Option<&GitId>) -> io::Result<bool> {
    let commit = GitCommit::parse(raw).map_err(io::Error::other)?;
    let is = |own: Option<trunkline_git_format::GitId>, id: &GitId| {
        own.is_some_and(|own| own.to_string() == *id.0)
    };
    Ok(!is(trunkline_git_format::GitId::of(GitKind::Commit, raw).ok(), id)
        || parent.is_some_and(|parent| !is(commit.parents.first().copied(), parent)))
}

/// A Git gateway and an export make each tree from its files, in the spelling that Git writes today.
/// This tells why that does not give the commit's own tree. `folders` are the changed folders.
pub(super) fn why_tree_changes(
    objects: &mut ObjectReader,
    commit: &GitId,
    folders: &[DiffRecord],
) -> io::Result<Option<&'static str>> {
    let subfolders = new_folder_ids(folders).map(|id| (id, false));
    let root = (commit.tree_of_commit(), true);
    for (id, is_root) in subfolders.chain([root]) {
        let mut bytes = Vec::new();
        objects.read(&id, |object| object.read_to_end(&mut bytes))?;
        if bytes.is_empty() && !is_root {
            return Ok(Some("it holds an empty folder"));
        }
        if GitTree::parse(bytes.into()).and_then(|tree| tree.check()).is_err() {
            return Ok(Some("one of its trees has a mode or an order that Git no longer writes"));
        }
    }
    Ok(None)
}

fn new_folder_ids(folders: &[DiffRecord]) -> impl Iterator<Item = GitId> {
    folders.iter().filter_map(|record| {
        let [_, new] = record.folder_ids();
        new
    })
}

/// Whether the commit's root folder, or a folder or a file that it writes, is among the `replaced` objects.
pub(super) fn writes_replaced_object(
    replaced: &HashSet<GitId>,
    raw: &[u8],
    folders: &[DiffRecord],
    changes: &[PathChange],
) -> bool {
    let root = GitCommit::parse(raw).ok().map(|commit| GitId(commit.tree.to_string().into()));
    let versions = changes.iter().flat_map(|change| &change.new.versions);
    let mut blobs = versions.filter(|(mode, _)| *mode != Mode::Gitlink);
    new_folder_ids(folders).chain(root).any(|id| replaced.contains(&id))
        || blobs.any(|(_, id)| replaced.contains(id))
}

/// Whether reading a commit as UTF-8 gives other characters than Git shows.
pub(super) fn has_other_encoding(raw: &[u8]) -> bool {
    const ESCAPE: char = '\x1b';
    let Ok(text) = str::from_utf8(raw) else { return true };
    let mut headers = text.lines().take_while(|line| !line.is_empty());
    let encoding = headers.find_map(|line| line.strip_prefix("encoding "));
    // The encodings of ISO 2022 use only ASCII, and switch their alphabet with an escape.
    encoding.is_some_and(|name| !name.replace('-', "").eq_ignore_ascii_case("utf8"))
        && (!text.is_ascii() || text.contains(ESCAPE))
}
