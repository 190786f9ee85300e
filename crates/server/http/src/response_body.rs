//! Keeps a request charged for as long as any of its response is still on this node.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper::body::{Frame, SizeHint};
use trunkline_admission::Budget;
use trunkline_protocol::{FEED_BATCH_BYTES, FEED_BATCH_LANDS_MAX, Stream};

use crate::poll_throttle::PollThrottle;

/// Calls `on_poll` whenever the connection asks for more of the body. Whatever `on_poll` has captured
/// is dropped only once the last byte has left, since HTTP/2 buffers data after it drops the body.
///
/// Unlike `BodyExt::map_frame`, this keeps the body's length.
pub(crate) fn guard_body(
    response: Response,
    throttle: Option<PollThrottle>,
    on_poll: impl Fn() + Send + Sync + 'static,
) -> Response {
    response.map(|body| Body::new(GuardedBody { body, throttle, on_poll: Arc::new(on_poll) }))
}

/// Joins the events of a feed that are ready at the same time into one write, and charges the write.
/// A write ends at [`FEED_BATCH_BYTES`], because its events are encoded before they are charged.
///
/// The first write has one event, and each write may have twice as many as the one before. The next
/// write is made only once the client has taken the last, so a client that reads nothing costs little.
pub(crate) fn charge_events(
    budget: Budget,
    events: impl futures::Stream<Item = Bytes> + Send + 'static,
) -> Stream<Bytes> {
    let (mut events, mut events_max) = (Box::pin(events.fuse()), 1);
    let next_write = move |context: &mut Context<'_>| {
        let Some(first) = ready!(events.poll_next_unpin(context)) else { return Poll::Ready(None) };
        let (mut bytes, mut batch) = (first.len(), vec![first]);
        while bytes < FEED_BATCH_BYTES
            && batch.len() < events_max
            && let Poll::Ready(Some(event)) = events.poll_next_unpin(context)
        {
            bytes += event.len();
            batch.push(event);
        }
        events_max = FEED_BATCH_LANDS_MAX.min(2 * events_max);
        let write = if batch.len() == 1 { batch.remove(0) } else { batch.concat().into() };
        Poll::Ready(Some(budget.charge_until_sent(write).map_err(Into::into)))
    };
    stream::poll_fn(next_write).boxed()
}

struct GuardedBody<F> {
    body: Body,
    throttle: Option<PollThrottle>,
    on_poll: Arc<F>,
}

impl<F: Fn() + Send + Sync + 'static> HttpBody for GuardedBody<F> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let GuardedBody { body, throttle, on_poll } = self.get_mut();
        on_poll();
        let frame = ready!(match throttle {
            Some(throttle) => throttle.poll(context, |context| Pin::new(body).poll_frame(context)),
            None => Pin::new(body).poll_frame(context),
        });
        let attach = |data| Budget::attach(data, on_poll.clone());
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(attach))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
