//! The name under which the history of a file or folder goes on before a change.

use std::collections::HashMap;

use crate::{Change, RepoPath};

/// The path from which a changeset says that `path` came. `changes` are those at or beneath `path`, in order.
///
/// For a folder, more than half of the changes must have moved a file from one other folder. That is a
/// rename only if the folder is new and the other one is gone, which the caller must check.
pub fn former_name(changes: &[Change], path: &RepoPath) -> Option<RepoPath> {
    if let Some(own) = changes.first().filter(|own| own.path == *path && own.file.is_some()) {
        return own.copied_from.clone();
    }
    let mut votes = HashMap::<&[u8], usize>::new();
    for change in changes.iter().filter(|_| !path.is_root()) {
        let within = &change.path.as_bytes()[path.as_bytes().len()..];
        let source = change.copied_from.as_ref();
        if let Some(old) = source.and_then(|old| old.as_bytes().strip_suffix(within)) {
            *votes.entry(old).or_default() += 1;
        }
    }
    let (old, _) = votes.into_iter().find(|(_, count)| 2 * count > changes.len())?;
    RepoPath::new(old).ok()
}
