//! Samples of the nodes that this one knows, taken only while someone watches, and shared by all who do.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::timeout;
use trunkline_client::{Client, Config, metric_value};
use trunkline_http::metrics_text;
use trunkline_protocol::{Result, Status};
use trunkline_repo::Repo;

/// The file in a regional cache's folder that names the nodes. Each line has a URL, a space and a name.
pub const NODE_NAMES_FILE: &str = "node-names";

pub(crate) const WINDOW: Duration = Duration::from_secs(120);
const INTERVAL: Duration = Duration::from_millis(900);
const NODE_TIMEOUT: Duration = Duration::from_millis(1500);

pub(crate) struct Survey {
    ca_file: Option<PathBuf>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    client: Option<Client>,
    samples: VecDeque<Arc<Sample>>,
}

pub(crate) struct Sample {
    pub(crate) time: Instant,
    /// By URL: the replicas, the caches, the Git gateways and the search nodes. `None` if the node did not answer.
    pub(crate) nodes: Vec<(String, Option<Reading>)>,
}

/// One node at one moment.
pub(crate) struct Reading {
    pub(crate) status: Status,
    pub(crate) hits: f64,
    pub(crate) misses: f64,
    pub(crate) backlog: f64,
    pub(crate) memory_bytes: f64,
    /// How many lands took up to each number of microseconds.
    pub(crate) lands_within_us: BTreeMap<u64, f64>,
}

impl Reading {
    fn new(status: Status, metrics: &str) -> Self {
        let value = |name| metric_value(metrics, name).unwrap_or(0.0);
        let bucket = |line: &str| {
            let rest = line.strip_prefix("trunkline_land_seconds_bucket{le=\"")?;
            let (bound_s, count) = rest.split_once("\"} ")?;
            Some(((bound_s.parse::<f64>().ok()? * 1e6) as u64, count.parse().ok()?))
        };
        Reading {
            status,
            hits: value("trunkline_cache_hits_total"),
            misses: value("trunkline_cache_misses_total"),
            backlog: value("trunkline_write_behind_backlog"),
            memory_bytes: value("process_resident_memory_bytes"),
            lands_within_us: metrics.lines().filter_map(bucket).collect(),
        }
    }
}

impl Survey {
    pub(crate) fn new(ca_file: Option<PathBuf>) -> Self {
        Survey { ca_file, state: Mutex::default() }
    }

    /// Those of the last [`WINDOW`], oldest first. The last is fresh.
    pub(crate) async fn samples(&self, repo: &Repo) -> Result<Vec<Arc<Sample>>> {
        let mut state = self.state.lock().await;
        if state.samples.back().is_none_or(|last| last.time.elapsed() >= INTERVAL) {
            let sample = self.sample(repo, &mut state.client).await?;
            state.samples.retain(|old| old.time.elapsed() < WINDOW);
            state.samples.push_back(Arc::new(sample));
        }
        Ok(state.samples.iter().cloned().collect())
    }

    async fn sample(&self, repo: &Repo, client: &mut Option<Client>) -> Result<Sample> {
        let (own, token) = (repo.status(), &repo.context().caller().token);
        let mut urls = [&own.replicas[..], &own.region].concat();
        let Some(first) = urls.first().cloned() else {
            let nodes = vec![(String::new(), Some(Reading::new(own, &metrics_text())))];
            return Ok(Sample { time: Instant::now(), nodes });
        };
        urls.extend([own.git_gateways, own.search_nodes].into_iter().flatten().flatten());
        let client = match client {
            Some(client) => client,
            None => client.insert(Client::new(Config {
                ca_file: self.ca_file.clone(),
                ..Config::new(&first, token)
            })?),
        };
        let (client, time) = (&client.with_token(token)?, Instant::now());
        let read = |url: String| async move {
            let ask = async {
                let node = client.only(&url)?;
                futures::try_join!(node.status(), client.metrics(&url))
            };
            let answer = timeout(NODE_TIMEOUT, ask).await.ok().and_then(Result::ok);
            (url, answer.map(|(status, metrics)| Reading::new(status, &metrics)))
        };
        Ok(Sample { time, nodes: join_all(urls.into_iter().map(read)).await })
    }
}
