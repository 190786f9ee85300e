//! Estimates the memory that a client's input makes a connection hold, and limits how fast it arrives.
//!
//! The buffers and queues of the HTTP libraries grow with the largest input that they have seen, and
//! never shrink. So every figure here is a peak, which counts for as long as the connection lives.

use crate::frame_meter::{FrameMeter, FrameStart};

/// Every connection has a read buffer of this size from its start.
pub(crate) const READ_BUFFER_BYTES: usize = 8 << 10;
/// How many frames are parsed before the handlers get a turn to take them.
const FRAMES_PER_TURN_MAX: usize = 128;
/// Nobody pays for a connection without a token, so its queue must stay small.
const ANONYMOUS_FRAMES_PER_TURN_MAX: usize = 32;
/// How much of the bodies is parsed before their handlers take it. A part that is not a body's last counts
/// as at least a slot.
const UNTAKEN_BODY_BYTES_MAX: usize = 256 << 10;
/// The room for one frame in the queue and for one stream in the table, with their slack.
const SLOT_BYTES: usize = 1 << 10;
const FREE_SLOTS: usize = 16;
/// Compressed headers can decode to hundreds of fields, which are held until their block ends.
const OPEN_HEADER_BLOCK_BYTES: usize = 128 << 10;
/// The estimate rises in steps of this size, so that a connection pays only a few times.
const STEP_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct InputBuffers {
    pub(crate) meter: FrameMeter,
    frames_in_turn: usize,
    untaken_body_bytes: usize,
    /// The handlers that have yet to take a part of their [bodies](crate::request_body).
    waiting_handlers: usize,
    /// The most frames in one turn, or the most open requests if that is more.
    slots: usize,
    /// The longest HTTP/2 frame, or the longest head of an HTTP/1 request.
    buffered_bytes: usize,
    has_had_open_header_block: bool,
}

impl InputBuffers {
    /// The memory that the connection may hold beyond what every connection holds.
    pub(crate) fn extra_bytes(&self) -> usize {
        // A buffer that grows may double.
        let bytes = 2 * self.buffered_bytes.saturating_sub(READ_BUFFER_BYTES)
            + SLOT_BYTES * self.slots.saturating_sub(FREE_SLOTS)
            + OPEN_HEADER_BLOCK_BYTES * usize::from(self.has_had_open_header_block);
        bytes.next_multiple_of(STEP_BYTES)
    }

    pub(crate) fn record_frame(&mut self, frame: FrameStart) {
        self.frames_in_turn += 1;
        self.slots = self.slots.max(self.frames_in_turn);
        self.buffered_bytes = self.buffered_bytes.max(frame.payload_bytes);
        if let Some(is_last) = frame.ends_body {
            self.untaken_body_bytes +=
                frame.payload_bytes.max(if is_last { 0 } else { SLOT_BYTES });
        }
        self.has_had_open_header_block |= frame.leaves_headers_open;
    }

    pub(crate) fn record_http1_head(&mut self, bytes: usize) {
        self.buffered_bytes = self.buffered_bytes.max(bytes);
    }

    pub(crate) fn record_open_requests(&mut self, count: usize) {
        self.slots = self.slots.max(count);
    }

    pub(crate) fn start_turn(&mut self) {
        self.frames_in_turn = 0;
        if self.waiting_handlers == 0 {
            self.untaken_body_bytes = 0;
        }
    }

    pub(crate) fn add_waiting_handler(&mut self) {
        self.waiting_handlers += 1;
    }

    /// Tells whether the connection was waiting for this handler.
    pub(crate) fn remove_waiting_handler(&mut self) -> bool {
        let was_waiting = self.is_waiting_for_handlers();
        self.waiting_handlers -= 1;
        if self.waiting_handlers == 0 {
            self.untaken_body_bytes = 0;
        }
        was_waiting && self.waiting_handlers == 0
    }

    pub(crate) fn is_waiting_for_handlers(&self) -> bool {
        self.waiting_handlers > 0 && self.untaken_body_bytes >= UNTAKEN_BODY_BYTES_MAX
    }

    pub(crate) fn is_turn_over(&self, is_anonymous: bool) -> bool {
        let most = if is_anonymous { ANONYMOUS_FRAMES_PER_TURN_MAX } else { FRAMES_PER_TURN_MAX };
        self.frames_in_turn >= most || self.untaken_body_bytes >= UNTAKEN_BODY_BYTES_MAX
    }
}
