//! The encodings give back what they were given, and refuse all that is cut short.

mod newer_peer;
mod pinned;
mod purges;

use bytes::Bytes;
use proptest::prelude::*;
use trunkline_model::{
    Change, ChangeId, Changes, ChangesetId, ContentId, FileChange, FileEntry, Mode, ObjectId,
    RepoPath, Revision, Seq, codec,
};
use trunkline_protocol::wire::{Frame, FrameReader, StatusCall, TreeNodes, Wire, encode_objects};
use trunkline_protocol::{
    Error, ErrorBody, ErrorCode, LandRequest, Manifest, ManifestRequest, NewChangeset,
    PackedObject, PopularFiles, PopularityRank, ReadReport,
};

fn path() -> impl Strategy<Value = RepoPath> {
    "[ab]{1,3}(/[ab]{1,3}){0,3}".prop_map(|text| text.parse().unwrap())
}

fn file() -> impl Strategy<Value = FileEntry> {
    any::<([u8; 32], u64)>().prop_map(|(id, size)| FileEntry {
        content: ContentId(id),
        size,
        mode: Mode::Exec,
    })
}

fn objects(bytes_max: usize) -> impl Strategy<Value = Vec<PackedObject>> {
    let object = (any::<[u8; 32]>(), 0..bytes_max)
        .prop_map(|(id, size)| PackedObject { id: ObjectId(id), packed: vec![id[0]; size].into() });
    prop::collection::vec(object, 0..12)
}

/// Decodes the whole, having checked that no shorter or longer form passes.
fn round_trip<T: Wire>(message: &T) -> T {
    let bytes = message.encode();
    assert!((0..bytes.len()).all(|end| T::decode(bytes.slice(..end)).is_err()));
    assert!(T::decode([&bytes[..], &[0]].concat().into()).is_err());
    T::decode(bytes).unwrap()
}

proptest! {
    #[test]
    fn manifests_survive(
        files in prop::collection::btree_map(path(), prop::option::of(file()), 0..12),
        next in prop::option::of(path()),
    ) {
        let selection = files.keys().cloned().collect();
        let request = ManifestRequest { at: Seq(9).into(), since: Seq(2).into(), selection, after: RepoPath::root(), outer_name: None };
        prop_assert_eq!(round_trip(&request), request);
        let items = files.into_iter().map(|(path, file)| FileChange { path, file }).collect();
        let manifest = Manifest { at_id: ChangesetId([1; 32]), since_id: ChangesetId([2; 32]), items, next };
        prop_assert_eq!(round_trip(&manifest), manifest);
    }

    #[test]
    fn reports_and_popular_files_survive(
        paths in prop::collection::btree_set(path(), 0..12),
        items in prop::collection::vec(file(), 0..4),
        next in prop::option::of((any::<u32>(), path())),
    ) {
        let report = ReadReport::of(&paths);
        prop_assert_eq!(report.folders.iter().map(|(_, files)| *files as usize).sum::<usize>(), paths.len());
        prop_assert!(ReadReport::decoded_bytes(&report.encode()).unwrap() > report.folders.len());
        prop_assert_eq!(round_trip(&report), report);
        let next = next.map(|(level, folder)| PopularityRank { level, folder });
        let files = Vec::from_iter(paths.iter().filter_map(RepoPath::name).zip(items));
        let page = PopularFiles { items: vec![(RepoPath::root(), files)], next };
        prop_assert_eq!(round_trip(&page), page);
    }

    #[test]
    fn tree_nodes_survive(nodes in prop::collection::vec(any::<Vec<u8>>(), 0..5)) {
        let message = TreeNodes(nodes.into_iter().map(Into::into).collect());
        prop_assert_eq!(round_trip(&message).0, message.0);
    }

    #[test]
    fn lands_survive(path in path(), file in file(), objects in objects(20)) {
        let draft = NewChangeset {
            change_id: ChangeId::new("id").unwrap(),
            message: "why".into(),
            authorship: None,
            changes: Changes::new(vec![Change::write(path, file)]).unwrap(),
            git_commit: None,
        };
        let sent = LandRequest { base: Seq(3), base_id: Some(ChangesetId([3; 32])), stack: vec![draft; 2], objects, ..Default::default() };
        let got = round_trip(&sent);
        prop_assert_eq!((got.base, got.stack, got.objects), (sent.base, sent.stack, sent.objects));
    }

    #[test]
    fn frames_survive_being_cut_anywhere(sent in objects(150_000), piece_bytes in 1..400_000_usize) {
        let bytes: Vec<u8> = encode_objects(sent.clone()).collect::<Vec<_>>().concat();
        let (mut reader, mut got) = (FrameReader::default(), Vec::new());
        for mut piece in bytes.chunks(piece_bytes).map(Bytes::copy_from_slice) {
            while let Some(Frame::Objects(batch)) = reader.read(&mut piece).unwrap() {
                got.extend(batch);
            }
        }
        prop_assert!(got == sent);
    }
}

#[test]
fn a_short_message_cannot_claim_much_memory() {
    let roots = 2_000_000;
    let at = Revision::EMPTY;
    let body = codec::encode(&(at, at, vec![RepoPath::root(); roots], RepoPath::root()));
    assert_eq!(ManifestRequest::decode(body.into()).unwrap_err().code, ErrorCode::TooLarge);
    // Skipping lists of indefinite length would take 16 bytes of memory for each of these bytes.
    let nested = [&[0x82][..], &[0x9f; 1000], &[0xff; 1000], &[0]].concat();
    assert_eq!(StatusCall::decode(nested.into()).unwrap_err().code, ErrorCode::Invalid);
    assert!(FrameReader::default().read(&mut Bytes::from_static(&[0xff; 4])).is_err());
}

#[test]
fn a_conflict_keeps_paths_that_are_not_text() {
    let paths = [(RepoPath::new(b"\xff").unwrap(), Seq(7)), ("a".parse().unwrap(), Seq(8))];
    let json = serde_json::to_value(ErrorBody::from(&Error::conflict(paths.clone()))).unwrap();
    assert_eq!(json["paths"], serde_json::json!(["a"]));
    assert_eq!(json["paths_base64"], serde_json::json!(["/w=="]));
    let back = Error::from(serde_json::from_value::<ErrorBody>(json).unwrap());
    assert_eq!(back, Error::conflict(paths.into_iter().rev()));
}
