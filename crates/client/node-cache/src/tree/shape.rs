//! The folders and files of a tree, each with a key that says which other trees hold the same. It does no I/O.

use std::cmp::Ordering;
use std::ops::Range;

use trunkline_model::{FileEntry, Mode, RepoPath, TrunkId};

use crate::limits::{INODE_BYTES, PAGE_BYTES};

/// Equal keys mean the same path, bytes and modes, also for all that lies beneath a folder.
pub(super) type NodeKey = [u8; 20];

/// A folder or a file. The root has no node.
#[derive(Debug)]
pub(super) struct Node {
    pub key: NodeKey,
    pub parent: Option<u32>,
    /// The first node that is not beneath this one.
    end: u32,
    /// The memory that it takes, with all beneath it.
    pub bytes: u64,
    /// The file itself, or a folder's first file, as an index into the listing.
    pub file: u32,
    /// How much of that file's path is this node's path.
    pub path_length: u16,
    /// Where its name lies in [`Shape::names`].
    name: Range<u32>,
}

/// The nodes of a tree. Each folder is followed by all that lies beneath it.
#[derive(Debug)]
pub(super) struct Shape {
    pub nodes: Vec<Node>,
    /// The names of all nodes, back to back.
    names: Vec<u8>,
    pub bytes: u64,
}

impl Shape {
    /// `None` unless the files are in path order, and none lies at or beneath another.
    pub fn of(files: &[(RepoPath, FileEntry)], trunk: TrunkId, umask: u32) -> Option<Self> {
        let is_tree = files.is_sorted_by(|(one, _), (next, _)| one < next && !one.covers(next));
        if !is_tree || files.iter().any(|(path, _)| path.is_root()) {
            return None;
        }
        let mut shape =
            Shape { nodes: Vec::with_capacity(files.len() * 3 / 2), names: Vec::new(), bytes: 0 };
        let (mut open, mut input) = (Vec::new(), Vec::new());
        let mut previous: &[u8] = &[];
        for (index, (path, file)) in files.iter().enumerate() {
            let path = path.as_bytes();
            let shared = previous.iter().zip(path).take_while(|(old, new)| old == new).count();
            shape.close_folders(&mut open, shared, &mut input);
            let node = |open: &[u32], path_length: usize, names: &mut Vec<u8>| Node {
                name: append_name(names, &path[..path_length]),
                key: NodeKey::default(),
                parent: open.last().copied(),
                end: 0,
                bytes: INODE_BYTES,
                file: index as u32,
                path_length: path_length as u16,
            };
            for slash in (shared..path.len()).filter(|at| path[*at] == b'/') {
                shape.nodes.push(node(&open, slash, &mut shape.names));
                open.push(shape.nodes.len() as u32 - 1);
            }
            input.clear();
            let (kind, size, umask) =
                ([file.mode as u8], file.size.to_le_bytes(), umask.to_le_bytes());
            let content = trunkline_model::ObjectId::from(file.content);
            for part in [&b"f"[..], &trunk.0, &umask, &kind, &size, &content.0, path] {
                input.extend_from_slice(part);
            }
            let mut leaf = node(&open, path.len(), &mut shape.names);
            if file.mode != Mode::Gitlink {
                leaf.bytes =
                    leaf.bytes.saturating_add(file.size.checked_next_multiple_of(PAGE_BYTES)?);
            }
            shape.nodes.push(leaf);
            shape.finish(shape.nodes.len() - 1, &input);
            previous = path;
        }
        shape.close_folders(&mut open, 0, &mut input);
        u32::try_from(shape.names.len()).is_ok().then_some(shape)
    }

    /// The node, and all nodes beneath it.
    pub fn span(&self, index: usize) -> Range<usize> {
        index..self.nodes[index].end as usize
    }

    pub fn name(&self, index: usize) -> &[u8] {
        let Range { start, end } = self.nodes[index].name;
        &self.names[start as usize..end as usize]
    }

    /// Finds a name among the remaining `entries` of a folder, and drops those that sort before it.
    pub fn advance_to(&self, name: &[u8], entries: &mut Range<usize>) -> Option<usize> {
        while entries.start < entries.end {
            match self.name(entries.start).cmp(name) {
                Ordering::Less => entries.start = self.span(entries.start).end,
                Ordering::Equal => return Some(entries.start),
                Ordering::Greater => break,
            }
        }
        None
    }

    /// Finishes the open folders whose paths, with a slash, are longer than `shared_length`.
    fn close_folders(&mut self, open: &mut Vec<u32>, shared_length: usize, input: &mut Vec<u8>) {
        while let Some(folder) =
            open.pop_if(|folder| self.nodes[*folder as usize].path_length as usize >= shared_length)
        {
            input.clear();
            input.push(b'd');
            let mut child = folder as usize + 1;
            while let Some(node) = self.nodes.get(child) {
                input.extend_from_slice(&node.key);
                child = node.end as usize;
            }
            self.finish(folder as usize, input);
        }
    }

    /// Call this once all nodes beneath the node have been finished.
    fn finish(&mut self, index: usize, key_input: &[u8]) {
        let end = self.nodes.len() as u32;
        let node = &mut self.nodes[index];
        node.key = *blake3::hash(key_input).as_bytes().first_chunk().expect("a key is shorter");
        node.end = end;
        let (bytes, parent) = (node.bytes, node.parent);
        let total = parent.map_or(&mut self.bytes, |parent| &mut self.nodes[parent as usize].bytes);
        *total = total.saturating_add(bytes);
    }
}

fn append_name(names: &mut Vec<u8>, path: &[u8]) -> Range<u32> {
    let start = names.len() as u32;
    names.extend_from_slice(path.rsplit(|byte| *byte == b'/').next().unwrap_or(path));
    start..names.len() as u32
}
