//! What is known about one connection: its owner, its open requests, and when it must end.
//!
//! Writers keep a connection open between lands, so an idle connection may stay for a long time. A
//! request's head must arrive quickly once it has begun. hyper has a single timeout for both cases,
//! so both deadlines are kept here.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trunkline_admission::Permit;
use trunkline_auth::VerifiedToken;

use crate::read_pacer::{ReadPacer, TimeUnread};

const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const HTTP2_PREFACE_START: &[u8] = b"PRI * HTTP/2";

/// Shared by a connection's socket, its task and its requests.
pub(crate) struct ConnectionState {
    pub(crate) id: u64,
    pub(crate) owner: Mutex<Owner>,
    /// Cancelled when the connection should take no more requests.
    pub(crate) closing: CancellationToken,
    has_sent_bytes: AtomicBool,
    progress: Mutex<Progress>,
}

/// Who is charged for a connection.
pub(crate) enum Owner {
    Anonymous,
    Caller { token: Arc<VerifiedToken>, _connection: Option<Permit> },
    RegionalCache,
}

/// Where a request of an HTTP/2 connection runs.
#[derive(Clone, Copy)]
pub(crate) enum StreamPlacement {
    OwnTask,
    /// The request was refused early, and usually needs a single poll.
    AtOnce,
    /// The streams of one connection share a lock. If a busy caller's thousands of streams were tasks,
    /// they would fill the runtime's queue, and every worker would wait for that lock.
    ConnectionTask,
}

struct Progress {
    /// `None` until the first bytes have arrived.
    is_http2: Option<bool>,
    open_requests: usize,
    last_progress: Instant,
    /// When the first byte arrived of an HTTP/1 request whose head is not complete yet.
    head_began: Option<Instant>,
    close_by: Option<Instant>,
    pacer: ReadPacer,
    newest_request: StreamPlacement,
    is_corked: bool,
}

impl ConnectionState {
    pub(crate) fn new(id: u64, closing: CancellationToken) -> Arc<Self> {
        let progress = Mutex::new(Progress {
            is_http2: None,
            open_requests: 0,
            last_progress: Instant::now(),
            head_began: None,
            close_by: None,
            pacer: ReadPacer::default(),
            newest_request: StreamPlacement::OwnTask,
            is_corked: false,
        });
        Arc::new(ConnectionState {
            id,
            owner: Mutex::new(Owner::Anonymous),
            closing,
            has_sent_bytes: false.into(),
            progress,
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

    pub(crate) fn record_read(&self, bytes: &[u8]) {
        let mut progress = self.progress.lock();
        self.record_first_bytes();
        progress.pacer.record_read(bytes.len());
        let is_http2 =
            *progress.is_http2.get_or_insert_with(|| bytes.starts_with(HTTP2_PREFACE_START));
        if !is_http2 && progress.open_requests == 0 {
            progress.head_began.get_or_insert_with(Instant::now);
        }
    }

    pub(crate) fn is_http1(&self) -> bool {
        self.progress.lock().is_http2 == Some(false)
    }

    pub(crate) fn open_requests(&self) -> usize {
        self.progress.lock().open_requests
    }

    pub(crate) fn open_request(self: &Arc<Self>, permit: Option<Permit>) -> OpenRequest {
        let mut progress = self.progress.lock();
        progress.open_requests += 1;
        (progress.last_progress, progress.head_began) = (Instant::now(), None);
        progress.newest_request = StreamPlacement::OwnTask;
        OpenRequest { connection: self.clone(), _permit: permit }
    }

    /// Stops taking requests, and ends the connection after `grace`. Tells whether that is news.
    pub(crate) fn close_within(&self, grace: Duration) -> bool {
        self.progress.lock().close_by.get_or_insert_with(|| Instant::now() + grace);
        let is_news = !self.closing.is_cancelled();
        self.closing.cancel();
        is_news
    }

    /// When the connection is to be ended, if nothing more happens.
    pub(crate) fn deadline(&self) -> Instant {
        let Progress { head_began, last_progress, close_by, .. } = *self.progress.lock();
        let deadline = head_began.map_or(last_progress + IDLE_TIMEOUT, |at| at + HEAD_TIMEOUT);
        close_by.map_or(deadline, |close_by| close_by.min(deadline))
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
        progress.is_corked = progress.is_http2 == Some(true);
    }

    /// Notes that the newest request is a read of a caller that has very many requests open.
    pub(crate) fn record_busy_caller(&self) {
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

/// Lives from the arrival of a request's head until its response has been sent.
pub(crate) struct OpenRequest {
    connection: Arc<ConnectionState>,
    _permit: Option<Permit>,
}

impl OpenRequest {
    pub(crate) fn record_progress(&self) {
        self.connection.progress.lock().last_progress = Instant::now();
    }

    pub(crate) fn record_overload_refusal(&self) {
        self.connection.progress.lock().pacer.record_refusal(Instant::now());
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.connection.progress.lock().open_requests -= 1;
    }
}
