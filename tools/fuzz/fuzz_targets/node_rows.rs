//! Tree nodes that are stored as differences read back whole, and a damaged row gives no wrong node.

#![no_main]

use trunkline_derived::fuzzing::NodeRows;
use trunkline_model::Object;

const NODES_MAX: usize = 40;

// Three bytes say which row to damage, where and how. Each line of the rest is a node.
libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [victim, offset, flipped_bits, lines @ ..] = data else { return };
    let lines = Vec::from_iter(lines.split(|byte| *byte == b'\n').take(NODES_MAX));
    let nodes = Vec::from_iter(lines.iter().map(|line| Object::tree_node(line)));
    let folder = tempfile::tempdir().unwrap();
    let (rows, mut predecessor) = (NodeRows::open(folder.path().into()).unwrap(), None);
    for node in &nodes {
        rows.write(node, predecessor.replace(node.clone())).unwrap();
    }
    let read = |node: &Object| {
        let found = rows.read(node.id())?.expect("a stored node is never reported as absent");
        assert_eq!(found.packed(), node.packed());
        std::io::Result::Ok(())
    };
    nodes.iter().try_for_each(read).unwrap();

    let damage = |row: &mut Vec<u8>| {
        let offset = usize::from(*offset) % row.len();
        match flipped_bits {
            0 => *row = [&row[..offset], lines[0]].concat(),
            _ => row[offset] ^= flipped_bits,
        }
    };
    rows.damage(nodes[usize::from(*victim) % nodes.len()].id(), damage).unwrap();
    nodes.iter().map(read).for_each(drop);
});
