//! The trees that no overlay uses any more, and what a new tree may take from them. It does no I/O.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::TreeFolder;
use super::shape::Shape;
use crate::limits::IDLE_TREES_MAX;

/// What is left of a finished job's tree.
#[derive(Debug)]
pub(crate) struct IdleTree {
    folder: Arc<TreeFolder>,
    shape: Shape,
    /// For each node, whether it is still there with all that lay beneath it.
    is_whole: Vec<bool>,
    bytes: u64,
}

impl IdleTree {
    pub(super) fn new(folder: Arc<TreeFolder>, shape: Shape) -> Self {
        let (is_whole, bytes) = (vec![true; shape.nodes.len()], shape.bytes);
        IdleTree { folder, shape, is_whole, bytes }
    }

    /// Whether this node is still whole. If so, it is never offered again, in whole or in part.
    fn take(&mut self, index: usize) -> bool {
        if !self.is_whole[index] {
            return false;
        }
        self.is_whole[self.shape.span(index)].fill(false);
        self.bytes -= self.shape.nodes[index].bytes;
        let mut above = self.shape.nodes[index].parent;
        while let Some(folder) = above.filter(|folder| self.is_whole[*folder as usize]) {
            self.is_whole[folder as usize] = false;
            above = self.shape.nodes[folder as usize].parent;
        }
        true
    }
}

/// Where the nodes of a new tree come from.
#[derive(Default)]
pub(super) struct Sources {
    /// These nodes are moved out of an idle tree, with all beneath them.
    pub moved: Vec<(usize, Arc<TreeFolder>)>,
    /// These are made anew. A folder comes before what lies in it.
    pub missing: Vec<usize>,
    /// The missing folders, once they have been made.
    pub folders: Vec<usize>,
}

/// A folder of a new tree whose entries are being looked for.
struct OpenFolder {
    /// The first node that is not beneath it.
    end: usize,
    /// Each idle tree that has this folder, with the nodes in it that have not been passed yet.
    unread: Vec<(usize, Range<usize>)>,
}

/// Oldest first.
#[derive(Debug, Default)]
pub(crate) struct IdleTrees(VecDeque<IdleTree>);

impl IdleTrees {
    pub(super) fn add(&mut self, tree: IdleTree) {
        self.0.push_back(tree);
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|tree| tree.bytes).sum()
    }

    /// Takes the largest parts of `shape` that some tree holds. The oldest tree gives first, because
    /// it is the next to be evicted.
    ///
    /// All shapes are in path order, so each tree is read once from front to back, and only within
    /// the folders that `shape` has too.
    pub(super) fn take(&mut self, shape: &Shape) -> Sources {
        let (mut sources, mut index) = (Sources::default(), 0);
        let roots = self.0.iter().map(|tree| 0..tree.shape.nodes.len()).enumerate();
        let mut open = vec![OpenFolder { end: shape.nodes.len(), unread: roots.collect() }];
        while let Some(node) = shape.nodes.get(index) {
            while open.pop_if(|folder| folder.end <= index).is_some() {}
            let folder = open.last_mut().expect("the root stays open");
            let (span, name, mut unread) = (shape.span(index), shape.name(index), Vec::new());
            let source = folder.unread.iter_mut().find_map(|(number, entries)| {
                let tree = &mut self.0[*number];
                let held = tree.shape.advance_to(name, entries)?;
                if tree.shape.nodes[held].key == node.key && tree.take(held) {
                    return Some(tree.folder.clone());
                }
                if span.len() > 1 {
                    unread.push((*number, held + 1..tree.shape.span(held).end));
                }
                None
            });
            match source {
                Some(folder) => {
                    sources.moved.push((index, folder));
                    index = span.end;
                }
                None => {
                    sources.missing.push(index);
                    open.push(OpenFolder { end: span.end, unread });
                    index += 1;
                }
            }
        }
        sources
    }

    /// Removes the oldest trees until the rest fit. Dropping the result frees their files, which takes
    /// time, so release the lock first.
    pub fn evict(&mut self, limit_bytes: u64) -> Vec<IdleTree> {
        let mut evicted = Vec::new();
        while self.bytes() > limit_bytes || self.0.len() > IDLE_TREES_MAX {
            evicted.extend(self.0.pop_front());
        }
        evicted
    }
}
