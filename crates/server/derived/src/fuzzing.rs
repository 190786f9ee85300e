//! Opens the rows of tree nodes to the fuzzers.

use std::io;
use std::path::PathBuf;

use trunkline_model::{Object, ObjectId, TreeId};

use crate::node_rows::{self, NodeWriter, short_id, short_key};
use crate::store::{DerivedStore, KeySpace};
use crate::tree_copy::{OfferedTree, verify_nodes};
use crate::{derived_folder, trees};

/// A store that holds only tree nodes.
pub struct NodeRows(KeySpace);

impl NodeRows {
    /// Opens or creates the store in `folder`.
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        Ok(NodeRows(DerivedStore::open(&derived_folder(folder), 0)?.key_space(trees::KIND)))
    }

    /// Stores a node as its difference from `predecessor`.
    pub fn write(&self, node: &Object, predecessor: Option<Object>) -> io::Result<()> {
        let mut batch = self.0.batch();
        let stored = predecessor.map(|base| node_rows::read_with_depth(&self.0, base.id()));
        NodeWriter::new(&mut batch).write(node, stored.transpose()?.flatten())?;
        batch.commit()
    }

    /// Reads a node as the trees do.
    pub fn read(&self, id: ObjectId) -> io::Result<Option<Object>> {
        node_rows::read(&self.0, id)
    }

    /// Changes the bytes of a node's row, so that the database's own checksums still match.
    pub fn damage(&self, id: ObjectId, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let (key, mut batch) = (short_key(short_id(id)), self.0.batch());
        let mut row = self.0.get_bytes(&key)?.unwrap_or_default().to_vec();
        change(&mut row);
        batch.put_bytes(&key, row.into())?;
        batch.commit()
    }
}

/// Reads these bytes as a peer's question to an empty store in `folder`, and as each kind of answer.
pub fn tree_copy(folder: PathBuf, bytes: &[u8]) -> io::Result<()> {
    let data = crate::Derived::open(derived_folder(folder), 1 << 20)?.current();
    let _ = data.answer_peer(&trunkline_state::MemoryTables::default(), bytes);
    let _ = trunkline_model::codec::decode::<Vec<OfferedTree>>(bytes);
    assert!(verify_nodes(&[TreeId([7; 32])], bytes).is_err() && !data.is_corrupt());
    Ok(())
}
