//! The two wrappers around a connection's socket: one above TLS, and one below.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::app::App;
use crate::connection_state::ConnectionState;
use crate::connection_table::InputCharge;
use crate::read_pacer::wait_out_pause;

const READ_AHEAD_BYTES: usize = 64 << 10;
/// What an opening connection may send: a handshake, and one whole TLS record of 16 KiB.
const OPENING_BYTES_MAX: usize = 24 << 10;

/// Reports what it reads to the connection's state, and pauses reads or writes when that says so.
pub(crate) struct MonitoredSocket<S> {
    socket: S,
    state: Arc<ConnectionState>,
    app: Arc<App>,
    pause: Option<BoxFuture<'static, ()>>,
    is_write_blocked: bool,
    /// Bytes that have been read from the socket, and that the state has not admitted yet.
    held_back: Bytes,
    /// The caller's memory for the connection's input, and the wait for more.
    memory: Vec<InputCharge>,
    memory_wait: Option<BoxFuture<'static, InputCharge>>,
}

impl<S> MonitoredSocket<S> {
    pub(crate) fn new(
        socket: S,
        held_back: Bytes,
        state: Arc<ConnectionState>,
        app: Arc<App>,
    ) -> Self {
        MonitoredSocket {
            socket,
            state,
            app,
            pause: None,
            is_write_blocked: false,
            held_back,
            memory: Vec::new(),
            memory_wait: None,
        }
    }

    /// Charges the connection's caller for what its input has come to take. Returns the total charge.
    fn poll_paid_bytes(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        loop {
            if let Some(wait) = &mut self.memory_wait {
                let permit = wait.poll_unpin(context);
                self.state.set_waiting_for_memory(permit.is_pending());
                self.memory.push(ready!(permit));
                self.memory_wait = None;
                self.app.connections.release_anonymous_place(&self.state);
            }
            let paid_bytes = self.memory.iter().map(|(permit, _)| permit.amount()).sum();
            let unpaid_bytes = self.state.extra_bytes().saturating_sub(paid_bytes);
            let Some(caller) = (unpaid_bytes > 0).then(|| self.state.account()).flatten() else {
                return Poll::Ready(paid_bytes);
            };
            self.memory_wait =
                Some(self.app.connections.charge_input(&self.state, &caller, unpaid_bytes));
        }
    }

    fn record_write<T>(&mut self, context: &Context<'_>, written: Poll<T>) -> Poll<T> {
        self.state.set_output_blocked(written.is_pending());
        let was_blocked = std::mem::replace(&mut self.is_write_blocked, written.is_pending());
        if was_blocked && written.is_ready() && self.state.is_anonymous() {
            context.waker().wake_by_ref();
        }
        written
    }

    /// Takes no waker: the connection's task is running, and polls again when it uncorks.
    fn poll_uncorked(&self) -> Poll<()> {
        if self.state.is_corked() { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MonitoredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let paid_bytes = ready!(self.poll_paid_bytes(context));
        // Responses would pile up for a client that sends and never reads. The next write that
        // succeeds wakes the task.
        if self.is_write_blocked && self.state.is_anonymous() {
            return Poll::Pending;
        }
        if let Some(end) = self.state.reads_paused_until() {
            ready!(
                self.pause.get_or_insert_with(|| Box::pin(wait_out_pause(end))).poll_unpin(context)
            );
            self.pause = None;
            self.state.resume_reads();
        }
        let MonitoredSocket { socket, state, held_back, .. } = &mut *self;
        let length = buffer.remaining().min(state.read_bytes_max());
        let count = if held_back.is_empty() {
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(length));
            if Pin::new(socket).poll_read(context, &mut part)?.is_pending() {
                state.record_end_of_input();
                return Poll::Pending;
            }
            let count = state.admit_input(part.filled(), paid_bytes);
            *held_back = Bytes::copy_from_slice(&part.filled()[count..]);
            buffer.advance(count);
            count
        } else {
            let count = state.admit_input(&held_back[..length.min(held_back.len())], paid_bytes);
            buffer.put_slice(&held_back.split_to(count));
            count
        };
        // A read of nothing would mean that the client has closed the connection.
        if count == 0 && !held_back.is_empty() {
            state.wake_for_next_turn(context.waker());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MonitoredSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_uncorked());
        let written = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.record_write(context, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_uncorked());
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.record_write(context, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.socket).poll_flush(context);
        self.state.set_output_blocked(flushed.is_pending());
        flushed
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Saves system calls on a socket with much data waiting. rustls reads 4 KiB at a time, and this reads
/// ahead once such a read comes back full. Unlike a `BufReader`, it holds no buffer while idle.
pub(crate) struct ReadAheadSocket {
    socket: TcpStream,
    /// How much more the connection may send before its first request begins. `None` after that.
    opening_bytes_left: Option<usize>,
    has_more: bool,
    unread: BytesMut,
}

impl ReadAheadSocket {
    pub(crate) fn new(socket: TcpStream) -> Self {
        let opening_bytes_left = Some(OPENING_BYTES_MAX);
        ReadAheadSocket { socket, opening_bytes_left, has_more: false, unread: BytesMut::new() }
    }

    pub(crate) fn end_opening(&mut self) {
        self.opening_bytes_left = None;
    }
}

impl AsyncRead for ReadAheadSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let ReadAheadSocket { socket, opening_bytes_left, has_more, unread } = &mut *self;
        if let Some(bytes_left) = opening_bytes_left {
            if *bytes_left == 0 {
                return Poll::Ready(Err(io::Error::other("the TLS handshake is too long")));
            }
            let room = buffer.remaining();
            ready!(Pin::new(socket).poll_read(context, buffer))?;
            *bytes_left = bytes_left.saturating_sub(room - buffer.remaining());
            return Poll::Ready(Ok(()));
        }
        if unread.is_empty() {
            if !std::mem::take(has_more) {
                ready!(Pin::new(socket).poll_read(context, buffer))?;
                *has_more = buffer.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            let mut ahead = BytesMut::with_capacity(READ_AHEAD_BYTES);
            *has_more =
                ready!(pin!(socket.read_buf(&mut ahead)).poll(context))? == READ_AHEAD_BYTES;
            *unread = ahead;
        }
        let count = unread.len().min(buffer.remaining());
        buffer.put_slice(&unread[..count]);
        unread.advance(count);
        if unread.is_empty() {
            *unread = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAheadSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A socket has nothing to flush.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
