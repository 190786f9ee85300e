//! The tokens of a team, and the recorded calls that its members make.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout_at};

use super::exchange::{ADMINISTRATOR, Exchange, FeedEvent, Reply, Request, person};
use crate::api::{Api, take_events};
use crate::load::{Client, Shared};
use crate::record::{Answer, Call, Failure, Phase};
use crate::rig::trunkline;

/// How long a request is repeated. That is longer than any fault may take to be repaired.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(150);

/// Everything that the clients of one cluster share.
#[derive(Clone)]
pub struct Team {
    /// The record, and the calls that need no particular token.
    pub client: Client,
    /// The URL of every node.
    pub urls: Vec<String>,
    tokens: Arc<Mutex<HashMap<String, String>>>,
    serial: Arc<AtomicU64>,
    cache_dir: PathBuf,
}

impl Team {
    /// A team of one administrator. Commands keep their node cache in `cache_dir`.
    pub fn new(shared: &Arc<Shared>, cache_dir: PathBuf) -> Result<Self> {
        let (client, urls) = (Client::new(shared)?, shared.access.urls());
        Ok(Self { client, urls, tokens: Arc::default(), serial: Arc::default(), cache_dir })
    }

    /// The same team, for calls in another phase.
    pub fn during(&self, phase: Phase) -> Self {
        Self { client: self.client.during(phase), ..self.clone() }
    }

    /// A text that no other call gives.
    pub fn unique(&self, prefix: &str) -> String {
        format!("{prefix}-{}", self.serial.fetch_add(1, Ordering::Relaxed))
    }

    /// Runs `trunkline` with the cluster's first token.
    pub async fn command(&self, arguments: &[&str]) -> Result<Value> {
        let access = &self.client.shared.access;
        trunkline(&access.through(&access.replicas), &self.cache_dir, arguments).await
    }

    /// Makes a token with this name.
    pub async fn add_member(&self, name: &str) -> Result<()> {
        let role = if name == ADMINISTRATOR { "admin" } else { "land" };
        let mut arguments = vec!["token", "create", "--name", name, "--role", role];
        if person(name) != name {
            arguments.extend(["--for", person(name)]);
        }
        let created = self.command(&arguments).await?;
        let token = created["token"].as_str().context("`token create` gave no token")?;
        self.tokens.lock().insert(name.into(), token.into());
        Ok(())
    }

    /// Revokes a token, and records a head after which that token must land nothing.
    pub async fn revoke(&self, name: &str) {
        let request = Request::Revoke { name: name.into() };
        let attempt = || async {
            let revoked = self.command(&["token", "revoke", name, "--no-wait"]).await;
            revoked.map_err(|_| Failure::Lost("command".into()))?;
            self.client.head(self.any_url(), 0, true).await.map(Reply::Number)
        };
        let _ = self.record(ADMINISTRATOR, "replicas", &request, attempt).await;
    }

    /// A node, chosen at random.
    pub fn any_url(&self) -> &str {
        self.urls.choose(&mut rand::rng()).expect("a cluster has nodes")
    }

    /// Sends a request to random nodes until one decides. Some attempts give up before the answer.
    pub async fn settle(&self, by: &str, request: &Request) -> Answer<Reply> {
        let began = Instant::now();
        loop {
            let timeout = Duration::from_millis(match rand::random_range(0..100) {
                0..2 => rand::random_range(1..10),
                2..30 => 7000,
                _ => 1000,
            });
            let answer = self.ask_within(by, self.any_url(), request, timeout).await;
            if !answer.as_ref().is_err_and(Failure::is_open) || began.elapsed() > SETTLE_TIMEOUT {
                return answer;
            }
            sleep(Duration::from_millis(rand::random_range(0..200))).await;
        }
    }

    /// Sends a request to one node.
    pub async fn ask(&self, url: &str, request: &Request) -> Answer<Reply> {
        self.ask_within(ADMINISTRATOR, url, request, Duration::from_secs(7)).await
    }

    async fn ask_within(
        &self,
        by: &str,
        url: &str,
        request: &Request,
        timeout: Duration,
    ) -> Answer<Reply> {
        let (api, (method, path, body)) = (self.api(by).impatient(timeout), request.http());
        let attempt = || async {
            request.reply(&api.call(method.clone(), format!("{url}/v1/{path}"), &body).await?)
        };
        let answer = self.record(by, url, request, attempt).await;
        if let (Request::Land { .. } | Request::Submit { .. }, Ok(Reply::Number(seq))) =
            (request, &answer)
        {
            self.client.shared.newest.fetch_max(*seq, Ordering::Relaxed);
        }
        answer
    }

    /// Records one stream of the feed, up to `last` or for `stay`. Gives the number to go on from.
    pub async fn follow(&self, url: &str, from: u64, last: u64, stay: Duration) -> u64 {
        let (api, request) = (self.api(ADMINISTRATOR), Request::Feed { from });
        let attempt = || async {
            let mut stream = api.stream(format!("{url}/v1/{}", request.http().1)).await?;
            let deadline = Instant::now() + stay;
            let (mut events, mut pending) = (Vec::<FeedEvent>::new(), Vec::new());
            while events.last().is_none_or(|it| it.event < last) && Instant::now() < deadline {
                let Ok(Ok(Some(chunk))) = timeout_at(deadline, stream.chunk()).await else { break };
                pending.extend_from_slice(&chunk);
                events.extend(take_events::<FeedEvent>(&mut pending)?);
            }
            events.retain(|it| it.event <= last);
            if events.is_empty() {
                return Err(Failure::Lost("no events".into()));
            }
            Ok(Reply::Events(events))
        };
        match self.record(ADMINISTRATOR, url, &request, attempt).await {
            Ok(Reply::Events(events)) => from + events.len() as u64,
            _ => from,
        }
    }

    /// A restored cluster has no members, so its first token reads for all.
    fn api(&self, name: &str) -> Api {
        let tokens = self.tokens.lock();
        self.client.api.with_token(tokens.get(name).unwrap_or(&self.client.shared.access.token))
    }

    async fn record<F: Future<Output = Answer<Reply>>>(
        &self,
        by: &str,
        url: &str,
        request: &Request,
        attempt: impl Fn() -> F,
    ) -> Answer<Reply> {
        let call = |answer| {
            Call::Review(Box::new(Exchange { by: by.into(), request: request.clone(), answer }))
        };
        self.client.record(url, attempt, call).await
    }
}
