//! Follows the frames that a client sends on HTTP/2, to tell what they will cost before they are parsed.
//!
//! The HTTP/2 library buffers each frame whole, and queues every frame that has arrived before any
//! handler runs. It never shrinks the buffer or the queue, and hyper exposes neither. So the socket
//! passes on only a few frames in each turn of the connection's task, and only once they are paid for.

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
/// The type of the frames that carry a body, and the flag on the last of them.
const DATA: u8 = 0;
const END_STREAM: u8 = 1;
/// The types of the frames that carry a block of headers, and the flag on the last of them.
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

/// Which protocol a connection speaks, and where in a frame it is.
#[derive(Default)]
pub(crate) struct FrameMeter {
    preface_bytes: usize,
    is_http1: bool,
    header: [u8; FRAME_HEADER_BYTES],
    header_bytes: usize,
    payload_bytes_left: usize,
    /// Set from the start of a block of headers to its end. The value tells whether the current frame
    /// is the block's last.
    header_block: Option<bool>,
}

/// A frame whose header has just been read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct FrameStart {
    pub(crate) payload_bytes: usize,
    /// Whether the frame holds a part of a request's headers, and more frames must follow.
    pub(crate) leaves_headers_open: bool,
    /// Set if the frame holds a part of a body. The value tells whether that is the last part.
    pub(crate) ends_body: Option<bool>,
}

/// Whether the first bytes of a connection hold nothing of a request.
pub(crate) fn is_only_preface(mut bytes: &[u8]) -> bool {
    let mut meter = FrameMeter::default();
    while !bytes.is_empty() {
        bytes = &bytes[meter.advance(bytes).0..];
        if meter.is_http1() || meter.is_in_header_block() {
            return false;
        }
    }
    true
}

impl FrameMeter {
    /// Follows `bytes` up to the end of the next frame's header, or of a block of headers. Returns how
    /// many bytes that took, and the frame if one has started.
    pub(crate) fn advance(&mut self, bytes: &[u8]) -> (usize, Option<FrameStart>) {
        if self.is_http1 {
            return (bytes.len(), None);
        }
        if !self.is_http2() {
            let expected = &PREFACE[self.preface_bytes..];
            let count = expected.len().min(bytes.len());
            self.is_http1 = bytes[..count] != expected[..count];
            self.preface_bytes += count;
            return (count, None);
        }
        if self.payload_bytes_left > 0 {
            let count = self.payload_bytes_left.min(bytes.len());
            self.payload_bytes_left -= count;
            self.end_header_block_if_complete();
            return (count, None);
        }
        let count = (FRAME_HEADER_BYTES - self.header_bytes).min(bytes.len());
        self.header[self.header_bytes..][..count].copy_from_slice(&bytes[..count]);
        self.header_bytes = (self.header_bytes + count) % FRAME_HEADER_BYTES;
        (count, (count > 0 && self.header_bytes == 0).then(|| self.start_frame()))
    }

    fn start_frame(&mut self) -> FrameStart {
        let [high, middle, low, kind, flags, ..] = self.header;
        let payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
        if matches!(kind, HEADERS | CONTINUATION) {
            self.header_block = Some(flags & END_HEADERS != 0);
        }
        self.payload_bytes_left = payload_bytes;
        self.end_header_block_if_complete();
        FrameStart {
            payload_bytes,
            leaves_headers_open: self.header_block == Some(false),
            ends_body: (kind == DATA).then_some(flags & END_STREAM != 0),
        }
    }

    fn end_header_block_if_complete(&mut self) {
        self.header_block.take_if(|is_last_frame| *is_last_frame && self.payload_bytes_left == 0);
    }

    pub(crate) fn is_http1(&self) -> bool {
        self.is_http1
    }

    pub(crate) fn is_http2(&self) -> bool {
        !self.is_http1 && self.preface_bytes == PREFACE.len()
    }

    pub(crate) fn is_in_header_block(&self) -> bool {
        self.header_block.is_some()
    }

    pub(crate) fn payload_bytes_left(&self) -> usize {
        self.payload_bytes_left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_found_however_the_bytes_are_split() {
        let frame = |kind, flags, length: u8| {
            [&[0, 0, length, kind, flags, 0, 0, 0, 1][..], &vec![7; length.into()]].concat()
        };
        let frames = [frame(HEADERS, 0, 20), frame(CONTINUATION, END_HEADERS, 0), frame(0, 0, 3)];
        let stream = [PREFACE, &frames.concat()].concat();
        for piece_bytes in 1..=stream.len() {
            let (mut meter, mut found) = (FrameMeter::default(), Vec::new());
            for mut piece in stream.chunks(piece_bytes) {
                while !piece.is_empty() {
                    let (count, frame) = meter.advance(piece);
                    found.extend(frame.map(|it| (it.payload_bytes, it.leaves_headers_open)));
                    piece = &piece[count..];
                }
            }
            assert_eq!(found, [(20, true), (0, false), (3, false)]);
            assert!(meter.is_http2() && !meter.is_in_header_block());
        }
    }
}
