//! The trees that no overlay uses any more, and what a new tree may take from them. It does no I/O.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;

use super::TreeFolder;
use super::shape::{NodeKey, Shape};
use crate::limits::IDLE_TREES_MAX;

/// What is left of a finished job's tree.
#[derive(Debug)]
pub(crate) struct IdleTree {
    folder: Arc<TreeFolder>,
    shape: Shape,
    index_of: HashMap<NodeKey, u32>,
    /// For each node, whether it is still there with all that lay beneath it.
    is_whole: Vec<bool>,
    bytes: u64,
}

impl IdleTree {
    pub(super) fn new(folder: Arc<TreeFolder>, shape: Shape) -> Self {
        let index_of = shape.nodes.iter().map(|node| node.key).zip(0..).collect();
        let (is_whole, bytes) = (vec![true; shape.nodes.len()], shape.bytes);
        IdleTree { folder, shape, index_of, is_whole, bytes }
    }

    /// Whether the tree holds this node. If so, it is never offered again, in whole or in part.
    fn take(&mut self, key: &NodeKey) -> bool {
        let index = self.index_of.get(key).map(|index| *index as usize);
        let Some(index) = index.filter(|index| self.is_whole[*index]) else { return false };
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
    pub(super) fn take(&mut self, shape: &Shape) -> Sources {
        let (mut sources, mut index) = (Sources::default(), 0);
        while let Some(node) = shape.nodes.get(index) {
            match self.0.iter_mut().find_map(|tree| tree.take(&node.key).then_some(&tree.folder)) {
                Some(folder) => {
                    sources.moved.push((index, folder.clone()));
                    index = shape.span(index).end;
                }
                None => {
                    sources.missing.push(index);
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
