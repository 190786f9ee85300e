//! The *spare parts*: files and folders of finished jobs, which wait for a job that wants their path.
//!
//! Each part lies under a number in one folder of the memory, the *shelf*.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use rustix::fs;
use trunkline_model::TrunkId;

use super::node::{Folder, Node, join};
use crate::limits::{PART_FILES_MAX, SPLIT_FILES_PER_ENTRY_MIN};
use crate::memory::{MemoryCharge, MemoryStore};
use crate::{MemoryFile, NodeCache, janitor};

/// Only trees of the same trunk and umask can use each other's parts.
pub(super) type Family = (TrunkId, u32);
/// One family's parts, by the path that they had in their trees.
pub(super) type PartsByPath = HashMap<Box<[u8]>, Vec<Part>>;

/// Dropping this removes all parts.
pub(super) struct Shelf {
    pub folder: OwnedFd,
    next_number: AtomicU64,
    _entry: MemoryFile,
}

pub(super) struct Part {
    number: u64,
    /// `None` once a new tree has taken it.
    pub node: Option<Node>,
}

impl Part {
    /// Its name on the shelf.
    pub fn name(&self) -> Vec<u8> {
        self.number.to_string().into()
    }

    pub fn bytes(&self) -> u64 {
        self.node.as_ref().map_or(0, |node| node.totals().bytes)
    }

    /// The mean heat of its files. Heat is never negative, so its bits sort as the numbers do.
    fn eviction_rank(&self) -> (u64, u64) {
        let totals = self.node.as_ref().map(Node::totals).unwrap_or_default();
        ((totals.heat / totals.file_count.max(1) as f64).to_bits(), self.number)
    }
}

impl Shelf {
    /// Moves the node at `path` beneath `root` here.
    pub fn put(&self, root: &OwnedFd, path: &[u8], node: Node) -> io::Result<Part> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let part = Part { number, node: Some(node) };
        fs::renameat(root, path, &self.folder, part.name())?;
        Ok(part)
    }

    fn remove(&self, parts: impl IntoIterator<Item = Part>) {
        for part in parts {
            let _ = janitor::remove(&self.folder, &part.name()[..]);
        }
    }
}

#[derive(Default)]
pub(crate) struct SpareParts {
    shelf: Option<Arc<Shelf>>,
    pub(super) by_family: HashMap<Family, PartsByPath>,
    pub(super) bytes: u64,
    /// The heat of one use at present. It grows with each tree.
    pub(super) clock: f64,
}

impl SpareParts {
    pub(super) fn shelf(&mut self, memory: &Arc<MemoryStore>) -> io::Result<Arc<Shelf>> {
        if let Some(shelf) = &self.shelf {
            return Ok(shelf.clone());
        }
        let (folder, _entry) = memory.create_folder()?;
        Ok(self.shelf.insert(Arc::new(Shelf { folder, next_number: 0.into(), _entry })).clone())
    }

    /// Forgets the coldest parts until the rest fit, and gives them.
    fn evict(&mut self, limit_bytes: u64) -> Vec<Part> {
        let mut evicted = Vec::new();
        if self.bytes <= limit_bytes {
            return evicted;
        }
        let parts = self.by_family.values().flat_map(HashMap::values).flatten();
        let mut ranked = Vec::from_iter(parts.map(|part| (part.eviction_rank(), part.bytes())));
        ranked.sort_unstable();
        let (last_rank, _) = ranked
            .into_iter()
            .find(|(_, bytes)| {
                self.bytes -= bytes;
                self.bytes <= limit_bytes
            })
            .expect("the parts' sizes add up to the total");
        self.by_family.retain(|_, by_path| {
            by_path.retain(|_, parts| {
                evicted.extend(parts.extract_if(.., |part| part.eviction_rank() <= last_rank));
                !parts.is_empty()
            });
            !by_path.is_empty()
        });
        evicted
    }
}

/// A tree that has been charged for, and has yet to take its parts. No part is evicted for its sake until
/// this is dropped, since it may want that very part.
pub(super) struct Unarranged {
    pub memory: Arc<MemoryStore>,
    pub bytes: u64,
}

impl Unarranged {
    pub fn new(memory: &Arc<MemoryStore>, bytes: u64) -> Self {
        memory.unarranged_bytes.fetch_add(bytes, Ordering::Relaxed);
        Unarranged { memory: memory.clone(), bytes }
    }
}

impl Drop for Unarranged {
    fn drop(&mut self) {
        self.memory.unarranged_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

/// Takes a finished job's tree apart. What it does not put on the shelf goes with the tree's folder.
pub(super) struct Dismantler<'a> {
    root: &'a OwnedFd,
    shelf: Arc<Shelf>,
    parts: Vec<(Vec<u8>, Part)>,
}

impl<'a> Dismantler<'a> {
    pub fn new(root: &'a OwnedFd, shelf: Arc<Shelf>) -> Self {
        Dismantler { root, shelf, parts: Vec::new() }
    }

    /// Makes parts of the entries of the folder at `path`, but not of the folder itself.
    pub fn shelve_entries(&mut self, path: &[u8], folder: Folder) -> io::Result<()> {
        for (name, node) in folder.entries {
            let path = join(path, &name);
            match node {
                Some(Node::Folder(inner)) if is_worth_splitting(&inner) => {
                    self.shelve_entries(&path, inner)?;
                }
                Some(node) => {
                    let part = self.shelf.put(self.root, &path, node)?;
                    self.parts.push((path, part));
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Offers the parts to later trees, unless their shelf has been given up meanwhile. The tree's
    /// `charge` ends in the same step, so that no eviction counts its files twice.
    pub fn finish(self, cache: &NodeCache, family: Family, charge: Option<MemoryCharge>) {
        cache.change_spare_parts(|spare| {
            drop(charge);
            if spare.shelf.as_ref().is_some_and(|current| Arc::ptr_eq(current, &self.shelf)) {
                let by_path = spare.by_family.entry(family).or_default();
                for (path, part) in self.parts {
                    spare.bytes += part.bytes();
                    by_path.entry(path.into()).or_default().push(part);
                }
            }
        });
    }
}

/// A part is evicted as a whole, so a large one would take popular files with it.
fn is_worth_splitting(Folder { entries, totals, .. }: &Folder) -> bool {
    totals.file_count > PART_FILES_MAX.max(entries.len() * SPLIT_FILES_PER_ENTRY_MIN)
}

impl NodeCache {
    /// Frees all spare parts. The trees of running jobs will be freed too, and not handed on. This blocks.
    pub fn forget_trees(&self) {
        drop(self.change_spare_parts(std::mem::take));
    }

    /// Evicts the spare parts that do not fit beside the running jobs. This blocks.
    pub(super) fn evict_spare_parts(&self) {
        let evict = |spare: &mut SpareParts| {
            Some((spare.shelf.clone()?, spare.evict(self.spare_capacity_bytes())))
        };
        let Some((shelf, evicted)) = self.change_spare_parts(evict) else { return };
        shelf.remove(evicted);
    }

    pub(super) fn change_spare_parts<T>(&self, change: impl FnOnce(&mut SpareParts) -> T) -> T {
        let mut spare = self.0.spare_parts.lock();
        let outcome = change(&mut spare);
        if let Some(memory) = &self.0.memory {
            memory.spare_bytes.store(spare.bytes, Ordering::Relaxed);
        }
        outcome
    }
}
