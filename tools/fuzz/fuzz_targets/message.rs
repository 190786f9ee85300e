//! Every call and reply between tiers: what decodes has a stable encoding.

#![no_main]

use bytes::Bytes;
use trunkline_model::{Change, Page, RepoPath, Seq, View};
use trunkline_protocol::wire::*;
use trunkline_protocol::*;

fn check<T: Wire>(bytes: Bytes) {
    if let Ok(message) = T::decode(bytes) {
        let encoded = message.encode();
        assert_eq!(T::decode(encoded.clone()).map(|again| again.encode()), Ok(encoded));
    }
}

const DECODERS: &[fn(Bytes)] = &[
    check::<Manifest>,
    check::<ManifestRequest>,
    check::<UploadCall>,
    check::<ObjectsCall>,
    check::<AdminRequest>,
    check::<AdminReply>,
    check::<SignInRequest>,
    check::<SignInReply>,
    check::<ChangesCall>,
    check::<Page<Change, RepoPath>>,
    check::<FeedCall>,
    check::<FindChangeCall>,
    check::<HeadCall>,
    check::<LogRequest>,
    check::<Vec<Summary>>,
    check::<Status>,
    check::<ViewCall>,
    check::<View>,
    check::<BlameRequest>,
    check::<Blame>,
    check::<RevisionsCall>,
    check::<Vec<PathRevision>>,
    check::<Option<Seq>>,
    check::<ReadReport>,
    check::<PopularFilesRequest>,
    check::<PopularFiles>,
    check::<RevocationNews>,
    check::<trunkline_model::Tombstones>,
    check::<trunkline_protocol::wire::ReportErasedCall>,
    check::<ConfirmRevocationsCall>,
    check::<LandsByRequest>,
    check::<GitHeadOffer>,
    check::<GitIndexRequest>,
    check::<GitIndexReply>,
    check::<ReleaseQuery>,
    check::<ReleaseUpdate>,
    check::<Releases>,
    check::<AuthorsCall>,
    check::<QueueQuery>,
    check::<QueuePage>,
    check::<trunkline_protocol::SearchRequest>,
    check::<trunkline_protocol::SearchPage>,
    check::<DraftEvents>,
    check::<DraftUpdate>,
    check::<OverlayCall>,
];

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Some((choice, message)) = data.split_first() {
        DECODERS[usize::from(*choice) % DECODERS.len()](Bytes::copy_from_slice(message));
    }
});
