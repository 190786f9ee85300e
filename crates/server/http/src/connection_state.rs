//! What is known about one connection: its owner, its open requests, and when it must end.
//!
//! Writers keep a connection open between lands, so an idle connection may stay for a long time. A
//! request's head must arrive quickly once it has begun. hyper has a single timeout for both cases,
//! so both deadlines are kept here.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trunkline_admission::{CallerName, Permit};
use trunkline_protocol::{Caller, Issuer, Revocations};

use crate::input_buffers::{InputBuffers, READ_BUFFER_BYTES};
use crate::read_pacer::{ReadPacer, TimeUnread};
use crate::signature_throttle::SignatureThrottle;

const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// How long a connection may wait for its caller to have memory for its input.
const MEMORY_WAIT_MAX: Duration = Duration::from_secs(10);

/// Shared by a connection's socket, its task and its requests.
pub(crate) struct ConnectionState {
    pub(crate) id: u64,
    pub(crate) peer: IpAddr,
    pub(crate) owner: Mutex<Owner>,
    /// Cancelled when the connection should take no more requests.
    pub(crate) closing: CancellationToken,
    pub(crate) signatures: SignatureThrottle,
    has_sent_bytes: AtomicBool,
    has_carried_write: AtomicBool,
    /// Whether the last write or flush had to wait for the client.
    is_output_blocked: AtomicBool,
    progress: Mutex<Progress>,
    /// Wakes the connection's task once the handlers have taken the bodies that were parsed.
    reader: AtomicWaker,
    /// Wakes the connection's task when its grace is cut short.
    closer: AtomicWaker,
}

/// Who is charged for a connection.
pub(crate) enum Owner {
    Anonymous,
    /// A connection `is_shared` once it has shown the tokens of several callers.
    Caller {
        token: ShownToken,
        /// The last other token that it has shown.
        previous: Option<Box<ShownToken>>,
        is_shared: bool,
        _connection: Option<Permit>,
    },
    RegionalCache,
}

/// What a connection keeps of the token that it showed last. A whole token can take 200 KiB.
pub(crate) struct ShownToken {
    pub(crate) account: CallerName,
    name: String,
    serial: u64,
    own_serial: u64,
    issuer: Option<Issuer>,
}

impl ShownToken {
    pub(crate) fn of(caller: &Caller) -> Self {
        let (name, issuer) = (caller.grant.name.clone(), caller.issuer.clone());
        ShownToken {
            account: caller.account().into(),
            name,
            serial: caller.serial,
            own_serial: caller.own_serial(),
            issuer,
        }
    }

    pub(crate) fn is(&self, caller: &Caller) -> bool {
        (self.own_serial, &self.name, &self.issuer)
            == (caller.own_serial(), &caller.grant.name, &caller.issuer)
    }

    pub(crate) fn is_revoked(&self, revocations: &Revocations) -> bool {
        revocations.voids_token(&self.name, self.serial, self.own_serial, self.issuer.as_ref())
    }
}

/// Where a request of an HTTP/2 connection runs.
#[derive(Clone, Copy)]
pub(crate) enum StreamPlacement {
    OwnTask,
    /// The request was refused early, and usually needs a single poll.
    AtOnce,
    /// The streams of one connection share a lock. If a busy caller's thousands of streams were tasks,
    /// they would fill the runtime's queue, and every worker would wait for that lock.
    ///
    /// A request without a token also runs here, so that it takes its frames before more are read.
    ConnectionTask,
}

struct Progress {
    input: InputBuffers,
    /// Since when the connection has waited for memory for its input.
    memory_wait_began: Option<Instant>,
    open_requests: usize,
    /// The streams that were reset since the connection last had nothing left to write.
    unsent_resets: usize,
    has_had_request: bool,
    /// Whether the first request came after the server had been told to stop.
    is_too_late: bool,
    /// The open requests that have no long response under way.
    unanswered_requests: usize,
    last_progress: Instant,
    /// When the first byte arrived of a request whose head is not complete yet.
    head_began: Option<Instant>,
    /// How much has arrived of the next HTTP/1 request's head.
    head_bytes: usize,
    close_by: Option<Instant>,
    pacer: ReadPacer,
    newest_request: StreamPlacement,
    is_corked: bool,
}

impl ConnectionState {
    pub(crate) fn new(
        id: u64,
        peer: IpAddr,
        closing: CancellationToken,
        signatures: SignatureThrottle,
    ) -> Arc<Self> {
        let progress = Mutex::new(Progress {
            input: InputBuffers::default(),
            memory_wait_began: None,
            open_requests: 0,
            unsent_resets: 0,
            has_had_request: false,
            is_too_late: false,
            unanswered_requests: 0,
            last_progress: Instant::now(),
            head_began: None,
            head_bytes: 0,
            close_by: None,
            pacer: ReadPacer::default(),
            newest_request: StreamPlacement::OwnTask,
            is_corked: false,
        });
        Arc::new(ConnectionState {
            id,
            peer,
            owner: Mutex::new(Owner::Anonymous),
            closing,
            signatures,
            has_sent_bytes: false.into(),
            has_carried_write: false.into(),
            is_output_blocked: false.into(),
            progress,
            reader: AtomicWaker::new(),
            closer: AtomicWaker::new(),
        })
    }

    pub(crate) fn is_anonymous(&self) -> bool {
        matches!(*self.owner.lock(), Owner::Anonymous)
    }

    pub(crate) fn record_first_bytes(&self) {
        self.has_sent_bytes.store(true, Ordering::Relaxed);
    }

    pub(crate) fn has_sent_bytes(&self) -> bool {
        self.has_sent_bytes.load(Ordering::Relaxed)
    }

    /// The caller who pays for the connection's input, if there is one.
    pub(crate) fn account(&self) -> Option<CallerName> {
        match &*self.owner.lock() {
            Owner::Caller { token, .. } => Some(token.account.clone()),
            Owner::Anonymous | Owner::RegionalCache => None,
        }
    }

    /// The only caller whose requests the connection has carried, if there is one.
    pub(crate) fn sole_account(&self) -> Option<CallerName> {
        match &*self.owner.lock() {
            Owner::Caller { token, is_shared: false, .. } => Some(token.account.clone()),
            _ => None,
        }
    }

    pub(crate) fn is_shared(&self) -> bool {
        matches!(*self.owner.lock(), Owner::Caller { is_shared: true, .. })
    }

    /// Counts a stream that is reset, and returns how many resets may be waiting to be sent.
    pub(crate) fn count_reset(&self) -> usize {
        let progress = &mut *self.progress.lock();
        progress.unsent_resets += 1;
        progress.input.record_open_requests(progress.open_requests + progress.unsent_resets);
        progress.unsent_resets
    }

    pub(crate) fn set_output_blocked(&self, is_blocked: bool) {
        self.is_output_blocked.store(is_blocked, Ordering::Relaxed);
    }

    /// Notes that the connection's task has begun to run, and that the handlers have had their turn.
    pub(crate) fn start_turn(&self) {
        let mut progress = self.progress.lock();
        progress.input.start_turn();
        if !self.is_output_blocked.load(Ordering::Relaxed) {
            progress.unsent_resets = 0;
        }
    }

    /// The most that the next read may take from the socket.
    pub(crate) fn read_bytes_max(&self) -> usize {
        let is_cache = matches!(*self.owner.lock(), Owner::RegionalCache);
        let meter = &self.progress.lock().input.meter;
        if is_cache && meter.is_http2() {
            return usize::MAX;
        }
        // hyper doubles an HTTP/1 connection's buffer whenever a read fills it, and keeps it while the
        // connection is idle. With thousands of writers that came to more than a cache is given.
        meter.payload_bytes_left() + READ_BUFFER_BYTES - 1
    }

    /// Records the first of these bytes as read, and returns their number. The others must wait for
    /// the next turn, or until the caller has paid for more than `paid_bytes` of memory.
    pub(crate) fn admit_input(&self, bytes: &[u8], paid_bytes: usize) -> usize {
        let (is_anonymous, is_cache) = match *self.owner.lock() {
            Owner::Anonymous => (true, false),
            Owner::Caller { .. } => (false, false),
            Owner::RegionalCache => (false, true),
        };
        self.record_first_bytes();
        let progress = &mut *self.progress.lock();
        let Progress { input, head_began, .. } = progress;
        let mut count = 0;
        while count < bytes.len() {
            let is_unpaid = !is_anonymous && input.extra_bytes() > paid_bytes;
            if !is_cache && (is_unpaid || input.is_turn_over(is_anonymous)) {
                break;
            }
            let (taken, frame) = input.meter.advance(&bytes[count..]);
            count += taken;
            frame.inspect(|frame| input.record_frame(*frame));
            if input.meter.is_http2() && !input.meter.is_in_header_block() {
                *head_began = None;
            } else if input.meter.is_http2() || progress.open_requests == 0 {
                head_began.get_or_insert_with(Instant::now);
            }
        }
        if input.meter.is_http1() && progress.open_requests == 0 {
            progress.head_bytes += count;
            input.record_http1_head(progress.head_bytes);
        }
        progress.pacer.record_read(count);
        // An HTTP/1 client sends its next request only after the answer.
        progress.pacer.set_backlog(input.meter.is_http2());
        count
    }

    /// Notes that the socket has no more input for now.
    pub(crate) fn record_end_of_input(&self) {
        self.progress.lock().pacer.set_backlog(false);
    }

    /// Wakes the connection's task when more input may be admitted.
    pub(crate) fn wake_for_next_turn(&self, task: &Waker) {
        self.reader.register(task);
        if !self.progress.lock().input.is_waiting_for_handlers() {
            self.reader.wake();
        }
    }

    /// Whether the connection stops parsing while handlers lag. On HTTP/1, hyper does that itself.
    pub(crate) fn holds_back_bodies(&self) -> bool {
        let is_cache = matches!(*self.owner.lock(), Owner::RegionalCache);
        !is_cache && self.progress.lock().input.meter.is_http2()
    }

    /// Notes that a handler has yet to take a part of its request's body.
    pub(crate) fn record_waiting_handler(self: &Arc<Self>) -> WaitingHandler {
        self.progress.lock().input.add_waiting_handler();
        WaitingHandler(self.clone())
    }

    /// The memory that the connection may hold beyond what every connection holds.
    pub(crate) fn extra_bytes(&self) -> usize {
        self.progress.lock().input.extra_bytes()
    }

    pub(crate) fn set_waiting_for_memory(&self, is_waiting: bool) {
        let began = &mut self.progress.lock().memory_wait_began;
        *began = is_waiting.then(|| began.unwrap_or_else(Instant::now));
    }

    pub(crate) fn is_waiting_for_memory(&self) -> bool {
        self.progress.lock().memory_wait_began.is_some()
    }

    pub(crate) fn has_had_request(&self) -> bool {
        self.progress.lock().has_had_request
    }

    /// Whether the first request came after `shutdown`. Call this before each request is opened.
    pub(crate) fn is_too_late(&self, shutdown: &CancellationToken) -> bool {
        let progress = &mut *self.progress.lock();
        progress.is_too_late |= !progress.has_had_request && shutdown.is_cancelled();
        progress.is_too_late
    }

    /// Whether the connection has had a request, and has none now.
    pub(crate) fn is_idle(&self) -> bool {
        let progress = self.progress.lock();
        progress.has_had_request && progress.open_requests == 0 && progress.head_began.is_none()
    }

    /// Whether the connection has open requests, and only has to send the rest of their responses.
    pub(crate) fn is_only_sending(&self) -> bool {
        let progress = self.progress.lock();
        progress.open_requests > 0 && progress.unanswered_requests == 0
    }

    /// Whether a land, an upload or a draft's request may still be waiting for its answer.
    pub(crate) fn may_be_writing(&self) -> bool {
        self.has_carried_write.load(Ordering::Relaxed)
            && self.progress.lock().unanswered_requests > 0
    }

    pub(crate) fn open_requests(&self) -> usize {
        self.progress.lock().open_requests
    }

    pub(crate) fn open_request(self: &Arc<Self>, permit: Option<Permit>) -> OpenRequest {
        let progress = &mut *self.progress.lock();
        progress.open_requests += 1;
        progress.unanswered_requests += 1;
        progress.has_had_request = true;
        progress.input.record_open_requests(progress.open_requests);
        (progress.last_progress, progress.head_bytes) = (Instant::now(), 0);
        // On HTTP/2, the head of a later request may have begun already.
        progress.head_began.take_if(|_| !progress.input.meter.is_in_header_block());
        progress.newest_request = StreamPlacement::OwnTask;
        OpenRequest { connection: self.clone(), is_answered: false, _permit: permit }
    }

    /// Stops taking requests, and ends the connection after `grace`. Tells whether that is news.
    pub(crate) fn close_within(&self, grace: Duration) -> bool {
        self.progress.lock().close_by.get_or_insert_with(|| Instant::now() + grace);
        let is_news = !self.closing.is_cancelled();
        self.closing.cancel();
        is_news
    }

    /// Ends a closing connection without the rest of its grace.
    pub(crate) fn end_grace(&self) {
        self.progress.lock().close_by = Some(Instant::now());
        self.closer.wake();
    }

    pub(crate) fn wake_at_end_of_grace(&self, task: &Waker) {
        self.closer.register(task);
    }

    /// When the connection is to be ended, if nothing more happens.
    pub(crate) fn deadline(&self) -> Instant {
        let Progress { head_began, last_progress, close_by, memory_wait_began, .. } =
            *self.progress.lock();
        let deadline = head_began.map_or(last_progress + IDLE_TIMEOUT, |at| at + HEAD_TIMEOUT);
        let others = [close_by, memory_wait_began.map(|at| at + MEMORY_WAIT_MAX)];
        others.into_iter().flatten().fold(deadline, Instant::min)
    }

    /// The end of the pause that must pass before the socket is read again.
    pub(crate) fn reads_paused_until(&self) -> Option<Instant> {
        self.progress.lock().pacer.paused_until()
    }

    pub(crate) fn resume_reads(&self) {
        self.progress.lock().pacer.resume(Instant::now());
    }

    /// How long the newest request may have waited in the socket because of a pause.
    pub(crate) fn time_unread(&self) -> Option<TimeUnread> {
        let progress = self.progress.lock();
        progress.pacer.time_unread(progress.last_progress)
    }

    /// Notes that the newest request was refused before the router. On HTTP/2, nothing is then
    /// written until [`Self::uncork`], so that all the refusals for one read leave in one write.
    pub(crate) fn record_early_refusal(&self) {
        let mut progress = self.progress.lock();
        progress.newest_request = StreamPlacement::AtOnce;
        progress.is_corked = progress.input.meter.is_http2();
    }

    /// Has the newest request run in [the connection's task](StreamPlacement::ConnectionTask).
    pub(crate) fn keep_newest_request_in_task(&self) {
        self.progress.lock().newest_request = StreamPlacement::ConnectionTask;
    }

    pub(crate) fn placement_of_newest_request(&self) -> StreamPlacement {
        self.progress.lock().newest_request
    }

    pub(crate) fn is_corked(&self) -> bool {
        self.progress.lock().is_corked
    }

    /// Tells whether writes were being held back. If so, the connection must be polled again.
    pub(crate) fn uncork(&self) -> bool {
        std::mem::take(&mut self.progress.lock().is_corked)
    }
}

/// The connection on which a request has arrived.
#[derive(Clone)]
pub(crate) struct RequestConnection(pub(crate) Arc<ConnectionState>);

impl RequestConnection {
    pub(crate) fn record_write(&self) {
        self.0.has_carried_write.store(true, Ordering::Relaxed);
    }
}

/// While it lives, only a little more of the connection's bodies is parsed.
pub(crate) struct WaitingHandler(Arc<ConnectionState>);

impl Drop for WaitingHandler {
    fn drop(&mut self) {
        let was_awaited = self.0.progress.lock().input.remove_waiting_handler();
        if was_awaited {
            self.0.reader.wake();
        }
    }
}

/// Lives from the arrival of a request's head until its response has been sent.
pub(crate) struct OpenRequest {
    connection: Arc<ConnectionState>,
    is_answered: bool,
    _permit: Option<Permit>,
}

impl OpenRequest {
    /// Notes that the response is a stream, or is too long to leave in one write.
    pub(crate) fn record_long_response(&mut self) {
        self.is_answered = true;
        self.connection.progress.lock().unanswered_requests -= 1;
    }

    pub(crate) fn record_progress(&self) {
        self.connection.progress.lock().last_progress = Instant::now();
    }

    pub(crate) fn record_overload_refusal(&self) {
        self.connection.progress.lock().pacer.record_refusal(Instant::now());
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let mut progress = self.connection.progress.lock();
        progress.open_requests -= 1;
        progress.unanswered_requests -= usize::from(!self.is_answered);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_without_a_token_has_only_a_few_frames_parsed_in_a_turn() {
        let state = ConnectionState::new(
            1,
            [127, 0, 0, 1].into(),
            CancellationToken::new(),
            <_>::default(),
        );
        // A preface that comes in pieces must not pass for HTTP/1, which has no frames to count.
        for piece in b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".chunks(5) {
            assert_eq!(state.admit_input(piece, 0), piece.len());
        }
        let frames = b"\0\0\x01\0\0\0\0\0\x01x".repeat(1000);
        let first_turn = state.admit_input(&frames, 0);
        assert!((1..=320).contains(&first_turn));
        assert_eq!(state.admit_input(&frames[first_turn..], 0), 0);
        state.start_turn();
        assert_eq!(state.admit_input(&frames[first_turn..], 0), 320);
    }

    #[test]
    fn a_refused_connection_is_paused_only_after_its_backlog_has_been_read() {
        let state = ConnectionState::new(
            1,
            [127, 0, 0, 1].into(),
            CancellationToken::new(),
            <_>::default(),
        );
        state.admit_input(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 0);
        let now = Instant::now();
        let refuse = || state.progress.lock().pacer.record_refusal(now);
        let mut frames = &b"\0\0\x01\0\0\0\0\0\x01x".repeat(100)[..];
        state.record_end_of_input();
        refuse();
        while !frames.is_empty() {
            state.start_turn();
            frames = &frames[state.admit_input(frames, 0)..];
            refuse();
            assert_eq!(state.reads_paused_until(), None);
        }
        state.record_end_of_input();
        refuse();
        assert!(state.reads_paused_until().is_some());
    }

    #[test]
    fn resets_add_up_only_while_the_client_does_not_read() {
        let state = ConnectionState::new(
            1,
            [127, 0, 0, 1].into(),
            CancellationToken::new(),
            <_>::default(),
        );
        for (is_blocked, expected) in [(false, 1), (true, 2), (true, 3), (false, 1)] {
            state.set_output_blocked(is_blocked);
            state.start_turn();
            assert_eq!(state.count_reset(), expected);
        }
    }

    #[test]
    fn little_of_a_body_is_parsed_while_its_handler_waits() {
        let state = ConnectionState::new(
            1,
            [127, 0, 0, 1].into(),
            CancellationToken::new(),
            <_>::default(),
        );
        state.admit_input(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 0);
        let mut frames = &b"\0\0\x01\0\0\0\0\0\x01x".repeat(10_000)[..];
        let mut admit_for_100_turns = || {
            let before = frames.len();
            for _ in 0..100 {
                state.start_turn();
                frames = &frames[state.admit_input(frames, 0)..];
            }
            (before - frames.len()) / 10
        };
        let handler = state.record_waiting_handler();
        assert!(admit_for_100_turns() <= 256);
        drop(handler);
        assert_eq!(admit_for_100_turns(), 3200);
    }
}
