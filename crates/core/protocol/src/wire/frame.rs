//! Answers that arrive in parts. A frame is its length in four little-endian bytes, a tag, and a
//! message. A reader skips a frame whose tag or feed event it does not know.

use bytes::{Buf, Bytes, BytesMut};
use trunkline_model::codec::{Extensible, encode_into};

use super::reader::{NoFields, Reader, malformed, put_objects};
use crate::{Error, FeedEvent, PackedObject, Result};

const LENGTH_BYTES: usize = 4;
/// Above the largest object, and the longest file list that the feed carries.
const FRAME_BYTES_MAX: usize = 128 << 20;
/// Objects are gathered into frames of about this size: large enough that a write carries a hundred
/// source files, small enough that the receiver soon has work.
const OBJECT_FRAME_BYTES: usize = 256 << 10;

const OBJECTS: u8 = 0;
const EVENT: u8 = 1;
const FAILED: u8 = 2;

/// One part of a streamed answer.
#[derive(Debug, Clone)]
pub enum Frame {
    /// Some of the objects that were asked for. Decoded, they share one buffer.
    Objects(Vec<PackedObject>),
    /// The feed's next event.
    Event(FeedEvent),
    /// Why the stream ends here.
    Failed(Error),
}

impl Frame {
    /// The frame as it travels.
    pub fn encode(&self) -> Bytes {
        match self {
            Frame::Objects(objects) => objects_frame(objects),
            Frame::Event(event) => framed(EVENT, |out| encode_into(event, out)),
            Frame::Failed(error) => framed(FAILED, |out| encode_into(error, out)),
        }
    }

    /// Reads a whole frame with its length. Returns `None` for a frame from a newer version.
    fn decode(frame: &Bytes) -> Result<Option<Self>> {
        let tag = *frame.get(LENGTH_BYTES).ok_or_else(|| malformed("a frame is empty"))?;
        let message = frame.slice(LENGTH_BYTES + 1..);
        match tag {
            OBJECTS => Reader::all(&message, |reader| {
                let NoFields = reader.fields()?;
                Ok(Some(Frame::Objects(reader.objects()?)))
            }),
            EVENT => {
                let event: Extensible<FeedEvent> = Reader::all(&message, Reader::fields)?;
                Ok(event.known().map(Frame::Event))
            }
            FAILED => Ok(Some(Frame::Failed(Reader::all(&message, Reader::fields)?))),
            _ => Ok(None),
        }
    }
}

fn objects_frame(objects: &[PackedObject]) -> Bytes {
    framed(OBJECTS, |out| {
        encode_into(&NoFields, out);
        put_objects(out, objects);
    })
}

/// Any number of objects as frames of a good size, each made when it is asked for.
pub fn encode_objects(objects: Vec<PackedObject>) -> impl Iterator<Item = Bytes> {
    let mut objects = objects.into_iter();
    std::iter::from_fn(move || {
        let (rest, mut bytes) = (objects.as_slice(), 0);
        let fits = |object: &&PackedObject| {
            let had_room = bytes < OBJECT_FRAME_BYTES;
            bytes += object.id.0.len() + object.packed.len();
            had_room
        };
        let count = rest.iter().take_while(fits).count();
        let frame = (count > 0).then(|| objects_frame(&rest[..count]))?;
        // The frame is a copy, and a slow reader must not keep the objects in memory too.
        objects.nth(count - 1).map(|_| frame)
    })
}

fn framed(tag: u8, write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut out = vec![0, 0, 0, 0, tag];
    write(&mut out);
    let length = u32::try_from(out.len() - LENGTH_BYTES).unwrap_or(u32::MAX);
    out[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    out.into()
}

/// Finds frames in bytes that arrive in pieces of any size.
#[derive(Debug, Default)]
pub struct FrameReader {
    /// The start of a frame, with its length.
    partial: BytesMut,
}

impl FrameReader {
    /// Takes bytes from the front of `input` until a frame is whole, or `input` is empty.
    pub fn read(&mut self, input: &mut Bytes) -> Result<Option<Frame>> {
        while let Some(bytes) = self.next_frame_bytes(input)? {
            if let Some(frame) = Frame::decode(&bytes)? {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }

    fn next_frame_bytes(&mut self, input: &mut Bytes) -> Result<Option<Bytes>> {
        // A frame that arrived in one piece is not copied.
        if self.partial.is_empty()
            && let Some(end) = frame_end(input)?.filter(|end| *end <= input.len())
        {
            return Ok(Some(input.split_to(end)));
        }
        self.fill_to(LENGTH_BYTES, input);
        let Some(end) = frame_end(&self.partial)? else { return Ok(None) };
        self.fill_to(end, input);
        if self.partial.len() < end {
            return Ok(None);
        }
        Ok(Some(std::mem::take(&mut self.partial).freeze()))
    }

    fn fill_to(&mut self, length: usize, input: &mut Bytes) {
        let wanted = length.saturating_sub(self.partial.len());
        let taken = wanted.min(input.len());
        self.partial.reserve(wanted.min(2 * OBJECT_FRAME_BYTES));
        self.partial.extend_from_slice(&input[..taken]);
        input.advance(taken);
    }
}

fn frame_end(start: &[u8]) -> Result<Option<usize>> {
    match start.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
        Some(length) if length > FRAME_BYTES_MAX => Err(malformed("a frame is too long")),
        length => Ok(length.map(|length| LENGTH_BYTES + length)),
    }
}
