//! Hands proposals to Raft in batches.
//!
//! Each batch costs every replica a message, a disk sync and several thread wake-ups, however few
//! commands it holds. Raft alone would start a batch for nearly every command, for as long as the
//! machine has any time to spare. So commands collect here while earlier batches are under way.
//! Batches then grow with the load, and a command that finds the log idle does not wait.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::raft::WriteOption;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use super::Raft;
use crate::Error;
use crate::types::Command;

/// One batch can be written while the other is replicated and applied. With only one, a land took
/// half as long again at 3,000 lands a second.
const BATCHES_AT_ONCE: usize = 2;
/// A slow batch, such as one with a very large land, holds up the next batch for at most this long.
const COLLECT_TIME_MAX: Duration = Duration::from_millis(10);
/// A batch of this size gains nothing from growing, and bulk transfers need several under way.
const FULL_BATCH_BYTES: u64 = 256 << 10;

type Answer = oneshot::Sender<Result<Bytes, Error>>;

/// The proposals that wait for the next batch.
#[derive(Default)]
pub(super) struct ProposalQueue {
    waiting: Mutex<Waiting>,
    /// Notified when the queue stops being empty, and when it holds a full batch.
    grown: Notify,
}

#[derive(Default)]
struct Waiting {
    proposals: Vec<(Command, Answer)>,
    size_bytes: u64,
    is_closed: bool,
}

impl ProposalQueue {
    /// The count and size of the commands that Raft has not been given yet.
    pub fn backlog(&self) -> (u64, u64) {
        let waiting = self.waiting.lock();
        (waiting.proposals.len() as u64, waiting.size_bytes)
    }

    /// The machine's reply arrives once the command is committed and applied. If the session ends
    /// first, nothing is sent.
    pub fn push(&self, command: Bytes) -> oneshot::Receiver<Result<Bytes, Error>> {
        let ((answer, reply), mut waiting) = (oneshot::channel(), self.waiting.lock());
        if !waiting.is_closed {
            waiting.size_bytes += command.len() as u64;
            waiting.proposals.push((Command(command), answer));
            if waiting.proposals.len() == 1 || waiting.size_bytes >= FULL_BATCH_BYTES {
                self.grown.notify_one();
            }
        }
        reply
    }

    /// Writes batches for as long as it is polled. Once it is dropped, every proposal fails.
    pub async fn keep_writing(&self, raft: &Raft) -> Infallible {
        let _close_on_drop = CloseOnDrop(self);
        let mut under_way = FuturesUnordered::new();
        let mut collect_until = Instant::now();
        loop {
            let (count, size_bytes) = self.backlog();
            let is_due = under_way.len() < BATCHES_AT_ONCE
                || size_bytes >= FULL_BATCH_BYTES
                || Instant::now() >= collect_until;
            if count > 0 && is_due {
                under_way.push(write(raft, self.take_batch()));
                collect_until = Instant::now() + COLLECT_TIME_MAX;
            }
            tokio::select! {
                biased;
                Some(()) = under_way.next() => {}
                () = self.grown.notified() => {}
                () = sleep_until(collect_until), if count > 0 && !is_due => {}
            }
        }
    }

    fn take_batch(&self) -> Vec<(Command, Answer)> {
        let mut waiting = self.waiting.lock();
        waiting.size_bytes = 0;
        std::mem::take(&mut waiting.proposals)
    }
}

/// Answers each proposal of a batch.
async fn write(raft: &Raft, batch: Vec<(Command, Answer)>) {
    let (commands, answers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    // If Raft has stopped, the remaining answers are dropped, which fails their proposals.
    if let Ok(mut results) = raft.client_write_many(commands, WriteOption::default()).await {
        for answer in answers {
            let Some(Ok(result)) = results.next().await else { break };
            answer.send(result.map(|written| written.response).map_err(Error::unavailable)).ok();
        }
    }
}

struct CloseOnDrop<'a>(&'a ProposalQueue);

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        *self.0.waiting.lock() = Waiting { is_closed: true, ..Waiting::default() };
    }
}
