//! Runs a task for each hook, and records how far each has come.
//!
//! Two replicas that both believe that they lead do no harm. Each posts the events in order from a
//! place that the receiver has reached, so every event still arrives first after all earlier ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use metrics::counter;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use trunkline_admission::Budget;
use trunkline_drafts::Host;
use trunkline_model::TrunkId;
use trunkline_protocol::{FeedPosition, Hook, HookProgress, HookSettings, Result};
use trunkline_state::{Command, disk_error, read_hooks};

use crate::events::{Batch, read_batch};
use crate::limits::{RECORD_INTERVAL, RETRY_PAUSE_MAX, RETRY_PAUSE_MIN};
use crate::receiver::Receiver;

/// The leader runs this for as long as it leads. It ends only if the state cannot be read.
pub async fn deliver(host: Arc<dyn Host>, trunk: TrunkId) -> Result<()> {
    host.reach(|info| info.hooks_version.is_some()).await;
    let feeds = Arc::new(Feeds { host: host.clone(), trunk, turn: Default::default() });
    let (budget, mut senders) = (Budget::unlimited(), BTreeMap::new());
    let mut record_at = Instant::now() + RECORD_INTERVAL;
    loop {
        let version = host.info().hooks_version;
        let hooks = host.compute(&budget, |_, live| read_hooks(live).map_err(disk_error)).await?;
        let (mut earlier, mut reports) = (std::mem::take(&mut senders), Vec::new());
        for Hook { settings, progress, is_paused } in hooks {
            let id = settings.id.clone();
            let new = || Sender { progress: Arc::new(progress.clone().into()), task: None };
            let mut sender = earlier.remove(&id).unwrap_or_else(new);
            if is_paused {
                sender.task = None;
            } else if sender.task.is_none() {
                let task = keep_sending(feeds.clone(), Arc::new(settings), sender.progress.clone());
                sender.task = Some(AbortOnDropHandle::new(tokio::spawn(task)));
            }
            let current = sender.progress.lock().clone();
            reports.extend((current != progress).then(|| (id.clone(), current)));
            senders.insert(id, sender);
        }
        // This stops the hooks that have been removed.
        drop(earlier);
        if Instant::now() >= record_at {
            if !reports.is_empty() {
                // If this fails, the next round records the places.
                let _ = host
                    .propose_entry(&budget, Command::RecordHookProgress(reports).encode())
                    .await;
            }
            record_at = Instant::now() + RECORD_INTERVAL;
        }
        let _ = timeout_at(record_at, host.reach(move |info| info.hooks_version != version)).await;
    }
}

struct Sender {
    progress: Arc<Mutex<HookProgress>>,
    /// `None` while the hook is paused.
    task: Option<AbortOnDropHandle<()>>,
}

/// What the tasks of all hooks share.
struct Feeds {
    host: Arc<dyn Host>,
    trunk: TrunkId,
    /// All hooks together take one worker thread, so that hooks which catch up cannot delay lands.
    turn: tokio::sync::Mutex<()>,
}

impl Feeds {
    /// Waits until there are events after `start`, and reads the first of them.
    async fn next_batch(&self, settings: Arc<HookSettings>, start: FeedPosition) -> Result<Batch> {
        let end =
            self.host.reach(move |info| info.feeds_end().total() > start.total()).await.feeds_end();
        let (_turn, trunk) = (self.turn.lock().await, self.trunk);
        self.host
            .compute(&Budget::unlimited(), move |_, live| {
                read_batch(live, trunk, &settings, start, end).map_err(disk_error)
            })
            .await
    }
}

async fn keep_sending(
    feeds: Arc<Feeds>,
    settings: Arc<HookSettings>,
    progress: Arc<Mutex<HookProgress>>,
) {
    let advance = |position| *progress.lock() = HookProgress { position, failure: None };
    let id = &settings.id;
    let receiver = until_success(id, &progress, || async { Receiver::new(&settings) }).await;
    loop {
        let start = progress.lock().position;
        let read = || async { Ok(feeds.next_batch(settings.clone(), start).await?) };
        let Batch { messages, end } = until_success(id, &progress, read).await;
        for message in &messages {
            until_success(id, &progress, || receiver.post(message)).await;
            counter!("trunkline_hook_events_total").increment(1);
            advance(message.end);
        }
        advance(end);
    }
}

/// Never gives up, because no later event may pass this one.
async fn until_success<T, Attempt: Future<Output = anyhow::Result<T>>>(
    hook: &str,
    progress: &Mutex<HookProgress>,
    attempt: impl Fn() -> Attempt,
) -> T {
    let mut pause = RETRY_PAUSE_MIN;
    loop {
        let cause = match attempt().await {
            Ok(outcome) => return outcome,
            Err(error) => format!("{:.200}", error.root_cause().to_string()),
        };
        counter!("trunkline_hook_failures_total").increment(1);
        if pause == RETRY_PAUSE_MIN {
            tracing::warn!(hook, cause, "cannot deliver an event; retrying");
        }
        let since =
            progress.lock().failure.as_ref().map_or_else(trunkline_auth::now, |(since, _)| *since);
        progress.lock().failure = Some((since, cause));
        sleep(pause).await;
        pause = (2 * pause).min(RETRY_PAUSE_MAX);
    }
}
