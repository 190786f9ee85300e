//! One node of a folder. Its encoding is hashed into tree ids, so these types can never change.

use serde::{Deserialize, Serialize};

use crate::id::encode;
use crate::{DamagedObject, FileEntry, Name, Object, ObjectKind, TreeId, UnpackedObject};

/// What a name in a folder stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TreeItem {
    /// A file of any mode.
    File(FileEntry),
    /// A folder, which is never empty.
    Folder(TreeId),
}

impl TreeItem {
    pub(crate) fn file(self) -> Option<FileEntry> {
        match self {
            TreeItem::File(file) => Some(file),
            TreeItem::Folder(_) => None,
        }
    }

    pub(crate) fn folder(self) -> Option<TreeId> {
        match self {
            TreeItem::File(_) => None,
            TreeItem::Folder(id) => Some(id),
        }
    }
}

/// A name in a folder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeEntry {
    /// The name.
    pub name: Name,
    /// What it stands for.
    pub item: TreeItem,
}

/// A contiguous range of a large folder's entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeShard {
    /// The last name in the range.
    pub last: Name,
    /// The node that holds the range.
    pub node: TreeId,
}

/// A small folder, or a part of a large one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum TreeNode {
    /// Entries, sorted by name.
    Leaf(Vec<TreeEntry>),
    /// Points to other nodes of the same folder.
    Index {
        /// 1 if the shards are leaves, and one more for each index between.
        height: u8,
        /// Sorted by name.
        shards: Vec<TreeShard>,
    },
}

impl TreeNode {
    /// The node as an object to store or send.
    pub fn pack(&self) -> Object {
        Object::tree_node(&self.plain_bytes())
    }

    /// The bytes whose hash is the node's id.
    pub fn plain_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// Reads a verified object.
    pub fn decode(object: &UnpackedObject) -> Result<Self, DamagedObject> {
        let node =
            (object.kind == ObjectKind::Tree).then(|| postcard::from_bytes(&object.plain).ok());
        node.flatten().ok_or(DamagedObject { id: object.id, reason: "it is not a tree node" })
    }

    /// The nodes directly beneath this one: shards, or subfolders.
    pub fn children(&self) -> Vec<TreeId> {
        match self {
            TreeNode::Leaf(entries) => {
                entries.iter().filter_map(|entry| entry.item.folder()).collect()
            }
            TreeNode::Index { shards, .. } => shards.iter().map(|shard| shard.node).collect(),
        }
    }

    /// About how much memory the decoded node takes, for caches to weigh it by.
    pub fn memory_bytes(&self) -> usize {
        const ALLOCATION_BYTES: usize = 32;
        let weigh = |name: &Name| size_of::<TreeEntry>() + ALLOCATION_BYTES + name.as_bytes().len();
        let items: usize = match self {
            TreeNode::Leaf(entries) => entries.iter().map(|entry| weigh(&entry.name)).sum(),
            TreeNode::Index { shards, .. } => shards.iter().map(|shard| weigh(&shard.last)).sum(),
        };
        size_of::<Self>() + ALLOCATION_BYTES + items
    }
}
