//! Keeps edits of a policy from starving the lands beneath it.
//!
//! The log refuses a land if its policy has changed since it was judged. Every replica sees that refusal.
//! Once one land has been refused twice, each replica holds its edits of policies back for longer than
//! that land needs to be judged and proposed again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use trunkline_model::RetryId;
use trunkline_state::{EntryHeader, Refusal, Reply};

/// How many refused lands are remembered.
const LANDS_MAX: usize = 1024;
/// An edit must still be answered within its caller's deadline.
const PAUSE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct PolicyPause {
    /// A hash of each land's command, with the time of its first refusal.
    refused: Mutex<VecDeque<(RetryId, Instant)>>,
    end: Mutex<Option<Instant>>,
}

impl PolicyPause {
    /// Takes note of the log's replies to these entries.
    pub(super) fn follow(&self, entries: &[Bytes], replies: &[Reply]) {
        for (entry, reply) in entries.iter().zip(replies) {
            if matches!(reply, Err(Refusal::PolicyChanged))
                && let Ok((_, command)) = EntryHeader::split(entry)
            {
                self.note_refusal(RetryId::of(command));
            }
        }
    }

    fn note_refusal(&self, land: RetryId) {
        let (mut refused, now) = (self.refused.lock(), Instant::now());
        if let Some((_, first)) = refused.iter().find(|(known, _)| *known == land) {
            let mut end = self.end.lock();
            *end = (*end).max(Some(now + (2 * (now - *first)).min(PAUSE_MAX)));
        } else {
            refused.push_front((land, now));
            refused.truncate(LANDS_MAX);
        }
    }

    /// Waits for the end of the current pause, and not for that of a later one, so that no edit starves either.
    pub(crate) async fn wait(&self) {
        let end = *self.end.lock();
        if let Some(end) = end.filter(|end| *end > Instant::now()) {
            sleep_until(end).await;
        }
    }
}
