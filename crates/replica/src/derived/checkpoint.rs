//! From one checkpoint to the next.
//!
//! Which numbers are checkpoints follows from history alone. So all replicas derive the same tree
//! nodes, and a cache may ask any of them for a checkpoint that another announced.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::thread;

use metrics::counter;
use trunkline_model::{Change, Checkpoint, Seq, TreeId, TreeNode, TreeSource, derive, net_changes};
use trunkline_protocol::FEED_CHANGES_MAX;

use super::{Milestone, NodeCache, Shelf, load_node};
use crate::database::damaged;
use crate::state::Live;

/// A checkpoint comes after this many changed files or this many lands, whichever is first.
const SPACING_CHANGES: u64 = 1024;
const SPACING_LANDS: u64 = 256;

// The feed promises a checkpoint at every land whose file list it leaves out.
const _: () = assert!(SPACING_CHANGES <= FEED_CHANGES_MAX);

impl Milestone {
    /// Whether another checkpoint lies at or before `seq`, up to which lands made `change_total`.
    pub(crate) fn is_outgrown_at(&self, seq: Seq, change_total: u64) -> bool {
        seq.0 >= self.checkpoint.seq.0 + SPACING_LANDS
            || change_total >= self.change_total + SPACING_CHANGES
    }
}

/// Derives and shelves the checkpoint after `last`, which the head must have outgrown.
pub(super) fn derive_next(
    live: &Live,
    shelf: &Shelf,
    cache: &NodeCache,
    last: Milestone,
) -> io::Result<Milestone> {
    let mut lands: Vec<(Seq, Vec<Change>)> = Vec::new();
    let mut seq = last.checkpoint.seq;
    let record = loop {
        seq = seq.next();
        let record = live.record(seq)?;
        for page in record.pages(live) {
            lands.push((seq, page?));
        }
        if last.is_outgrown_at(seq, record.change_total) {
            break record;
        }
    };
    // The two halves cost about the same, and one thread cannot keep up with the log at its fastest.
    let root = thread::scope(|scope| {
        let indexing = thread::Builder::new().spawn_scoped(scope, || index(&lands, shelf))?;
        let root = grow_tree(&lands, shelf, cache, last.checkpoint.root);
        indexing.join().map_err(|_| io::Error::other("indexing panicked"))?.and(root)
    })?;
    let milestone = Milestone {
        checkpoint: Checkpoint { seq, root },
        changeset: record.summary.id,
        change_total: record.change_total,
    };
    shelf.stock().finish(&milestone)?;
    counter!("trunkline_checkpoints_total").increment(1);
    Ok(milestone)
}

/// Lays the lands over the tree at `root`, shelves the new nodes, and gives the new root.
fn grow_tree(
    lands: &[(Seq, Vec<Change>)],
    shelf: &Shelf,
    cache: &NodeCache,
    root: Option<TreeId>,
) -> io::Result<Option<TreeId>> {
    let changes = net_changes(lands.iter().flat_map(|(_, changes)| changes));
    let source = Source { shelf, cache, failure: RefCell::default() };
    let tree = derive(&source, root, &changes).map_err(|missing| {
        source.failure.take().unwrap_or_else(|| shelf.spoil(damaged(missing)))
    })?;
    let (mut stocking, mut tree_bytes) = (shelf.stock(), 0);
    for (object, node) in tree.nodes {
        tree_bytes += object.packed().len() as u64;
        stocking.node(&object)?;
        cache.insert(TreeId(object.id().0), node);
    }
    stocking.commit()?;
    counter!("trunkline_tree_bytes_total").increment(tree_bytes);
    Ok(tree.root)
}

/// Notes which contents have landed, and which lands touched each path and folder.
fn index(lands: &[(Seq, Vec<Change>)], shelf: &Shelf) -> io::Result<()> {
    let mut stocking = shelf.stock();
    let mut history: HashMap<&[u8], Vec<Seq>> = HashMap::new();
    for (seq, changes) in lands {
        for change in changes {
            for path in
                [change.path.as_bytes()].into_iter().chain(change.path.folders_above().rev())
            {
                let touches = history.entry(path).or_default();
                if touches.last() == Some(seq) {
                    break;
                }
                touches.push(*seq);
            }
            change.file.iter().try_for_each(|file| stocking.content(file))?;
        }
    }
    history.into_iter().try_for_each(|(path, touches)| stocking.history(path, &touches))?;
    stocking.commit()
}

/// Reads from disk as the walk goes, since derivation has a thread to itself.
struct Source<'a> {
    shelf: &'a Shelf,
    cache: &'a NodeCache,
    failure: RefCell<Option<io::Error>>,
}

impl TreeSource for Source<'_> {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        load_node(self.shelf, self.cache, id).unwrap_or_else(|cause| {
            self.failure.replace(Some(cause));
            None
        })
    }
}
