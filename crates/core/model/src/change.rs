//! The file changes of one changeset, and what makes a list of them well-formed.

use std::ops::Deref;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::id::{Domain, encode};
use crate::{ChangesDigest, ContentId, RepoPath, encode_as};

/// Linux refuses to create a symlink with a longer target, which would break every checkout.
pub const SYMLINK_BYTES_MAX: u64 = 4095;

/// What kind of file a path is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// A plain file.
    #[default]
    File,
    /// A file with the executable bit.
    Exec,
    /// A symbolic link. The content is its target.
    Symlink,
    /// A Git submodule link. The content is the commit's id in hexadecimal.
    Gitlink,
}

// An unknown mode must be a plain error. A derived decoder would report an unknown variant, which
// turns `Option<FileEntry>` into `None`, and so a written file into a deleted one.
encode_as!(Mode, |mode| *mode as u8, |number: u8| {
    let modes = [Mode::File, Mode::Exec, Mode::Symlink, Mode::Gitlink];
    modes.get(usize::from(number)).copied().ok_or("a file has an unknown mode")
});

/// Describes a file without its bytes. Its fields are hashed into ids, so they can never change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct FileEntry {
    /// The id of the file's bytes.
    #[n(0)]
    pub content: ContentId,
    /// The size of the file in bytes.
    #[n(1)]
    pub size: u64,
    /// What kind of file it is.
    #[n(2)]
    pub mode: Mode,
}

/// One path that a changeset writes or deletes. Its fields are hashed into ids, so they can never
/// change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Change {
    /// The path that is touched.
    #[n(0)]
    pub path: RepoPath,
    /// The file at that path after the change. `None` deletes the file.
    #[n(1)]
    pub file: Option<FileEntry>,
    /// Where the file was copied or renamed from. A note for history, not a touched path.
    #[n(2)]
    pub copied_from: Option<RepoPath>,
}

impl Change {
    /// Adds or edits a file.
    pub fn write(path: RepoPath, file: FileEntry) -> Self {
        Change { path, file: Some(file), copied_from: None }
    }

    /// Deletes a file.
    pub fn delete(path: RepoPath) -> Self {
        Change { path, file: None, copied_from: None }
    }
}

/// Why a list of changes is malformed, whatever the trunk holds.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidChanges {
    /// A change or its copy source names the root.
    #[error("a path is empty; name a file")]
    EmptyPath,
    /// A path is listed twice.
    #[error("{0:?} is listed more than once; list each path once")]
    Repeated(RepoPath),
    /// A written file lies beneath another written file.
    #[error("{0:?} is written as a file and as the folder of {1:?}; keep one of them")]
    FileAndFolder(RepoPath, RepoPath),
    /// A deletion has a copy source.
    #[error("{0:?} is deleted, so it cannot have a copy source")]
    CopiedDeletion(RepoPath),
    /// A symlink that no file system could hold.
    #[error("the target of the symlink {0:?} must have 1 to 4,095 bytes")]
    SymlinkLength(RepoPath),
}

/// A well-formed list of changes, sorted by path.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Change>")]
pub struct Changes(Vec<Change>);

encode_as!(Changes, |changes| &changes.0, |list: Vec<Change>| Changes::new(list));

impl Changes {
    /// Sorts and checks the changes.
    pub fn new(mut changes: Vec<Change>) -> Result<Self, InvalidChanges> {
        changes.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        changes.iter().try_for_each(check_alone)?;
        if let Some([twice, _]) = changes.array_windows().find(|[a, b]| a.path == b.path) {
            return Err(InvalidChanges::Repeated(twice.path.clone()));
        }
        // The paths beneath a path sort directly after it, so comparing neighbours is enough.
        let written = changes.iter().filter(|change| change.file.is_some());
        let mut neighbours = written.clone().zip(written.skip(1));
        if let Some((file, beneath)) = neighbours.find(|(a, b)| a.path.covers(&b.path)) {
            return Err(InvalidChanges::FileAndFolder(file.path.clone(), beneath.path.clone()));
        }
        Ok(Changes(changes))
    }

    /// A hash of the list. It does not depend on the base that the changes are landed on.
    pub fn digest(&self) -> ChangesDigest {
        let mut hasher = Domain::Changes.hasher();
        for change in &self.0 {
            hasher.update(&encode(change));
        }
        ChangesDigest(hasher.finalize().into())
    }
}

fn check_alone(change: &Change) -> Result<(), InvalidChanges> {
    if change.path.is_root() || change.copied_from.as_ref().is_some_and(RepoPath::is_root) {
        return Err(InvalidChanges::EmptyPath);
    }
    match change.file {
        None if change.copied_from.is_some() => {
            Err(InvalidChanges::CopiedDeletion(change.path.clone()))
        }
        Some(FileEntry { mode: Mode::Symlink, size, .. })
            if size == 0 || size > SYMLINK_BYTES_MAX =>
        {
            Err(InvalidChanges::SymlinkLength(change.path.clone()))
        }
        _ => Ok(()),
    }
}

impl TryFrom<Vec<Change>> for Changes {
    type Error = InvalidChanges;

    fn try_from(changes: Vec<Change>) -> Result<Self, InvalidChanges> {
        Changes::new(changes)
    }
}

impl Deref for Changes {
    type Target = [Change];

    fn deref(&self) -> &[Change] {
        &self.0
    }
}
