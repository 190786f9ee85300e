//! Telling a slow connection from a dead one, by the bytes that arrive on it.
//!
//! HTTP/2 shows only whole frames, and answers a ping only after all data that is queued. On a slow link
//! either can take minutes, so both are judged beneath HTTP/2.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// A read of this size is taken for data, because answers to probes and pings are far smaller.
const DATA_BYTES_MIN: usize = 1024;
/// A congested link pauses for up to this long while it repeats a lost packet.
const DATA_PAUSE_MAX: Duration = Duration::from_secs(3);
/// A write that follows a read this soon may be an acknowledgement, which gets no answer. If it is a
/// request, a ping follows it.
const ACKNOWLEDGEMENT_DELAY_MAX: Duration = Duration::from_secs(1);
/// A connection is dead if no byte arrives for this long after any other write.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// The data that has arrived on a connection, and on those that it has replaced.
#[derive(Clone, Copy, Default)]
pub(crate) struct Arrivals {
    last: Option<Instant>,
    pub(crate) bytes: u64,
}

impl Arrivals {
    /// Whether data keeps arriving.
    pub(crate) fn are_recent(self) -> bool {
        self.last.is_some_and(|time| time.elapsed() < DATA_PAUSE_MAX)
    }
}

/// A stream that records its arrivals, and fails once its other end has stopped answering.
pub(crate) struct WatchedStream<T> {
    stream: T,
    arrivals: Arc<Mutex<Arrivals>>,
    last_read: Instant,
    /// Set while a write has had no answer.
    answer_timeout: Option<Pin<Box<Sleep>>>,
}

impl<T> WatchedStream<T> {
    pub(crate) fn new(stream: T, arrivals: Arc<Mutex<Arrivals>>) -> Self {
        WatchedStream { stream, arrivals, last_read: Instant::now(), answer_timeout: None }
    }

    fn expect_answer(&mut self, context: &mut Context<'_>) {
        if self.answer_timeout.is_none() && self.last_read.elapsed() > ACKNOWLEDGEMENT_DELAY_MAX {
            // One task both reads and writes, so this makes the timer wake the reader.
            _ = self.answer_timeout.insert(Box::pin(sleep(ANSWER_TIMEOUT))).as_mut().poll(context);
        }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for WatchedStream<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        if read.is_ready() {
            (self.last_read, self.answer_timeout) = (Instant::now(), None);
            let length = buffer.filled().len() - filled_before;
            if length >= DATA_BYTES_MIN {
                let mut arrivals = self.arrivals.lock();
                arrivals.last = Some(self.last_read);
                arrivals.bytes += length as u64;
            }
        } else if let Some(timeout) = &mut self.answer_timeout {
            return timeout.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()));
        }
        read
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for WatchedStream<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.expect_answer(context);
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.expect_answer(context);
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
