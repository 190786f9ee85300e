//! Gives a busy caller a fair share of the async runtime.
//!
//! The runtime polls tasks in the order in which they were woken. One land wakes every watch, so a
//! caller with 30,000 watches would put seconds of work ahead of everyone else's next step. With the
//! throttle, only a few of that caller's tasks are in the runtime's queue, and the rest wait in the
//! caller's own queue. On an idle node the caller still gets every core.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use trunkline_admission::{Acquire, CallerName, FairPool, Permit};

/// A caller with no more open requests than this is polled freely.
const UNTHROTTLED_REQUESTS_MAX: usize = 1024;
/// How many of a busy caller's tasks may be in the runtime's queue, for each core.
pub(crate) const POLLS_PER_CORE: usize = 4;

/// Schedules the polls of one request.
pub(crate) struct PollThrottle {
    caller: CallerName,
    open_requests: Arc<FairPool>,
    polls: Arc<FairPool>,
    waiting: Option<Acquire>,
    granted: Option<Permit>,
}

impl PollThrottle {
    pub(crate) fn new(
        caller: CallerName,
        open_requests: Arc<FairPool>,
        polls: Arc<FairPool>,
    ) -> Self {
        PollThrottle { caller, open_requests, polls, waiting: None, granted: None }
    }

    pub(crate) fn is_caller_busy(&self) -> bool {
        self.open_requests.held_by(&self.caller) > UNTHROTTLED_REQUESTS_MAX
    }

    /// Calls `poll` once it is this request's turn.
    pub(crate) fn poll<T>(
        &mut self,
        context: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        if self.granted.is_none() && (self.waiting.is_some() || self.is_caller_busy()) {
            let waiting = self.waiting.get_or_insert_with(|| self.polls.acquire(&self.caller, 1));
            self.granted = Some(ready!(Pin::new(waiting).poll(context)));
            self.waiting = None;
            // Going to the back of the runtime's queue with the permit makes the caller's other tasks
            // find the permits taken, and so leave that queue. It also makes a connection that runs
            // its own streams give way to other tasks.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let _turn = self.granted.take();
        poll(context)
    }
}
