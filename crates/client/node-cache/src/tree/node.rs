//! The record of what a tree or a spare part holds. It does no I/O.

use trunkline_model::{FileEntry, RepoPath};

use crate::limits::{INODE_BYTES, PAGE_BYTES, TREE_DEPTH_MAX, TREE_PATH_BYTES_MAX};

/// Some files of a listing, in path order.
pub(super) type Files = [(RepoPath, FileEntry)];

/// A file, or a folder with all beneath it.
pub(super) enum Node {
    /// `heat` is the binary logarithm of the file's uses, of which later ones weigh more.
    File {
        file: FileEntry,
        heat: f64,
    },
    Folder(Folder),
}

#[derive(Default)]
pub(super) struct Folder {
    /// In the order of their names. An entry is `None` once its node has been taken away.
    pub entries: Vec<(Box<[u8]>, Option<Node>)>,
    /// False for a new folder, which may not exist yet.
    pub exists: bool,
    /// Of the entries, as of the last [`Folder::add_up`].
    pub totals: Totals,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub file_count: usize,
    pub bytes: u64,
    pub heat: f64,
}

impl Node {
    pub fn totals(&self) -> Totals {
        match self {
            Node::File { file, heat } => {
                Totals { file_count: 1, bytes: memory_bytes(file), heat: *heat }
            }
            Node::Folder(Folder { totals, .. }) => {
                Totals { bytes: totals.bytes + INODE_BYTES, ..*totals }
            }
        }
    }

    /// The heat of this node, if it is that file.
    pub fn heat_as(&self, wanted: &FileEntry) -> Option<f64> {
        match self {
            Node::File { file, heat } if file == wanted => Some(*heat),
            _ => None,
        }
    }

    pub fn as_folder(&mut self) -> Option<&mut Folder> {
        match self {
            Node::Folder(folder) => Some(folder),
            Node::File { .. } => None,
        }
    }
}

impl Folder {
    pub fn entry(&mut self, name: &[u8]) -> Option<&mut Option<Node>> {
        let position = self.entries.binary_search_by(|(held, _)| (**held).cmp(name)).ok()?;
        Some(&mut self.entries[position].1)
    }

    /// Call this after the entries have changed.
    pub fn add_up(&mut self) {
        self.entries.retain(|(_, node)| node.is_some());
        self.totals = Totals::default();
        for totals in self.entries.iter().flat_map(|(_, node)| node).map(Node::totals) {
            self.totals.file_count += totals.file_count;
            self.totals.bytes += totals.bytes;
            self.totals.heat += totals.heat;
        }
    }
}

fn memory_bytes(file: &FileEntry) -> u64 {
    file.size.div_ceil(PAGE_BYTES).saturating_mul(PAGE_BYTES).saturating_add(INODE_BYTES)
}

/// The memory that a tree of these files takes. `None` if they are not in path order, if one lies at or
/// beneath another, or if a path is beyond the limits of a tree.
pub(super) fn tree_bytes(files: &Files) -> Option<u64> {
    let slashes = |path: &[u8]| path.iter().filter(|byte| **byte == b'/').count();
    let (mut bytes, mut previous) = (0u64, &RepoPath::root());
    for (path, file) in files {
        let text = path.as_bytes();
        let is_too_deep = text.len() > 2 * TREE_DEPTH_MAX && slashes(text) > TREE_DEPTH_MAX;
        let is_next = previous < path && (previous.is_root() || !previous.covers(path));
        if !is_next || is_too_deep || text.len() > TREE_PATH_BYTES_MAX {
            return None;
        }
        let shared = previous.as_bytes().iter().zip(text).take_while(|(old, new)| old == new);
        let folder_bytes = slashes(&text[shared.count()..]) as u64 * INODE_BYTES;
        bytes = bytes.checked_add(folder_bytes)?.checked_add(memory_bytes(file))?;
        previous = path;
    }
    Some(bytes)
}

/// The path of `name` in `folder`, which is empty for the root.
pub(super) fn join(folder: &[u8], name: &[u8]) -> Vec<u8> {
    if folder.is_empty() { name.to_vec() } else { [folder, b"/", name].concat() }
}

/// A path's folder and its name.
pub(super) fn split(path: &[u8]) -> (&[u8], &[u8]) {
    match path.iter().rposition(|byte| *byte == b'/') {
        Some(slash) => (&path[..slash], &path[slash + 1..]),
        None => (b".", path),
    }
}
