//! What this version makes of messages from a newer one.

use bytes::Bytes;
use trunkline_model::codec::{encode, value_len};
use trunkline_model::{RepoPath, Seq, TrunkId};
use trunkline_protocol::wire::{Frame, FrameReader, ViewCall, Wire};
use trunkline_protocol::*;

use crate::pinned::samples;

/// Adds field number 20 to the struct at the start of a message.
fn with_unknown_field(message: &[u8]) -> Bytes {
    let (fields, packed) = message.split_at(value_len(message).unwrap());
    let known_count = usize::from(fields[0] - 0x80);
    let nulls = vec![0xf6; 20 - known_count];
    [&[0x80 + 21], &fields[1..], &nulls, &encode(&("new", [1, 2])), packed].concat().into()
}

fn frame(tag: u8, message: &[u8]) -> Vec<u8> {
    [&(message.len() as u32 + 1).to_le_bytes()[..], &[tag], message].concat()
}

#[test]
fn every_call_and_reply_survives_an_unknown_field() {
    for sample in samples().into_iter().filter(|sample| !sample.name.starts_with("Frame")) {
        let newer = match ["Admin", "GitIndexRequest", "ReleaseQuery", "SignIn", "Submitted"]
            .iter()
            .any(|it| sample.name.starts_with(it))
        {
            // An enum is the number of its variant, then that variant's fields.
            true => {
                let (variant, fields) =
                    sample.bytes.split_at(1 + value_len(&sample.bytes[1..]).unwrap());
                [variant, &with_unknown_field(fields)].concat().into()
            }
            false => with_unknown_field(&sample.bytes),
        };
        assert_eq!((sample.re_encode)(newer), Ok(sample.bytes), "{}", sample.name);
    }
}

#[test]
fn a_stream_skips_unknown_frames_events_and_fields() {
    let objects = Frame::Objects(Vec::new()).encode();
    let heartbeat = Frame::Event(FeedEvent::Heartbeat(Seq(7))).encode();
    let stream = [
        frame(99, b"anything"),
        frame(1, &encode(&(99, ("new", "event")))),
        frame(0, &with_unknown_field(&objects[5..])),
        heartbeat.to_vec(),
    ];
    let (mut reader, mut input) = (FrameReader::default(), Bytes::from(stream.concat()));
    let frames = std::iter::from_fn(|| reader.read(&mut input).unwrap());
    assert_eq!(Vec::from_iter(frames.map(|frame| frame.encode())), [objects, heartbeat]);
}

#[test]
fn a_request_with_an_unknown_variant_is_unsupported() {
    let unknown = (99, ());
    let view = ViewCall::decode(encode(&(unknown,)).into()).unwrap_err();
    let admin = AdminRequest::decode(encode(&unknown).into()).unwrap_err();
    assert_eq!([view.code, admin.code], [ErrorCode::Unsupported; 2]);
    assert!(!view.is_retryable());
}

#[test]
fn an_unknown_error_code_keeps_its_message_and_its_retryability() {
    for retryable in [true, false] {
        let json = serde_json::json!(
            {"error": "on_fire", "message": "why", "retryable": retryable, "heat": 9}
        );
        let from_json = Error::from(serde_json::from_value::<ErrorBody>(json).unwrap());
        let failed = frame(2, &encode(&((99, retryable), "why", (), ())));
        let Ok(Some(Frame::Failed(from_frame))) = FrameReader::default().read(&mut failed.into())
        else {
            panic!("the frame is an error");
        };
        assert_eq!(from_json, from_frame);
        assert_eq!((from_json.is_retryable(), from_json.message.as_str()), (retryable, "why"));
    }
}

#[test]
fn a_status_with_an_unknown_role_is_still_a_status() {
    let no_urls: [RepoPath; 0] = [];
    let status =
        encode(&("gateway", 99, TrunkId([1; 16]), 5, true, &no_urls, &no_urls, None::<u8>, "9.0"));
    assert_eq!(Status::decode(status.into()).unwrap().role, NodeRole::Unknown);
}

#[test]
fn versions_are_accepted_when_their_ranges_overlap() {
    let check = |caller| VersionRange { oldest: 5, newest: 7 }.check_caller(caller);
    assert_eq!(["4-5", "6", "7-9", "1-9"].map(check), [const { Ok(()) }; 4]);
    for (caller, advice) in [("3-4", "on the client"), ("8-9", "on the server")] {
        let error = check(caller).unwrap_err();
        assert!(error.message.ends_with(advice) && !error.is_retryable(), "{error}");
    }
}
