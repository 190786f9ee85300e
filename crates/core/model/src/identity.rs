//! The rule by which working copies and the server tell whether two paths, at two lands, are one file.
//!
//! A file keeps its identity through edits and recorded renames. A deletion ends it, unless the same
//! content comes back under that name, as in a backout. Any other file that gets the name is another
//! file, however similar it is, and no edit of the first may be merged into it.

use std::collections::HashMap;

use crate::renames::FolderMoves;
use crate::{Change, FileEntry, Mode, RepoPath, Seq};

/// How many lands of a path's history are asked for at a time.
const PAGE_LANDS: u64 = 100;

/// For each file that a changeset deletes, the name that the changeset gives it, if any.
pub type NewNames = HashMap<RepoPath, Option<RepoPath>>;

/// A land that touched a path, and the file that it left there.
pub type PathVersion = (Seq, Option<FileEntry>);

/// The history of the trunk or of a branch, as [`follow_file`] reads it.
pub trait FileHistory {
    /// A failure to read the history.
    type Error;

    /// Up to `limit` lands that touched `path`, newest first, starting at the number `at`.
    fn versions(
        &mut self,
        path: &RepoPath,
        at: Seq,
        limit: u32,
    ) -> impl Future<Output = Result<Vec<PathVersion>, Self::Error>> + Send;

    /// The [`new_names`] of one land.
    fn new_names(
        &mut self,
        land: Seq,
    ) -> impl Future<Output = Result<&NewNames, Self::Error>> + Send;
}

/// What becomes of the files that these changes delete.
///
/// Git, and release 0.2.0, have also recorded renames that prove nothing. So a file that several others
/// come from has no new name. An empty file has one only if its folder has made the same move.
pub fn new_names(changes: &[Change]) -> NewNames {
    let deleted = changes.iter().filter(|change| change.file.is_none());
    let mut targets = HashMap::<_, Vec<_>>::from_iter(deleted.map(|it| (&it.path, Vec::new())));
    for change in changes {
        if let Some(source) = change.copied_from.as_ref().and_then(|it| targets.get_mut(it)) {
            source.push((
                &change.path,
                change.file.is_some_and(|file| file.size == 0 && file.mode != Mode::Gitlink),
            ));
        }
    }
    let folders = FolderMoves::of(targets.iter().filter_map(|(from, targets)| match targets[..] {
        [(to, false)] => Some((*from, to)),
        _ => None,
    }));
    let new_name = |(from, targets): (&RepoPath, Vec<(&RepoPath, bool)>)| match targets[..] {
        [(to, is_empty)] if !is_empty || folders.explain(from, to) => {
            (from.clone(), Some(to.clone()))
        }
        _ => (from.clone(), None),
    };
    targets.into_iter().map(new_name).collect()
}

/// The name that the file at `path` in the land `since` has in the later land `at`, if it still exists.
pub async fn follow_file<History: FileHistory>(
    history: &mut History,
    path: &RepoPath,
    (mut since, at): (Seq, Seq),
) -> Result<Option<RepoPath>, History::Error> {
    let mut name = path.clone();
    'names: loop {
        let (mut present, mut deleted) = (None, None);
        for (land, file) in versions_since(history, &name, (since, at)).await? {
            let content = file.map(|file| file.content);
            if content.is_none() && present.is_some() && land > since {
                if let Some(Some(next)) = history.new_names(land).await?.get(&name) {
                    (name, since) = (next.clone(), land);
                    continue 'names;
                }
                deleted = present;
            } else if content.is_some() && deleted.take().is_some_and(|old| Some(old) != content) {
                return Ok(None);
            }
            present = content;
        }
        return Ok(deleted.is_none().then_some(name));
    }
}

/// The versions of `path` up to `at`, oldest first, from the one that `since` has or an older one.
async fn versions_since<History: FileHistory>(
    history: &mut History,
    path: &RepoPath,
    (since, mut at): (Seq, Seq),
) -> Result<Vec<PathVersion>, History::Error> {
    let mut versions = Vec::new();
    while at > since || at == since && at != Seq::ZERO && !versions.is_empty() {
        let page = history.versions(path, at, (at.0 - since.0 + 1).min(PAGE_LANDS) as u32).await?;
        let Some((oldest, _)) = page.last() else { break };
        at = Seq(oldest.0 - 1);
        versions.extend(page);
    }
    versions.reverse();
    Ok(versions)
}
