//! Compressed requests for manifests, and the messages of peers.

#![no_main]

use bytes::Bytes;
use trunkline_protocol::wire::{CompressedManifestCall, Wire};
use trunkline_protocol::{FindPeersCall, PeerReferral, PeerRequest};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let call = CompressedManifestCall(data.to_vec());
    if let Ok(encoded) = call.decompress() {
        assert_eq!(Ok(encoded.len()), call.encoded_bytes());
    }
    let bytes = Bytes::copy_from_slice(data);
    let _ = FindPeersCall::decode(bytes.clone());
    let _ = PeerRequest::decode(bytes.clone());
    let _ = Vec::<PeerReferral>::decode(bytes);
    let _ = trunkline_auth::self_signed_dialer(data);
});
