//! How messages cross the socket.
//!
//! A message starts with a header of three little-endian numbers: the oldest and the newest version
//! that its sender speaks, in two bytes each, and the length of the rest, in four. The rest is an
//! envelope and then a call or a reply, all with tagged fields. Descriptors travel with the header.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::ops::RangeInclusive;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use minicbor::{Decode, Encode};
use rustix::fs::{AtFlags, FileType, StatxFlags, statx};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use trunkline_model::codec;

use crate::calls::{Access, AnyCall, Call};
use crate::limits::{DESCRIPTORS_IN_CALL_MAX, MESSAGE_BYTES_MAX};
use crate::{Failure, Result};

/// Two ends work together if their ranges overlap. New calls and new fields need no new version.
const VERSIONS: RangeInclusive<u16> = 5..=5;
pub(crate) type Header = [u8; 8];
/// A header that asks the daemon to stop, and that every version understands.
pub(crate) const STOP: Header = *b"\0\0\0\0stop";
pub(crate) const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(DESCRIPTORS_IN_CALL_MAX));

#[derive(Encode, Decode)]
struct RequestEnvelope {
    #[n(0)]
    call: u32,
    #[n(1)]
    access: Option<Access>,
}

/// A reply follows only if there is no failure.
#[derive(Encode, Decode)]
struct ReplyEnvelope {
    #[n(0)]
    failure: Option<SentFailure>,
}

/// A struct and not an enum, so that a command can show a kind of failure that it does not know.
#[derive(Default, Encode, Decode)]
struct SentFailure {
    #[n(0)]
    message: String,
    #[n(1)]
    hint: Option<String>,
    #[n(2)]
    trunk: Option<trunkline_protocol::Error>,
    #[n(3)]
    is_no_overlay: bool,
}

pub(crate) fn encode_request<C: Call>(call: &C, access: Option<&Access>) -> Vec<u8> {
    message(&RequestEnvelope { call: call.number(), access: access.cloned() }, Some(call))
}

pub(crate) fn decode_request(body: &[u8]) -> Result<(AnyCall, Option<Access>)> {
    let (RequestEnvelope { call, access }, rest) =
        codec::decode_prefix(body).map_err(|_| malformed())?;
    let unknown = || Failure::local("the running node cache is too old for this command", UPGRADE);
    Ok((AnyCall::decode(call, rest)?.ok_or_else(unknown)?, access))
}

pub(crate) fn encode_reply(reply: &impl Encode<()>) -> Vec<u8> {
    message(&ReplyEnvelope { failure: None }, Some(reply))
}

pub(crate) fn encode_failure(failure: Failure) -> Vec<u8> {
    let plain = SentFailure { message: failure.to_string(), ..SentFailure::default() };
    let failure = match failure {
        Failure::Trunk(error) => SentFailure { trunk: Some(error), ..plain },
        Failure::NoOverlay(message) => SentFailure { message, is_no_overlay: true, ..plain },
        Failure::Local { hint, .. } => SentFailure { hint, ..plain },
        Failure::Lost => {
            let error = trunkline_protocol::Error::unavailable(plain.message.clone());
            SentFailure { trunk: Some(error), ..plain }
        }
    };
    message(&ReplyEnvelope { failure: Some(failure) }, None::<&()>)
}

pub(crate) fn decode_reply<C: Call>(body: &[u8]) -> Result<C::Reply> {
    let (ReplyEnvelope { failure }, rest) = codec::decode_prefix(body).map_err(|_| malformed())?;
    Err(match failure {
        None => return decode(rest),
        Some(SentFailure { trunk: Some(error), .. }) => Failure::Trunk(error),
        Some(SentFailure { is_no_overlay: true, message, .. }) => Failure::NoOverlay(message),
        Some(SentFailure { message, hint, .. }) => Failure::Local { message, hint },
    })
}

pub(crate) fn decode<T: for<'b> Decode<'b, ()>>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).map_err(|_| malformed())
}

/// Reads hostile bytes as a request and as a reply, for the fuzzers.
#[cfg(feature = "fuzzing")]
pub fn decode_as_every_call(bytes: &[u8]) {
    let _ = decode_request(bytes);
    let _ = decode_reply::<crate::calls::GetManifest>(bytes).map(|pages| pages.decode());
    let _ = decode_reply::<crate::calls::Prewarm>(bytes);
}

fn message(envelope: &impl Encode<()>, content: Option<&impl Encode<()>>) -> Vec<u8> {
    let mut bytes = [VERSIONS.start().to_le_bytes(), VERSIONS.end().to_le_bytes()].concat();
    bytes.resize(size_of::<Header>(), 0);
    codec::encode_into(envelope, &mut bytes);
    content.inspect(|content| codec::encode_into(content, &mut bytes));
    let length = u32::try_from(bytes.len() - size_of::<Header>()).unwrap_or(u32::MAX);
    bytes[4..8].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// How many bytes follow this header.
pub(crate) fn body_bytes(header: Header) -> Result<usize> {
    let [oldest, newest] = [0, 1].map(|at| u16::from_le_bytes(header.as_chunks().0[at]));
    if oldest > *VERSIONS.end() || newest < *VERSIONS.start() {
        return Err(Failure::local("the running node cache is of another version", UPGRADE));
    }
    match u32::from_le_bytes(header.as_chunks().0[1]) as usize {
        length @ ..=MESSAGE_BYTES_MAX => Ok(length),
        _ => Err(Failure::local("a message to or from the node cache is too large", "")),
    }
}

const UPGRADE: &str = "run `trunkline daemon stop`, and the next command starts a new one; a shared \
                       node cache must be upgraded by the machine's administrator";

fn malformed() -> Failure {
    Failure::local("a message to or from the node cache cannot be read", UPGRADE)
}

pub(crate) fn send(
    mut stream: &UnixStream,
    message: &[u8],
    files: &[BorrowedFd],
) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    let fits = files.is_empty() || ancillary.push(SendAncillaryMessage::ScmRights(files));
    assert!(fits, "no call has more than DESCRIPTORS_IN_CALL_MAX descriptors");
    let whole = [IoSlice::new(message)];
    let sent = retry_on_intr(|| sendmsg(stream, &whole, &mut ancillary, SendFlags::NOSIGNAL))?;
    stream.write_all(&message[sent..])
}

/// The next header, and the descriptors that came with it. The kernel closes any that do not fit.
pub(crate) fn receive_header(mut stream: &UnixStream) -> io::Result<(Header, Vec<OwnedFd>)> {
    let (mut header, mut files) = (Header::default(), Vec::new());
    let count = receive_with_descriptors(stream, &mut header, &mut files)?;
    let rest = stream.read_exact(&mut header[count..]);
    files.retain(may_be_file_or_folder);
    rest.map(|()| (header, files))
}

/// Reads once, adds the descriptors that came to `files`, and gives the count of bytes.
pub(crate) fn receive_with_descriptors(
    stream: &UnixStream,
    bytes: &mut [u8],
    files: &mut Vec<OwnedFd>,
) -> io::Result<usize> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let (mut ancillary, flags) = (RecvAncillaryBuffer::new(&mut space), RecvFlags::CMSG_CLOEXEC);
    let received =
        retry_on_intr(|| recvmsg(stream, &mut [IoSliceMut::new(bytes)], &mut ancillary, flags))?;
    for message in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(received) = message {
            files.extend(received);
        }
    }
    Ok(received.bytes)
}

/// No call needs any other kind of descriptor, and any other may be or hold a FUSE device. A thread
/// that closed a FUSE file while the daemon held its device would wait for ever, and could not be killed.
pub(crate) fn may_be_file_or_folder(descriptor: &OwnedFd) -> bool {
    let cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    // Another user's FUSE file system refuses even this question.
    statx(descriptor, "", cached, StatxFlags::TYPE).ok().is_none_or(|status| {
        let kind = FileType::from_raw_mode(status.stx_mode.into());
        matches!(kind, FileType::RegularFile | FileType::Directory)
    })
}

pub(crate) fn receive_body(mut stream: &UnixStream, length: usize) -> io::Result<Vec<u8>> {
    let mut body = vec![0; length];
    stream.read_exact(&mut body).map(|()| body)
}

#[cfg(test)]
mod tests {
    use trunkline_model::Seq;
    use trunkline_protocol::Freshness;

    use super::*;
    use crate::calls::{Done, GetHead};

    /// [`GetHead`] as a later version might have it.
    #[derive(Encode, Decode)]
    struct LaterGetHead {
        #[n(0)]
        base: Seq,
        #[n(1)]
        freshness: Freshness,
        #[n(2)]
        added: String,
    }

    impl Call for LaterGetHead {
        const NUMBER: u32 = GetHead::NUMBER;
        type Reply = Done;
    }

    fn body(message: &[u8]) -> &[u8] {
        let (header, body) = message.split_first_chunk().unwrap();
        assert_eq!(body_bytes(*header).unwrap(), body.len());
        body
    }

    #[test]
    fn fields_of_a_later_version_are_skipped_in_calls_and_replies() {
        let later = LaterGetHead { base: Seq(7), freshness: Freshness::Known, added: "x".into() };
        let (call, _) = decode_request(body(&encode_request(&later, None))).unwrap();
        assert!(matches!(call, AnyCall::GetHead(GetHead { base: Seq(7), .. })));
        assert_eq!(decode_reply::<GetHead>(body(&encode_reply(&later))).unwrap().seq, Seq(7));
        decode_reply::<LaterGetHead>(body(&encode_reply(&later))).unwrap();
    }

    #[test]
    fn versions_work_together_exactly_when_their_ranges_overlap() {
        let speaks =
            |oldest: u8, newest: u8| body_bytes([oldest, 0, newest, 0, 0, 0, 0, 0]).is_ok();
        assert!(speaks(5, 5) && speaks(5, 9) && speaks(1, 5));
        // The last version without a range put its number, 4, into all four bytes.
        assert!(!speaks(6, 9) && !speaks(4, 0));
    }

    /// A daemon that is still running was built from these bytes, so they must never change.
    #[test]
    fn the_encoding_of_a_call_is_stable() {
        let access = Access {
            token: "t".into(),
            urls: vec![],
            ca_file: None,
            cache_bytes: None,
            login_file: None,
        };
        let message = encode_request(
            &crate::calls::GetTouchedSince { at: Seq(2), since: Seq(1) },
            Some(&access),
        );
        assert_eq!(message, b"\x05\0\x05\0\x0a\0\0\0\x82\x16\x83\x61t\x80\xf6\x82\x02\x01");
        let decoded: Access = minicbor::decode(b"\x83\x61t\x80\xf6").unwrap();
        assert_eq!(decoded.login_file, None);
    }
}
