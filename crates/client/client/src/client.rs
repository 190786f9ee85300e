//! Creates a client, and variants of it that share its connections.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use http::HeaderValue;
use parking_lot::Mutex;
use trunkline_model::TrunkId;
use trunkline_protocol::{Error, Freshness, Result};

use crate::connection::{CONNECTION_WINDOW_BYTES, Endpoint, TlsTrust};
use crate::hedging::LocalReadHistory;
use crate::node::Node;
use crate::objects::KnownOwners;
use crate::{FALLBACK_PREFIX, HeadFloor, LoginFile, Proxy, Transport, bare_url};

const DEADLINE: Duration = Duration::from_secs(8);
/// Several elections long, yet short enough that a lost majority is reported within 5 s.
const QUORUM_DEADLINE: Duration = Duration::from_secs(3);
/// A node is in a farther region than another if its round trip is this much longer.
const REGION_DISTANCE: Duration = Duration::from_millis(10);

/// Where the cluster is, and how to authenticate to it.
#[derive(Clone, PartialEq, Eq)]
pub struct Config {
    /// Interchangeable nodes: either a region's caches or the replicas. Caches of other regions may
    /// follow, each marked with [`FALLBACK_PREFIX`].
    pub urls: Vec<String>,
    /// Sent with every request.
    pub token: String,
    /// The authority to trust for `https` URLs, in place of the system's.
    pub ca_file: Option<PathBuf>,
    /// The folder that holds a head floor file for each trunk. If `None`, the floor is kept in
    /// memory.
    pub floor_folder: Option<PathBuf>,
}

impl Config {
    /// From comma-separated URLs, as in `TRUNKLINE_URL`.
    pub fn new(urls: &str, token: &str) -> Self {
        let urls = urls.split(',').map(str::trim).filter(|url| !url.is_empty());
        Config {
            urls: urls.map(str::to_owned).collect(),
            token: token.trim().to_owned(),
            ca_file: None,
            floor_folder: None,
        }
    }
}

impl fmt::Debug for Config {
    /// Leaves out the token, so that it cannot reach a log.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Config").field("urls", &self.urls).finish_non_exhaustive()
    }
}

/// A connection to the cluster. Clones are cheap, and share connections and the head floor.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<ClientState>,
    /// The nodes, in the order in which they are tried while all are healthy.
    pub(crate) nodes: Arc<[Arc<Node>]>,
    authorization: HeaderValue,
    /// If set, each request takes its token from here instead.
    login: Option<Arc<LoginFile>>,
    pub(crate) trunk: TrunkId,
    /// `None` means that each call uses its own default.
    retry_policy: Option<RetryPolicy>,
    /// If set, counts what this client and its clones receive.
    pub(crate) meter: Option<Arc<AtomicU64>>,
    /// Nodes with an older protocol version refuse this client's calls.
    pub(crate) version_min: u32,
    pub(crate) tombstone_listener: Option<crate::purges::TombstoneListener>,
}

/// How long a call keeps trying.
#[derive(Clone, Copy)]
pub(crate) enum RetryPolicy {
    /// One attempt, which ends if the node is unresponsive.
    Once,
    /// New attempts start for this long.
    For(Duration),
    /// New attempts start for this long, but an overload error ends the call.
    Relaying(Duration),
}

pub(crate) struct ClientState {
    trust: TlsTrust,
    bulk_window_bytes: u32,
    by_url: Mutex<HashMap<String, Arc<Node>>>,
    pub(crate) floor: HeadFloor,
    pub(crate) owners: KnownOwners,
    pub(crate) local_reads: Mutex<LocalReadHistory>,
}

impl ClientState {
    pub(crate) fn has_proxy(&self) -> bool {
        self.trust.proxy.is_some()
    }

    pub(crate) fn node(&self, entry: &str) -> Result<Arc<Node>> {
        let (url, is_fallback) = (bare_url(entry), entry.starts_with(FALLBACK_PREFIX));
        let mut by_url = self.by_url.lock();
        if let Some(node) = by_url.get(url) {
            return Ok(node.clone());
        }
        let node = Arc::new(Node::new(
            Endpoint::parse(url, &self.trust)?,
            self.bulk_window_bytes,
            is_fallback,
        ));
        by_url.insert(url.to_owned(), node.clone());
        Ok(node)
    }
}

impl Client {
    /// Checks the settings. It connects when it is first used, on that call's runtime.
    pub fn new(config: Config) -> Result<Self> {
        Client::build(config, None, CONNECTION_WINDOW_BYTES)
    }

    /// Like [`Self::new`], but buffers at most `window_bytes` of the downloads from one node. The caller
    /// must read every stream of objects without pause, or that stream blocks the other downloads.
    pub fn with_download_window(config: Config, window_bytes: u32) -> Result<Self> {
        Client::build(config, None, window_bytes)
    }

    /// Like [`Self::new`], but `proxy` makes all connections. With no folder for its floor, such a
    /// client takes its first head from a quorum, since an earlier process may have seen any number.
    pub fn through(config: Config, proxy: Arc<dyn Proxy>) -> Result<Self> {
        Client::build(config, Some(proxy), CONNECTION_WINDOW_BYTES)
    }

    /// A client that uses these connections for a token of any trunk. It shares the head floor too,
    /// so it should ask for heads only with [`Self::quorum_head`] and [`Self::head_above`].
    pub fn with_token_of_any_trunk(&self, token: &str) -> Result<Self> {
        Ok(Client { trunk: trunkline_auth::claimed_trunk(token)?, ..self.with_token(token)? })
    }

    /// Opens a new stream to one of the configured nodes, as a [`Proxy`] does for its clients.
    pub async fn open_transport(&self, url: &str) -> Result<Box<dyn Transport>> {
        let node = self.nodes.iter().find(|node| node.url() == url.trim_end_matches('/'));
        let unknown = || Error::unavailable(format!("{url} is not one of the configured nodes"));
        Ok(node.ok_or_else(unknown)?.endpoint().connect().await?.0)
    }

    /// A client that can only [sign in](Self::sign_in).
    pub fn without_token(urls: Vec<String>, ca_file: Option<PathBuf>) -> Result<Self> {
        let config = Config { urls, token: String::new(), ca_file, floor_folder: None };
        Client::build_for(TrunkId([0; 16]), config, None, CONNECTION_WINDOW_BYTES)
    }

    /// A client that takes its token from the file of `trunkline login`, if one is given, and renews it there.
    #[must_use]
    pub fn renewing(self, login_file: Option<PathBuf>) -> Self {
        Client { login: login_file.map(|path| Arc::new(LoginFile::new(path))), ..self }
    }

    pub(crate) async fn authorization(&self) -> Result<HeaderValue> {
        match &self.login {
            Some(login) => bearer(&login.token().await?),
            None => Ok(self.authorization.clone()),
        }
    }

    fn build(
        config: Config,
        proxy: Option<Arc<dyn Proxy>>,
        bulk_window_bytes: u32,
    ) -> Result<Self> {
        if config.urls.is_empty() {
            return Err(Error::invalid("no server is known; set TRUNKLINE_URL"));
        }
        if config.token.is_empty() {
            return Err(Error::unauthenticated("no token is known; set TRUNKLINE_TOKEN"));
        }
        Client::build_for(
            trunkline_auth::claimed_trunk(&config.token)?,
            config,
            proxy,
            bulk_window_bytes,
        )
    }

    fn build_for(
        trunk: TrunkId,
        config: Config,
        proxy: Option<Arc<dyn Proxy>>,
        bulk_window_bytes: u32,
    ) -> Result<Self> {
        let floor = match &config.floor_folder {
            None if proxy.is_some() => HeadFloor::in_doubt(),
            None => HeadFloor::default(),
            Some(folder) => HeadFloor::open(folder, trunk)?,
        };
        let shared = Arc::new(ClientState {
            bulk_window_bytes,
            trust: TlsTrust::new(config.ca_file, proxy),
            by_url: Mutex::default(),
            floor,
            owners: KnownOwners::default(),
            local_reads: Mutex::default(),
        });
        let nodes = config.urls.iter().map(|url| shared.node(url));
        let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
        // Each client prefers a random node, which spreads a fleet of clients over the nodes.
        rand::seq::SliceRandom::shuffle(&mut nodes[..], &mut rand::rng());
        nodes.sort_by_key(|node| node.is_fallback);
        Ok(Client {
            shared,
            nodes: nodes.into(),
            authorization: bearer(&config.token)?,
            login: None,
            trunk,
            retry_policy: None,
            meter: None,
            version_min: 0,
            tombstone_listener: None,
        })
    }

    /// The trunk that this client's token was made for.
    pub fn trunk(&self) -> TrunkId {
        self.trunk
    }

    /// The highest number that this client has seen.
    pub fn floor(&self) -> &HeadFloor {
        &self.shared.floor
    }

    /// A client that starts new attempts for this long. The default is 8 s, or 3 s for calls that
    /// need a quorum. An attempt at a responsive node may run past the deadline. For streams the
    /// time counts from the last progress, and for large requests from the first failure.
    #[must_use]
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Client { retry_policy: Some(RetryPolicy::For(deadline)), ..self.clone() }
    }

    /// Like [`Self::with_deadline`], for a node that forwards requests. Overload errors are
    /// returned at once, because retries at every tier would multiply the load.
    #[must_use]
    pub fn relaying(&self, deadline: Duration) -> Self {
        Client { retry_policy: Some(RetryPolicy::Relaying(deadline)), ..self.clone() }
    }

    /// A client that shows another token of the same trunk, as a cache does to forward a write.
    pub fn with_token(&self, token: &str) -> Result<Self> {
        Ok(Client { authorization: bearer(token)?, login: None, ..self.clone() })
    }

    /// A client whose calls only nodes with at least this protocol version answer.
    #[must_use]
    pub fn requiring_version(&self, version_min: u32) -> Self {
        Client { version_min, ..self.clone() }
    }

    /// A client that adds the bytes of every answer, as they are on the wire, to `meter`.
    #[must_use]
    pub fn metered(&self, meter: Arc<AtomicU64>) -> Self {
        Client { meter: Some(meter), ..self.clone() }
    }

    /// A client that tries this node first, such as the leader, while the node is healthy.
    #[must_use]
    pub fn preferring(&self, url: &str) -> Self {
        let mut nodes = self.nodes.to_vec();
        nodes.sort_by_key(|node| node.url() != url.trim_end_matches('/'));
        Client { nodes: nodes.into(), ..self.clone() }
    }

    /// A client that spreads its calls over the nodes, and tries this one last, such as the leader.
    #[must_use]
    pub fn sparing(&self, url: &str) -> Self {
        let mut nodes = self.nodes.to_vec();
        rand::seq::SliceRandom::shuffle(&mut nodes[..], &mut rand::rng());
        nodes.sort_by_key(|node| node.url() == url.trim_end_matches('/'));
        Client { nodes: nodes.into(), ..self.clone() }
    }

    /// A client that tries the nodes region by region, and keeps their order within a region.
    pub(crate) fn nearest_first(&self) -> Self {
        let mut nodes = self.nodes.to_vec();
        nodes.sort_by_cached_key(|node| node.round_trip().div_duration_f64(REGION_DISTANCE) as u32);
        Client { nodes: nodes.into(), ..self.clone() }
    }

    /// The URLs of the nodes that this client asks.
    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url().to_owned()).collect()
    }

    /// A client that makes one attempt at one node, for callers that do their own routing. The URL
    /// does not have to be one of the configured URLs.
    pub fn only(&self, url: &str) -> Result<Self> {
        Ok(self.only_node(self.shared.node(url)?))
    }

    pub(crate) fn only_node(&self, node: Arc<Node>) -> Self {
        Client { nodes: [node].into(), retry_policy: Some(RetryPolicy::Once), ..self.clone() }
    }

    /// Whether every node has lately said that it is starved, or been overtaken by another node.
    /// A starved node misses some probes, and stays slow meanwhile.
    pub fn is_slow(&self) -> bool {
        // Asking for the health also probes a slow node, which can then repeat that it is starved.
        self.nodes.iter().all(|node| node.health() >= crate::node::Health::Slow && node.is_slow())
    }

    /// Whether every node was unreachable when last tried. The call probes those nodes in the
    /// background, so the answer becomes false soon after one returns.
    pub fn is_cut_off(&self) -> bool {
        self.nodes.iter().all(|node| node.health() == crate::node::Health::Down)
    }

    /// Whether downloads keep arriving from any node, for this client or one that shares its connections.
    pub fn is_receiving(&self) -> bool {
        self.shared.by_url.lock().values().any(|node| node.is_delivering())
    }

    pub(crate) fn retry_policy(&self) -> RetryPolicy {
        self.retry_policy.unwrap_or(RetryPolicy::For(DEADLINE))
    }

    /// The client for a call that needs an answer of this freshness.
    pub(crate) fn asking_for(&self, freshness: Freshness) -> Self {
        match (freshness, self.retry_policy) {
            (Freshness::Confirmed, None) => self.with_deadline(QUORUM_DEADLINE),
            _ => self.clone(),
        }
    }

    /// Adds to the count of a [metered](Self::metered) client.
    pub fn count_received(&self, bytes: usize) {
        if let Some(meter) = &self.meter {
            meter.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let urls: Vec<_> = self.nodes.iter().map(|node| node.url()).collect();
        f.debug_struct("Client").field("urls", &urls).finish_non_exhaustive()
    }
}

fn bearer(token: &str) -> Result<HeaderValue> {
    let mut value = HeaderValue::try_from(format!("Bearer {token}"))
        .map_err(|_| Error::unauthenticated("the token holds characters that no token has"))?;
    value.set_sensitive(true);
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::Health;

    #[tokio::test]
    async fn a_starved_node_stays_slow_when_it_misses_a_probe() {
        let client = Client::without_token(vec!["http://127.0.0.1:0".into()], None).unwrap();
        client.nodes[0].mark(Health::Down);
        assert!(!client.is_slow());
        client.nodes[0].mark_slow();
        assert!(client.is_slow());
    }
}
