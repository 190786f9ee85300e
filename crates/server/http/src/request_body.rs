//! Tells a connection whether a request's handler has taken all of the body that was parsed so far.
//!
//! A handler runs in a task of its own, and may wait for its turn. Without this signal the connection
//! would go on parsing meanwhile, and queue megabytes that nobody has been charged for.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use futures::task::AtomicWaker;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;

use crate::connection_state::{ConnectionState, WaitingHandler};

pub(crate) struct RequestBody {
    body: Incoming,
    /// `None` once the body has ended, or if the connection never holds back.
    watch: Option<Arc<Watch>>,
}

/// The waker that the HTTP library is given. It is woken whenever a part of the body is queued.
struct Watch {
    connection: Arc<ConnectionState>,
    handler: AtomicWaker,
    queue: Mutex<Queue>,
}

enum Queue {
    Empty,
    MayHaveParts { _waiting: WaitingHandler },
    Closed,
}

impl Watch {
    fn note_parts(&self) {
        let mut queue = self.queue.lock();
        if matches!(*queue, Queue::Empty) {
            *queue = Queue::MayHaveParts { _waiting: self.connection.record_waiting_handler() };
        }
    }
}

impl Wake for Watch {
    fn wake(self: Arc<Self>) {
        self.note_parts();
        self.handler.wake();
    }
}

impl RequestBody {
    pub(crate) fn new(body: Incoming, connection: &Arc<ConnectionState>) -> Self {
        let watch = (!body.is_end_stream() && connection.holds_back_bodies()).then(|| {
            let queue = Queue::MayHaveParts { _waiting: connection.record_waiting_handler() };
            let (connection, handler) = (connection.clone(), AtomicWaker::new());
            Arc::new(Watch { connection, handler, queue: Mutex::new(queue) })
        });
        RequestBody { body, watch }
    }

    /// The library may keep the waker, and a later wake must not hold the connection back.
    fn stop_watching(&mut self) {
        if let Some(watch) = self.watch.take() {
            *watch.queue.lock() = Queue::Closed;
        }
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        self.stop_watching();
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let RequestBody { body, watch } = &mut *self;
        let Some(watch) = watch else { return Pin::new(body).poll_frame(context) };
        watch.handler.register(context.waker());
        // The mark is taken before the poll, so that a part which arrives during the poll sets it again.
        let _until_polled = std::mem::replace(&mut *watch.queue.lock(), Queue::Empty);
        let frame =
            Pin::new(body).poll_frame(&mut Context::from_waker(&Waker::from(watch.clone())));
        match frame {
            Poll::Pending => {}
            Poll::Ready(Some(Ok(_))) => watch.note_parts(),
            Poll::Ready(_) => self.stop_watching(),
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
