//! The search node, which finds the lines that match a pattern in any revision.
//!
//! The node is an ordinary client of the regional caches. From its first search on, it keeps an `index`: a
//! copy of the trunk's text files, and the trigrams of each. The index only saves work. A search asks a
//! cache how its revision differs from a trunk number that the index holds (`differences`), and reads those
//! files and the index's candidates. So the answer is the same while the index is missing or behind.
//!
//! - `page` answers one request, within a budget of time and bytes.
//! - `indexer` keeps the index near the head.
//! - `contents` reads a file from the index's copy or from the caches, and verifies it.
//! - `workers` runs all of that at the lowest priority.
//! - `forwarder` is the part that runs on the other nodes, which pass searches on.

mod config;
mod contents;
mod differences;
mod erasing;
mod forwarder;
mod index;
mod indexer;
mod limits;
mod page;
mod stored_copy;
mod workers;

use std::fs;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use async_trait::async_trait;
pub use config::Config;
pub use forwarder::{SEARCH_NODES_FILE, SearchForwarder};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use trunkline_client::Client;
use trunkline_follower::{RelayingNode, keep_erasing};
use trunkline_model::{Seq, TrunkId};
use trunkline_protocol::{
    Caller, ErrorCode, Freshness, NodeRole, Result, Revocations, SearchPage, SearchRequest, Status,
};
use trunkline_repo::{RequestContext, SearchService};

use crate::contents::Upstream;
use crate::differences::DifferenceCache;
use crate::index::IndexFolder;
use crate::limits::{FAILED_POLL_PAUSE, POLL_INTERVAL, REFUSED_POLL_PAUSE};

/// A search node. Its clones share everything.
#[derive(Clone)]
pub struct SearchNode(Arc<NodeState>);

struct NodeState {
    name: String,
    upstream: Upstream,
    index: IndexFolder,
    /// Cancelled once the index is wanted. Until then the node reads no file.
    first_use: CancellationToken,
    /// Cancelled once the index has been read from the disk.
    loaded: CancellationToken,
    differences: DifferenceCache,
    head: watch::Sender<Seq>,
    news: RwLock<News>,
}

/// What the node has last heard from the caches.
struct News {
    revocations: Option<Arc<Revocations>>,
    /// `None` while the node's own token is refused.
    heard_at: Option<Instant>,
    problem: Option<String>,
}

impl SearchNode {
    /// Checks the settings. The node answers once [`Self::run`] runs.
    pub fn new(config: &Config, trunk: TrunkId, stop: CancellationToken) -> anyhow::Result<Self> {
        let token = fs::read_to_string(&config.token_file)
            .with_context(|| format!("cannot read `token_file` {}", config.token_file.display()))?;
        let client = Client::new(trunkline_client::Config {
            ca_file: config.server.tls.as_ref().map(|tls| tls.ca.clone()),
            ..trunkline_client::Config::new(&config.upstream.join(","), &token)
        })?;
        anyhow::ensure!(
            client.trunk() == trunk,
            "`token_file` and `public_key_file` are of different trunks; take both from one cluster"
        );
        let index = IndexFolder::new(&config.data_dir, trunk)
            .with_context(|| format!("cannot use `data_dir` {}", config.data_dir.display()))?;
        let first_use = CancellationToken::new();
        if config.warm || index.has_been_used() {
            first_use.cancel();
        }
        let problem = Some("it is starting".into());
        Ok(SearchNode(Arc::new(NodeState {
            name: config.name.clone(),
            upstream: Upstream::new(client, stop),
            index,
            first_use,
            loaded: CancellationToken::new(),
            differences: DifferenceCache::default(),
            head: watch::Sender::default(),
            news: RwLock::new(News { revocations: None, heard_at: None, problem }),
        })))
    }

    /// Follows the trunk and keeps the index, until the node is told to stop.
    pub async fn run(&self) {
        let erasing = keep_erasing(self.0.upstream.client.clone(), || self.revocations(), self);
        let polling = self
            .0
            .upstream
            .stop
            .run_until_cancelled(futures::future::join(self.0.keep_polling(), erasing));
        tokio::join!(polling, indexer::keep_index_current(&self.0));
    }
}

impl NodeState {
    /// The node needs no single land, and two small calls cost a cache less than a busy feed.
    async fn keep_polling(&self) {
        let client = self.upstream.client.with_deadline(FAILED_POLL_PAUSE);
        loop {
            let head = client.head_above(Seq::ZERO, Freshness::Known);
            let answer = futures::try_join!(head, client.revocation_news());
            let pause = match &answer {
                Ok(_) => POLL_INTERVAL,
                Err(error) if error.is_retryable() => FAILED_POLL_PAUSE,
                Err(_) => REFUSED_POLL_PAUSE,
            };
            self.record(answer.map(|(head, news)| (head, news.revocations)));
            sleep(pause).await;
        }
    }

    fn record(&self, answer: Result<(Seq, Arc<Revocations>)>) {
        let mut news = self.news.write();
        match answer {
            Ok((head, received)) => {
                // A cache that lags may report fewer revocations, and must not undo any.
                let all = received.merged_with(news.revocations.as_deref());
                if news.revocations.as_deref() != Some(&all) {
                    news.revocations = Some(Arc::new(all));
                }
                (news.heard_at, news.problem) = (Some(Instant::now()), None);
                self.head.send_replace(head);
            }
            Err(error) => {
                news.heard_at.take_if(|_| error.code == ErrorCode::Unauthenticated);
                news.problem = Some(error.message);
            }
        }
    }
}

impl RelayingNode for SearchNode {
    fn status(&self) -> Status {
        let problem = self.0.news.read().problem.clone();
        Status {
            name: self.0.name.clone(),
            role: NodeRole::Search,
            trunk: self.0.upstream.client.trunk(),
            head: *self.0.head.borrow(),
            ready: problem.is_none(),
            region: Vec::new(),
            replicas: Vec::new(),
            waiting_for: problem.map(|problem| format!("the trunk's head ({problem})")),
            version: env!("CARGO_PKG_VERSION").into(),
            feature_levels: None,
            git_gateways: None,
            search_nodes: None,
            unlisted_replicas: None,
            warming: None,
            derived_through: None,
        }
    }

    fn revocations(&self) -> Option<Arc<Revocations>> {
        let news = self.0.news.read();
        let is_current = news.heard_at.is_some_and(|time| time.elapsed() < Revocations::LEASE);
        news.revocations.clone().filter(|_| is_current)
    }

    fn upstream(&self, caller: &Caller) -> Result<Client> {
        self.0.upstream.client.with_token(&caller.token)
    }
}

#[async_trait]
impl SearchService for SearchNode {
    async fn search(&self, context: &RequestContext, request: SearchRequest) -> Result<SearchPage> {
        // Reading the index takes seconds, and a search without the index may take minutes.
        self.0.loaded.cancelled().await;
        let (node, budget) = (self.0.clone(), context.budget.clone());
        context.compute(move || page::search(&node, &budget, &request)).await
    }

    fn node_urls(&self) -> Vec<String> {
        Vec::new()
    }
}
