//! The HTTP API, one attempt at a time. Nothing here retries, so the record has every answer.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use reqwest::{Certificate, Client, ClientBuilder, Method, RequestBuilder, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::change::{Digest, digest, digest_lines, listed};
use crate::record::{Answer, Failure, Refusal};

/// Longer than the 5 s in which a node must answer.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(7);

/// How to reach a cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct Access {
    /// The replicas' URLs
    #[arg(long, value_delimiter = ',', required = true)]
    pub replicas: Vec<String>,
    /// The URLs of one region's caches
    #[arg(long, value_delimiter = ',', required = true)]
    pub caches: Vec<String>,
    /// The URLs of a second region's caches, which fill from the first
    #[arg(long, value_delimiter = ',')]
    pub far_caches: Vec<String>,
    /// A token that may land
    #[arg(long, env = "TRUNKLINE_TOKEN", hide_env_values = true)]
    pub token: String,
    /// The cluster's certificate authority
    #[arg(long, env = "TRUNKLINE_CA")]
    pub ca: PathBuf,
    /// The `trunkline` program
    #[arg(long, default_value = "trunkline")]
    pub trunkline: PathBuf,
}

impl Access {
    /// Every node's URL.
    pub fn urls(&self) -> Vec<String> {
        [self.replicas.clone(), self.caches.clone(), self.far_caches.clone()].concat()
    }

    /// The same cluster, for commands that ask these nodes. With none, they ask the first region.
    pub fn through(&self, urls: &[String]) -> Self {
        Self { caches: if urls.is_empty() { &self.caches } else { urls }.to_vec(), ..self.clone() }
    }

    /// A client with HTTP/1.1 connections of its own.
    pub fn http1(&self) -> Result<Api> {
        self.api(Client::builder().http1_only())
    }

    /// A client with one HTTP/2 connection to each node.
    pub fn http2(&self) -> Result<Api> {
        self.api(Client::builder().http2_prior_knowledge())
    }

    /// A client with no token, whose HTTP/2 connections take no byte of any response's body.
    pub fn stalled_http2(&self) -> Result<Client> {
        self.client(Client::builder().http2_prior_knowledge().http2_initial_stream_window_size(0))
    }

    fn api(&self, builder: ClientBuilder) -> Result<Api> {
        Ok(Api {
            client: self.client(builder)?,
            token: self.token.clone(),
            timeout: ATTEMPT_TIMEOUT,
        })
    }

    fn client(&self, builder: ClientBuilder) -> Result<Client> {
        #[expect(deprecated, reason = "ring builds without cmake")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let ca =
            std::fs::read(&self.ca).with_context(|| format!("reading {}", self.ca.display()))?;
        Ok(builder.no_proxy().tls_certs_only([Certificate::from_pem(&ca)?]).build()?)
    }
}

/// One client.
#[derive(Clone)]
pub struct Api {
    client: Client,
    token: String,
    timeout: Duration,
}

/// What a node says of itself.
#[derive(Debug, Deserialize)]
pub struct Status {
    /// `leader`, `follower`, `recovering` or `cache`.
    pub role: String,
    /// The newest number that it knows.
    pub head: u64,
    /// Whether it serves.
    pub ready: bool,
}

#[derive(Deserialize)]
struct Number {
    seq: u64,
}

#[derive(Deserialize)]
struct Entry {
    #[serde(alias = "path")]
    name: String,
    mode: Option<String>,
    #[serde(default)]
    size: u64,
}

impl Entry {
    fn line(&self) -> String {
        match self.mode.as_deref() {
            Some("dir") => listed(&self.name, "dir", 0),
            mode => listed(&self.name, mode.unwrap_or("deleted"), self.size),
        }
    }
}

impl Api {
    /// The same client, giving up on each attempt after `timeout`.
    pub fn impatient(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// The same connections, with another token.
    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// The answer to any request. A `body` that is null is not sent.
    pub async fn call(&self, method: Method, url: String, body: &Value) -> Answer<Bytes> {
        let mut request = self.client.request(method, url).timeout(self.timeout);
        if !body.is_null() {
            request = request.header("content-type", "application/json").body(body.to_string());
        }
        whole(self.send(request).await?).await
    }

    /// Any request, with this client's token.
    pub fn request(&self, method: Method, url: String) -> RequestBuilder {
        self.client.request(method, url).bearer_auth(&self.token)
    }

    /// `POST /v1/land`.
    pub async fn land(&self, url: &str, body: impl Into<Bytes>) -> Answer<u64> {
        let request = self.client.post(format!("{url}/v1/land")).body(body.into());
        let request = request.header("content-type", "application/json").timeout(self.timeout);
        parse::<Number>(&whole(self.send(request).await?).await?).map(|number| number.seq)
    }

    /// `GET /v1/head`.
    pub async fn head(&self, url: &str, min: u64, fresh: bool) -> Answer<u64> {
        Ok(self.json::<Number>(format!("{url}/v1/head?min={min}&fresh={fresh}")).await?.seq)
    }

    /// `GET /v1/change`.
    pub async fn change(&self, url: &str, id: &str, fresh: bool) -> Answer<u64> {
        Ok(self.json::<Number>(format!("{url}/v1/change/{id}?fresh={fresh}")).await?.seq)
    }

    /// `GET /v1/changeset`: its change id and listing, and the paths that it wrote.
    pub async fn changeset(&self, url: &str, seq: u64) -> Answer<((String, Digest), Vec<String>)> {
        #[derive(Deserialize)]
        struct Changeset {
            change_id: String,
            changes: Vec<Entry>,
        }
        let Changeset { change_id, changes } =
            self.json(format!("{url}/v1/changeset/{seq}")).await?;
        let listing = digest_lines(changes.iter().map(Entry::line));
        let written = changes.into_iter().filter(|change| change.mode.is_some());
        Ok(((change_id, listing), written.map(|change| change.name).collect()))
    }

    /// `GET /v1/file`.
    pub async fn file(&self, url: &str, seq: u64, path: &str) -> Answer<Digest> {
        self.get(format!("{url}/v1/file/{seq}/{path}")).await.map(digest)
    }

    /// Every page of `GET /v1/tree`.
    pub async fn tree(&self, url: &str, seq: u64, path: &str) -> Answer<Digest> {
        #[derive(Deserialize)]
        struct Page {
            entries: Vec<Entry>,
            next: Option<String>,
        }
        let (mut lines, mut query) = (Vec::new(), String::new());
        loop {
            let page: Page = self.json(format!("{url}/v1/tree/{seq}/{path}{query}")).await?;
            lines.extend(page.entries.iter().map(Entry::line));
            let Some(next) = page.next else { break };
            query = format!("?after={next}");
        }
        lines.sort();
        Ok(digest_lines(lines))
    }

    /// Opens `GET /v1/watch`.
    pub async fn watch(&self, url: &str, from: u64) -> Answer<Response> {
        self.stream(format!("{url}/v1/watch?from={from}")).await
    }

    /// Opens a stream of server-sent events.
    pub async fn stream(&self, url: String) -> Answer<Response> {
        let opened = self.send(self.client.get(url));
        let opened = tokio::time::timeout(self.timeout, opened).await;
        opened.unwrap_or_else(|_| Err(Failure::Lost("timeout".into())))
    }

    /// `GET /v1/status`.
    pub async fn status(&self, url: &str) -> Answer<Status> {
        self.json(format!("{url}/v1/status")).await
    }

    /// The sum of the series in `/metrics` that begin with `prefix`.
    pub async fn metric(&self, url: &str, prefix: &str) -> Answer<f64> {
        let text = self.get(format!("{url}/metrics")).await?;
        let text = String::from_utf8_lossy(&text);
        let series = text.lines().filter(|line| line.starts_with(prefix));
        Ok(series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
    }

    async fn json<T: DeserializeOwned>(&self, url: String) -> Answer<T> {
        parse(&self.get(url).await?)
    }

    /// Any `GET`, with its whole body.
    pub async fn get(&self, url: String) -> Answer<Bytes> {
        whole(self.send(self.client.get(url).timeout(self.timeout)).await?).await
    }

    async fn send(&self, request: RequestBuilder) -> Answer<Response> {
        let response = request.bearer_auth(&self.token).send().await.map_err(lost)?;
        if response.status().is_success() {
            return Ok(response);
        }
        let status = response.status().as_u16();
        let retry_after = response.headers().contains_key("retry-after");
        let refusal = parse(&whole(response).await?)?;
        Err(Failure::Refused(Box::new(Refusal { status, retry_after, ..refusal })))
    }
}

async fn whole(response: Response) -> Answer<Bytes> {
    response.bytes().await.map_err(lost)
}

fn lost(error: reqwest::Error) -> Failure {
    Failure::Lost(if error.is_timeout() { "timeout" } else { "connection" }.into())
}

/// Removes the whole lines from what a stream has sent so far, and gives their events.
pub(crate) fn take_events<T: DeserializeOwned>(pending: &mut Vec<u8>) -> Answer<Vec<T>> {
    let whole = pending.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
    let lines = pending[..whole].split(|byte| *byte == b'\n');
    let events = lines.filter_map(|line| line.strip_prefix(b"data:")).map(parse).collect();
    pending.drain(..whole);
    events
}

/// An answer that is not in the API's form becomes an error that no check allows.
pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Answer<T> {
    serde_json::from_slice(body).map_err(|_| {
        let message = String::from_utf8_lossy(&body[..body.len().min(200)]).into_owned();
        Failure::Refused(Box::new(Refusal {
            error: "garbled".into(),
            message,
            ..Refusal::default()
        }))
    })
}
