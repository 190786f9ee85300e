//! The messages of popularity and prewarming survive the wire, and a report counts each file once.

#![no_main]

use std::collections::BTreeMap;
use std::fmt::Debug;

use bytes::Bytes;
use trunkline_model::RepoPath;
use trunkline_protocol::wire::{TreeNodes, TreeNodesCall, Wire};
use trunkline_protocol::{PopularFiles, PopularFilesRequest, ReadReport};

fn survives_the_wire<T: Wire + PartialEq + Debug>(message: T) {
    assert_eq!(T::decode(message.encode()), Ok(message));
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let bytes = Bytes::copy_from_slice(data);
    ReadReport::decode(bytes.clone()).into_iter().for_each(survives_the_wire);
    PopularFilesRequest::decode(bytes.clone()).into_iter().for_each(survives_the_wire);
    drop((TreeNodesCall::decode(bytes.clone()), TreeNodes::decode(bytes.clone())));
    PopularFiles::decode(bytes).into_iter().for_each(survives_the_wire);

    let (files, mut counts) = (trunkline_fuzz::file_paths(data), BTreeMap::new());
    for file in &files {
        *counts.entry(file.parent().unwrap_or_else(RepoPath::root)).or_insert(0) += 1;
    }
    let mut report = ReadReport::of(&files);
    report.folders.sort();
    assert_eq!(report.folders, Vec::from_iter(counts));
    survives_the_wire(report);
});
