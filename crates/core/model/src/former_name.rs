//! The name under which the history of a file or folder goes on before a change.

use std::collections::HashMap;

use crate::{Change, RepoPath};

/// Files from further folders still count against the majority. This bounds the memory.
const SOURCE_FOLDERS_MAX: usize = 1024;

/// The path from which a changeset says that `path` came. `changes` are those at or beneath `path`, in order.
///
/// For a folder, [`FolderSources`] has the rule.
pub fn former_name(changes: &[Change], path: &RepoPath) -> Option<RepoPath> {
    if let Some(own) = changes.first().filter(|own| own.path == *path && own.file.is_some()) {
        return own.copied_from.clone();
    }
    let mut sources = FolderSources::default();
    sources.count(changes, path);
    sources.majority()
}

/// Counts the folders from which a changeset has moved files into one folder. New files do not count.
#[derive(Default)]
pub struct FolderSources {
    files_from: HashMap<Vec<u8>, usize>,
    moved_files: usize,
}

impl FolderSources {
    /// Counts some of the changes at or beneath `folder`.
    pub fn count(&mut self, changes: &[Change], folder: &RepoPath) {
        for change in changes.iter().filter(|_| !folder.is_root()) {
            let Some(source) = &change.copied_from else { continue };
            self.moved_files += 1;
            let within = &change.path.as_bytes()[folder.as_bytes().len()..];
            if let Some(old) = source.as_bytes().strip_suffix(within)
                && (self.files_from.len() < SOURCE_FOLDERS_MAX || self.files_from.contains_key(old))
            {
                *self.files_from.entry(old.to_vec()).or_default() += 1;
            }
        }
    }

    /// The folder from which more than half of the moved files came. That is a rename only if the
    /// folder is new and this one is gone, which the caller must check.
    pub fn majority(self) -> Option<RepoPath> {
        let (old, _) = self.files_from.iter().find(|(_, count)| 2 * *count > self.moved_files)?;
        RepoPath::new(&old[..]).ok()
    }
}
