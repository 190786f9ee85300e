//! Reads and patches Git's trees.

use std::cmp::Ordering;
use std::collections::HashSet;

use bytes::Bytes;
use trunkline_model::Mode;

use crate::{GitId, Malformed};

/// What a name in a tree stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EntryKind {
    /// Another tree.
    Folder,
    /// A blob, or the commit of a submodule.
    File(Mode),
}

const OCTAL_MODES: [(EntryKind, &str); 5] = [
    (EntryKind::File(Mode::File), "100644"),
    (EntryKind::Folder, "40000"),
    (EntryKind::File(Mode::Exec), "100755"),
    (EntryKind::File(Mode::Symlink), "120000"),
    (EntryKind::File(Mode::Gitlink), "160000"),
];

impl EntryKind {
    /// The mode as Git writes it.
    pub fn octal(self) -> &'static str {
        OCTAL_MODES.iter().find(|(kind, _)| *kind == self).expect("every kind is listed").1
    }

    /// Reads a mode in the only spelling that `git fsck --strict` accepts.
    pub fn from_octal(octal: &[u8]) -> Option<Self> {
        OCTAL_MODES.iter().find(|(_, text)| text.as_bytes() == octal).map(|(kind, _)| *kind)
    }
}

/// One name in a tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Entry<'a> {
    /// The name.
    pub name: &'a [u8],
    /// What the name stands for.
    pub kind: EntryKind,
    /// The object.
    pub id: GitId,
}

impl<'a> Entry<'a> {
    /// Whether the entry names another tree.
    pub fn is_folder(&self) -> bool {
        self.kind == EntryKind::Folder
    }

    fn key(&self) -> SortKey<'a> {
        SortKey { name: self.name, is_folder: self.is_folder() }
    }

    /// Reads the entry at the start of `bytes`, and returns it with its length.
    fn read(bytes: &'a [u8]) -> Option<(Self, usize)> {
        let space = bytes.iter().take(7).position(|byte| *byte == b' ')?;
        let nul = space + bytes[space..].iter().position(|byte| *byte == 0)?;
        let id = GitId(*bytes[nul + 1..].first_chunk()?);
        let kind = EntryKind::from_octal(&bytes[..space])?;
        Some((Entry { name: &bytes[space + 1..nul], kind, id }, nul + 1 + id.0.len()))
    }
}

/// Git sorts a folder as if its name ended with `/`.
#[derive(Clone, Copy, PartialEq, Eq)]
struct SortKey<'a> {
    name: &'a [u8],
    is_folder: bool,
}

impl SortKey<'_> {
    fn compare(self, other: SortKey<'_>) -> Ordering {
        let shared = self.name.len().min(other.name.len());
        let next =
            |key: SortKey<'_>| key.name.get(shared).copied().or(key.is_folder.then_some(b'/'));
        self.name[..shared].cmp(&other.name[..shared]).then_with(|| next(self).cmp(&next(other)))
    }
}

/// Sets or removes one name of a tree. A file and a folder of one name are separate entries.
#[derive(Debug, Clone, Copy)]
pub struct Edit<'a> {
    /// The name.
    pub name: &'a [u8],
    /// What the name stands for. A removal only tells files from folders.
    pub kind: EntryKind,
    /// The new object, or `None` to remove the entry.
    pub id: Option<GitId>,
}

/// A tree, with the position of each entry. The default is the empty tree.
#[derive(Debug, Clone, Default)]
pub struct GitTree {
    bytes: Bytes,
    starts: Vec<usize>,
}

impl GitTree {
    /// Finds the entries of a tree. A tree from a client also needs [`Self::check`].
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let (mut starts, mut start) = (Vec::new(), 0);
        while start < bytes.len() {
            let entry = Entry::read(&bytes[start..]);
            let (_, length) = entry.ok_or("an entry is cut short or has an unknown mode")?;
            starts.push(start);
            start += length;
        }
        Ok(GitTree { bytes, starts })
    }

    /// Refuses names that are empty, repeated or out of order, or that contain `/`.
    pub fn check(&self) -> Result<(), Malformed> {
        let mut names = HashSet::with_capacity(self.starts.len());
        let is_sound = |name| names.insert(name) && name != b"" && !<[u8]>::contains(name, &b'/');
        if !self.entries().map(|entry| entry.name).all(is_sound) {
            return Err("a name is empty, is repeated or contains `/`".into());
        }
        match self.entries().is_sorted_by(|left, right| left.key().compare(right.key()).is_lt()) {
            true => Ok(()),
            false => Err("its entries are not sorted".into()),
        }
    }

    /// The tree as Git hashes it.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The entries, in Git's order.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.starts.iter().map(|start| self.entry_at(*start))
    }

    /// The id of the folder with this name, if there is one.
    pub fn folder(&self, name: &[u8]) -> Option<GitId> {
        let index = self.search(SortKey { name, is_folder: true }).ok()?;
        Some(self.entry_at(self.starts[index]).id)
    }

    /// The bytes of this tree after the edits. No two edits may name the same entry.
    pub fn patched(&self, mut edits: Vec<Edit<'_>>) -> Vec<u8> {
        fn key<'a>(edit: &Edit<'a>) -> SortKey<'a> {
            SortKey { name: edit.name, is_folder: edit.kind == EntryKind::Folder }
        }
        edits.sort_unstable_by(|left, right| key(left).compare(key(right)));
        let start_of = |index| self.starts.get(index).copied().unwrap_or(self.bytes.len());
        let (mut bytes, mut copied) = (Vec::with_capacity(self.bytes.len() + 64), 0);
        for edit in &edits {
            let found = self.search(key(edit));
            let (Ok(index) | Err(index)) = found;
            bytes.extend_from_slice(&self.bytes[copied..start_of(index)]);
            copied = start_of(index + usize::from(found.is_ok()));
            if let Some(id) = edit.id {
                for piece in [edit.kind.octal().as_bytes(), b" ", edit.name, b"\0", &id.0] {
                    bytes.extend_from_slice(piece);
                }
            }
        }
        bytes.extend_from_slice(&self.bytes[copied..]);
        bytes
    }

    /// The entries that differ, each as it is in `old` and as it is in this tree.
    pub fn changes_from<'a>(
        &'a self,
        old: &'a GitTree,
    ) -> impl Iterator<Item = (Option<Entry<'a>>, Option<Entry<'a>>)> {
        let (mut old, mut new) = (old.entries().peekable(), self.entries().peekable());
        let pairs = std::iter::from_fn(move || {
            let order = match (old.peek(), new.peek()) {
                (None, None) => return None,
                (Some(old), Some(new)) => old.key().compare(new.key()),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            Some((old.next_if(|_| order.is_le()), new.next_if(|_| order.is_ge())))
        });
        pairs.filter(|(old, new)| old != new)
    }

    fn search(&self, key: SortKey<'_>) -> Result<usize, usize> {
        self.starts.binary_search_by(|start| self.entry_at(*start).key().compare(key))
    }

    fn entry_at(&self, start: usize) -> Entry<'_> {
        Entry::read(&self.bytes[start..]).expect("`parse` has read this entry").0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: EntryKind = EntryKind::File(Mode::File);

    fn patched(tree: &GitTree, edits: &[(&'static str, EntryKind, bool)]) -> GitTree {
        let edit = |(name, kind, is_set): &(&'static str, _, bool)| Edit {
            name: name.as_bytes(),
            kind: *kind,
            id: is_set.then_some(GitId([7; 20])),
        };
        GitTree::parse(tree.patched(edits.iter().map(edit).collect()).into()).unwrap()
    }

    fn names(tree: &GitTree) -> Vec<&str> {
        tree.entries().map(|entry| str::from_utf8(entry.name).unwrap()).collect()
    }

    #[test]
    fn a_file_that_becomes_a_folder_moves_to_the_folders_place() {
        let edits = [("a0", FILE, true), ("a", FILE, true), ("a.b", FILE, true)];
        let old = patched(&GitTree::default(), &edits);
        assert_eq!(names(&old), ["a", "a.b", "a0"]);
        let new = patched(&old, &[("a", EntryKind::Folder, true), ("a", FILE, false)]);
        assert_eq!(names(&new), ["a.b", "a", "a0"]);
        assert_eq!((new.check(), new.changes_from(&old).count()), (Ok(()), 2));
        assert!(old.folder(b"a").is_none() && new.folder(b"a").is_some());
    }

    #[test]
    fn a_file_and_a_folder_of_one_name_are_refused() {
        let edits = [("a", FILE, true), ("a.b", FILE, true), ("a", EntryKind::Folder, true)];
        assert!(patched(&GitTree::default(), &edits).check().is_err());
    }
}
