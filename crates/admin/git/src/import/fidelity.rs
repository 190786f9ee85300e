//! Finds the commits that the trunk cannot keep exactly as Git has them.

use std::io;

use trunkline_git_format::GitKind;
use trunkline_git_format::commit::GitCommit;
use trunkline_git_format::tree::GitTree;

use super::repository::{DiffRecord, GitId, ObjectReader};

/// How `git diff-tree` shows the mode of a folder.
const FOLDER_MODE: &str = "040000";

/// Whether a record is about a folder. A folder that replaces a file has a record of its own.
pub(super) fn is_folder_record(record: &DiffRecord) -> bool {
    record.summary.trim_start_matches(':').split(' ').take(2).any(|mode| mode == FOLDER_MODE)
}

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
    let subfolders = folders.iter().filter_map(|record| {
        let [_, FOLDER_MODE, _, id, _] = Vec::from_iter(record.summary.split(' '))[..] else {
            return None;
        };
        Some((GitId(id.into()), false))
    });
    let root = (GitId(format!("{commit}^{{tree}}").into()), true);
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
