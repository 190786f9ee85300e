//! Makes a call, and records it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Shared;
use crate::api::Api;
use crate::change::Land;
use crate::record::{Answer, Call, Failure, Phase};

/// How long a healed cluster may go on saying "try again" to one request.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

/// A client whose calls go into the record.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) api: Api,
    pub(super) phase: Phase,
}

impl Client {
    /// One with its own connections.
    pub fn new(shared: &Arc<Shared>) -> Result<Self> {
        Ok(Self { shared: shared.clone(), api: shared.access.http1()?, phase: Phase::Faulty })
    }

    /// The same client, for calls in another phase.
    pub fn during(&self, phase: Phase) -> Self {
        Self { phase, ..self.clone() }
    }

    /// The same client, giving up on each attempt after `timeout`.
    pub fn impatient(&self, timeout: Duration) -> Self {
        Self { api: self.api.impatient(timeout), ..self.clone() }
    }

    /// The highest number that any client has been told.
    pub fn newest(&self) -> u64 {
        self.shared.newest.load(Ordering::Relaxed)
    }

    /// One attempt to land.
    pub async fn land(&self, url: &str, land: &Land) -> Answer<u64> {
        let call = |answer| Call::Land { land: land.clone(), answer };
        self.note(self.record(url, || self.api.land(url, land.body()), call).await)
    }

    /// Asks for the head.
    pub async fn head(&self, url: &str, min: u64, fresh: bool) -> Answer<u64> {
        let call = |answer| Call::Head { min, fresh, answer };
        self.note(self.record(url, || self.api.head(url, min, fresh), call).await)
    }

    /// Looks up a change id.
    pub async fn change(&self, url: &str, id: &str, fresh: bool) {
        let call = |answer| Call::Change { id: id.to_owned(), fresh, answer };
        let _ = self.record(url, || self.api.change(url, id, fresh), call).await;
    }

    /// Reads a changeset, and gives the paths that it wrote.
    pub async fn changeset(&self, url: &str, seq: u64) -> Vec<String> {
        let call =
            |answer: Answer<(_, _)>| Call::Changeset { seq, answer: answer.map(|read| read.0) };
        let read = self.record(url, || self.api.changeset(url, seq), call).await;
        read.map(|(_, written)| written).unwrap_or_default()
    }

    /// Reads a file.
    pub async fn file(&self, url: &str, seq: u64, path: &str) {
        let call = |answer| Call::File { seq, path: path.to_owned(), answer };
        let _ = self.record(url, || self.api.file(url, seq, path), call).await;
    }

    /// Lists a folder.
    pub async fn tree(&self, url: &str, seq: u64, path: &str) {
        let call = |answer| Call::Tree { seq, path: path.to_owned(), answer };
        let _ = self.record(url, || self.api.tree(url, seq, path), call).await;
    }

    pub(super) fn note(&self, answer: Answer<u64>) -> Answer<u64> {
        answer.inspect(|seq| _ = self.shared.newest.fetch_max(*seq, Ordering::Relaxed))
    }

    /// A healed cluster is asked again while patience lasts; only the last attempt must succeed.
    pub(crate) async fn record<T: Clone, F: Future<Output = Answer<T>>>(
        &self,
        node: &str,
        attempt: impl Fn() -> F,
        call: impl Fn(Answer<T>) -> Call,
    ) -> Answer<T> {
        let (recorder, began) = (&self.shared.recorder, Instant::now());
        loop {
            let sent_us = recorder.now_us();
            let answer = attempt().await;
            let is_open = answer.as_ref().is_err_and(Failure::is_open);
            let is_patient = matches!(self.phase, Phase::Healed | Phase::Restored);
            if !(is_open && is_patient && began.elapsed() < PATIENCE) {
                recorder.add(node, sent_us, self.phase, call(answer.clone()));
                return answer;
            }
            recorder.add(node, sent_us, Phase::Faulty, call(answer));
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }
}
