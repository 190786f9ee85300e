//! Stores tree nodes, most of them as the difference from the node that they replace.
//!
//! A changed file rewrites every node above it, and each new node differs from the old one in a hash
//! or two. A node is therefore compressed with its *predecessor* as the dictionary. No row is ever
//! changed or deleted, so a reader can use a checkpoint for as long as it likes.
//! journal/158-long-histories.md compares this with deleting old trees.
//!
//! A row's key holds only the start of the node's id, so every read checks the whole id. A node whose
//! key is taken is stored whole under its whole id, as release 0.1.0 stored every node.

use std::io;

use foldhash::HashMap;
use minicbor::bytes::{ByteArray, ByteVec};
use minicbor::{Decode, Encode};
use trunkline_database::damaged;
use trunkline_model::{Object, ObjectId};

use crate::limits::{NODE_BYTES_MAX, NODE_DELTAS_MAX};
use crate::store::{Batch, KeySpace};

/// After a year of 40,000 lands a day, about one new node in two million finds its key taken.
type ShortId = ByteArray<6>;

/// How many rows lie between a node's row and one without a base, counting the node's row.
pub(crate) type Depth = u8;
/// No row may build on a node under its whole id, because its short key is another node's.
const WHOLE_KEY_DEPTH: Depth = Depth::MAX;

#[derive(Encode, Decode)]
struct NodeRow {
    /// The node's plain bytes as an LZ4 block.
    #[n(0)]
    block: ByteVec,
    #[n(1)]
    depth: Depth,
    /// The node whose plain bytes are the block's dictionary. Its depth is one less.
    #[n(2)]
    base: Option<ShortId>,
}

pub(crate) fn short_id(id: ObjectId) -> ShortId {
    ShortId::from(*id.0.first_chunk().expect("an id is longer than its start"))
}

pub(crate) fn short_key(id: ShortId) -> Vec<u8> {
    [&b"d"[..], &id[..]].concat()
}

pub(crate) fn whole_key(id: ObjectId) -> Vec<u8> {
    [&b"n"[..], &id.0].concat()
}

/// A tree node in its packed form, verified against its id.
pub(crate) fn read(rows: &KeySpace, id: ObjectId) -> io::Result<Option<Object>> {
    Ok(read_with_depth(rows, id)?.map(|(node, _)| node))
}

pub(crate) fn read_with_depth(
    rows: &KeySpace,
    id: ObjectId,
) -> io::Result<Option<(Object, Depth)>> {
    if let Some(found) = read_short(rows, short_id(id))?.filter(|(node, _)| node.id() == id) {
        return Ok(Some(found));
    }
    let verified = rows.get_bytes(&whole_key(id))?.map(|packed| Object::verify(id, packed));
    let node = verified.transpose().map_err(|cause| rows.store.mark_corrupt(damaged(cause)))?;
    Ok(node.map(|node| (node, WHOLE_KEY_DEPTH)))
}

/// The node that has taken the key for this start of an id.
fn read_short(rows: &KeySpace, id: ShortId) -> io::Result<Option<(Object, Depth)>> {
    let Some(row) = rows.get_unchanging::<NodeRow>(&short_key(id))? else { return Ok(None) };
    let damage = || rows.store.mark_corrupt(damaged("a stored tree node is damaged"));
    let mut chain = vec![row];
    while let Some(&NodeRow { base: Some(base), depth, .. }) = chain.last() {
        // The depth must fall, so damaged rows cannot lead in a circle.
        let row = rows.get_unchanging::<NodeRow>(&short_key(base))?.filter(|row| row.depth < depth);
        chain.push(row.ok_or_else(damage)?);
    }
    let (mut plain, mut buffer) = (Vec::new(), vec![0; NODE_BYTES_MAX]);
    for row in chain.iter().rev() {
        let length = lz4_flex::block::decompress_into_with_dict(&row.block, &mut buffer, &plain);
        plain.clear();
        plain.extend_from_slice(&buffer[..length.map_err(|_| damage())?]);
    }
    let node = Object::tree_node(&plain);
    if short_id(node.id()) != id {
        return Err(damage());
    }
    Ok(Some((node, chain[0].depth)))
}

/// Adds the nodes of one new tree to a batch. All earlier nodes must have been committed.
pub(crate) struct NodeWriter<'a> {
    batch: &'a mut Batch,
    /// The keys that this writer has taken, which reads may not show yet.
    taken: HashMap<ShortId, (ObjectId, Depth)>,
}

impl<'a> NodeWriter<'a> {
    pub(crate) fn new(batch: &'a mut Batch) -> Self {
        NodeWriter { batch, taken: HashMap::default() }
    }

    /// Stores a node, unless it is stored already. The predecessor affects only the row's size, and
    /// must come with its depth in this store.
    pub(crate) fn write(
        &mut self,
        node: &Object,
        predecessor: Option<(Object, Depth)>,
    ) -> io::Result<Depth> {
        let (id, plain) = (node.id(), node.unpack().plain);
        assert!(plain.len() <= NODE_BYTES_MAX, "a tree node has {} bytes", plain.len());
        let holder = match self.taken.get(&short_id(id)) {
            Some(holder) => Some(*holder),
            None => read_short(&self.batch.space, short_id(id))?
                .map(|(holder, depth)| (holder.id(), depth)),
        };
        match holder {
            // Other rows may build on the stored row, so it must stay as it is.
            Some((holder, depth)) if holder == id => return Ok(depth),
            Some(_) => {
                self.batch.put_bytes(&whole_key(id), node.packed().clone())?;
                return Ok(WHOLE_KEY_DEPTH);
            }
            None => {}
        }
        let row = match predecessor.filter(|(_, depth)| *depth < NODE_DELTAS_MAX) {
            Some((base, depth)) => NodeRow {
                block: compress(&plain, &base.unpack().plain),
                depth: depth + 1,
                base: Some(short_id(base.id())),
            },
            None => NodeRow { block: compress(&plain, &[]), depth: 0, base: None },
        };
        self.taken.insert(short_id(id), (id, row.depth));
        self.batch.put(&short_key(short_id(id)), &row).map(|()| row.depth)
    }
}

fn compress(plain: &[u8], dictionary: &[u8]) -> ByteVec {
    let mut block = vec![0; lz4_flex::block::get_maximum_output_size(plain.len())];
    let length = lz4_flex::block::compress_into_with_dict(plain, &mut block, dictionary);
    block.truncate(length.expect("the block has room for any result"));
    block.into()
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::store::DerivedStore;
    use crate::{derived_folder, trees};

    fn empty_rows(folder: &TempDir) -> KeySpace {
        DerivedStore::open(&derived_folder(folder.path().into()), 0).unwrap().key_space(trees::KIND)
    }

    fn version(number: u32) -> Object {
        Object::tree_node(format!("the same entries as before, and then {number}").as_bytes())
    }

    fn write(rows: &KeySpace, node: &Object, predecessor: Option<&Object>) {
        let mut batch = rows.batch();
        let predecessor = predecessor.and_then(|base| read_with_depth(rows, base.id()).unwrap());
        NodeWriter::new(&mut batch).write(node, predecessor).unwrap();
        batch.commit().unwrap();
    }

    fn assert_stored(rows: &KeySpace, node: &Object) {
        assert_eq!(read(rows, node.id()).unwrap().unwrap().packed(), node.packed());
    }

    fn row(rows: &KeySpace, node: &Object) -> NodeRow {
        rows.get(&short_key(short_id(node.id()))).unwrap().unwrap()
    }

    #[test]
    fn chains_are_bounded_and_a_node_that_returns_makes_no_circle() {
        let folder = TempDir::new().unwrap();
        let rows = empty_rows(&folder);
        let versions = Vec::from_iter((0..50).chain(0..50).map(version));
        write(&rows, &versions[0], None);
        versions.windows(2).for_each(|pair| write(&rows, &pair[1], Some(&pair[0])));
        versions.iter().for_each(|node| assert_stored(&rows, node));
        let depths = versions.iter().map(|node| row(&rows, node).depth);
        assert_eq!(depths.max(), Some(NODE_DELTAS_MAX));
    }

    #[test]
    fn nodes_whose_ids_start_alike_are_told_apart() {
        let folder = TempDir::new().unwrap();
        let rows = empty_rows(&folder);
        let [first, second] = COLLIDING.map(|plain| Object::tree_node(plain.as_bytes()));
        assert_eq!(short_id(first.id()), short_id(second.id()));

        write(&rows, &first, None);
        assert!(read(&rows, second.id()).unwrap().is_none());
        write(&rows, &second, Some(&first));
        let successor = Object::tree_node(format!("{} and more", COLLIDING[1]).as_bytes());
        write(&rows, &successor, Some(&second));
        [first, second, successor].iter().for_each(|node| assert_stored(&rows, node));
        assert!(!rows.store.is_corrupt());
    }

    /// The ids of these two have the same start. A search through 40 million nodes found them.
    const COLLIDING: [&str; 2] = ["a node with entry 5941268", "a node with entry 37250554"];

    #[test]
    fn a_damaged_or_circular_base_marks_the_store_as_corrupt() {
        let (base, node) = (version(1), version(2));
        let damaged_rows = [
            NodeRow { block: compress(&[b'x'; 99], &[]), depth: 0, base: None },
            NodeRow { block: vec![0xff; 9].into(), depth: 0, base: None },
            NodeRow { block: compress(b"", &[]), depth: 0, base: Some(short_id(node.id())) },
            NodeRow { block: compress(b"", &[]), depth: 0, base: Some([7; 6].into()) },
        ];
        for damaged_row in damaged_rows {
            let folder = TempDir::new().unwrap();
            let rows = empty_rows(&folder);
            write(&rows, &base, None);
            write(&rows, &node, Some(&base));
            let mut batch = rows.batch();
            batch.put(&short_key(short_id(base.id())), &damaged_row).unwrap();
            batch.commit().unwrap();
            assert!(read(&rows, node.id()).is_err() && rows.store.is_corrupt());
        }
    }
}
