//! The rule by which working copies and the server tell whether two paths, at two lands, are one file.
//!
//! A file keeps its identity through edits and recorded renames. A deletion ends it, and so does a change
//! that [may have mixed it up](ChangedFiles::may_be_mixed_up) with another file, unless the same content comes back
//! under that name, as in a backout. Any other file that gets the name is another file, however similar
//! it is, and no edit of the first may be merged into it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use crate::mix_up::{ChangedFiles, FileTexts};
use crate::renames::FolderMoves;
use crate::{Change, ContentId, FileEntry, Mode, RepoPath, Seq};

/// How many lands of a path's history are asked for at a time.
const PAGE_LANDS: u64 = 100;

/// For each file that a changeset deletes, the name that the changeset gives it, if any.
pub type NewNames = HashMap<RepoPath, Option<RepoPath>>;

/// What one land did to a path.
pub struct PathVersion {
    /// The land's number.
    pub land: Seq,
    /// The file that the land left at the path.
    pub file: Option<FileEntry>,
    /// How many paths the land touched in all.
    pub change_count: u64,
}

/// The history of the trunk or of a branch, as [`follow_file`] reads it.
pub trait FileHistory: FileTexts {
    /// Up to `limit` lands that touched `path`, newest first, starting at the number `at`.
    fn versions(
        &mut self,
        path: &RepoPath,
        at: Seq,
        limit: u32,
    ) -> impl Future<Output = Result<Vec<PathVersion>, Self::Error>> + Send;

    /// The changes of one land.
    fn changed_files(
        &mut self,
        land: Seq,
    ) -> impl Future<Output = Result<Arc<ChangedFiles>, Self::Error>> + Send;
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
        let (mut present, mut ended) = (None, None::<FileEntry>);
        for version in versions_since(history, &name, (since, at)).await? {
            if let Some(last) = ended.take() {
                if version.file.is_none_or(|file| file.content != last.content) {
                    return Ok(None);
                }
            } else if let Some(old) = present.filter(|_| version.land > since) {
                match name_after(history, &version, &name).await? {
                    Some(next) if next == name => {}
                    Some(next) => {
                        (name, since) = (next, version.land);
                        continue 'names;
                    }
                    None => ended = Some(old),
                }
            }
            present = version.file;
        }
        return Ok(ended.is_none().then_some(name));
    }
}

/// What the lands after some number show of the file that a path has in the end.
#[derive(Default)]
pub struct FileLife {
    /// The contents with which they have written this file under this name.
    pub contents: HashSet<ContentId>,
    /// Whether they have taken the name from another file, or may have.
    pub has_predecessor: bool,
}

impl FileLife {
    /// Reads the lands after `since`, up to `at`.
    pub async fn read<History: FileHistory>(
        history: &mut History,
        path: &RepoPath,
        (since, at): (Seq, Seq),
    ) -> Result<Self, History::Error> {
        let (mut life, mut present) = (FileLife::default(), None::<FileEntry>);
        for version in versions_since(history, path, (since, at)).await? {
            if version.land > since {
                let has_left = present.is_some()
                    && name_after(history, &version, path).await?.as_ref() != Some(path);
                life.add(version.file, has_left);
            }
            present = version.file;
        }
        Ok(life)
    }

    /// Notes the next version at the path, and whether the file so far `has_left` it.
    pub fn add(&mut self, version: Option<FileEntry>, has_left: bool) {
        if has_left {
            *self = FileLife { contents: HashSet::new(), has_predecessor: true };
        }
        self.contents.extend(version.map(|file| file.content));
    }
}

/// The name that the file at `path` has after the land that replaces it by `version`, if that is beyond doubt.
async fn name_after<History: FileHistory>(
    history: &mut History,
    version: &PathVersion,
    path: &RepoPath,
) -> Result<Option<RepoPath>, History::Error> {
    if version.change_count == 1 {
        return Ok(version.file.map(|_| path.clone()));
    }
    let changed = history.changed_files(version.land).await?;
    let is_in_doubt = changed.may_be_mixed_up(history, path).await?;
    Ok(changed.name_after(path).filter(|_| !is_in_doubt))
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
        let Some(oldest) = page.last() else { break };
        at = Seq(oldest.land.0 - 1);
        versions.extend(page);
    }
    versions.reverse();
    Ok(versions)
}
