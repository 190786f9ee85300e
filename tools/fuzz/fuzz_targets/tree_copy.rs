//! No question or answer about trees makes a replica panic, discard its trees or accept a wrong node.

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let folder = tempfile::tempdir().unwrap();
    trunkline_derived::fuzzing::tree_copy(folder.path().into(), data).unwrap();
});
