//! Git's packet lines, which frame its whole protocol.

use gix_packetline::PacketLineRef;
use gix_packetline::decode::{Stream, streaming};

use crate::Malformed;

/// Ends a section or a message.
pub const FLUSH: &[u8] = b"0000";
/// Separates the sections of a message in protocol version 2.
pub const DELIMITER: &[u8] = b"0001";
/// A packet has at most 65,520 bytes, of which the length takes 4 and the band 1.
const BAND_BYTES_MAX: usize = 65_515;

/// One of the streams that share a response.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Band {
    /// The pack of a fetch, or the report of a push.
    Data = 1,
    /// Text that Git shows after `remote:`.
    Message = 2,
    /// Text that Git shows before it gives up.
    Error = 3,
}

/// Appends one line. Text that does not fit in a packet is cut off.
pub fn put_line(out: &mut Vec<u8>, text: impl AsRef<[u8]>) {
    let text = text.as_ref();
    put(out, &text[..text.len().min(BAND_BYTES_MAX)], b"\n");
}

/// Appends one packet that is not followed by a newline.
pub fn put_bare(out: &mut Vec<u8>, text: &str) {
    put(out, text.as_bytes(), b"");
}

/// Appends any number of bytes to a band.
pub fn put_band(out: &mut Vec<u8>, band: Band, bytes: &[u8]) {
    bytes.chunks(BAND_BYTES_MAX).for_each(|piece| put(out, &[band as u8], piece));
}

fn put(out: &mut Vec<u8>, first: &[u8], second: &[u8]) {
    let length = 4 + first.len() + second.len();
    assert!(length <= BAND_BYTES_MAX + 5, "callers cut their data to fit");
    for piece in [format!("{length:04x}").as_bytes(), first, second] {
        out.extend_from_slice(piece);
    }
}

/// Reads the packets of a request.
pub(crate) struct PacketReader<'a> {
    pub(crate) rest: &'a [u8],
}

impl<'a> PacketReader<'a> {
    /// The next line without its newline, or `None` at a flush or a delimiter.
    pub(crate) fn line(&mut self) -> Result<Option<&'a [u8]>, Malformed> {
        let Ok(Stream::Complete { line, bytes_consumed }) = streaming(self.rest) else {
            return Err("the request is cut short or is not in Git's protocol".into());
        };
        self.rest = &self.rest[bytes_consumed..];
        Ok(match line {
            PacketLineRef::Data(line) => Some(line.strip_suffix(b"\n").unwrap_or(line)),
            _ => None,
        })
    }
}
