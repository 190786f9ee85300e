//! Warm connections to clusters, and checking the tokens of callers on the shared socket.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use trunkline_client::{Client, Config};
use trunkline_model::{Seq, TrunkId};
use trunkline_node_cache::CachedContents;
use trunkline_protocol::{Error, ObjectRequester, Session, SignInRequest};

use super::Daemon;
use super::peer::Peer;
use super::purges::PurgeWatch;
use super::upstream::Sources;
use crate::Result;
use crate::calls::Access;
use crate::limits::CLUSTERS_MAX;
use crate::limits::shared::{TOKEN_BYTES_MAX, TOKEN_LIFETIME, TOKENS_MAX};

/// The only cluster that a daemon asks for callers on its shared socket.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct SharedCluster {
    /// The nodes to ask.
    pub urls: Vec<String>,
    /// The authority that signed their certificates.
    pub ca_file: Option<PathBuf>,
}

/// What a CA file holds at present. A client reads the file only once, and the file may be replaced.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Authority {
    NoFile,
    Unreadable,
    Certificates(Vec<u8>),
}

impl Authority {
    fn read(ca_file: Option<&Path>) -> Self {
        let Some(path) = ca_file else { return Authority::NoFile };
        std::fs::read(path).map_or(Authority::Unreadable, Authority::Certificates)
    }
}

/// A client of the shared cluster, which is made anew when the cluster's CA file has changed.
#[derive(Default)]
struct SharedClient(Mutex<Option<(Authority, Client)>>);

impl SharedClient {
    fn get(
        &self,
        cluster: &SharedCluster,
        connect: impl FnOnce(SharedCluster) -> Result<Client, Error>,
    ) -> Result<Client> {
        let authority = Authority::read(cluster.ca_file.as_deref());
        let mut current = self.0.lock();
        match &*current {
            // The file may be missing for a moment while it is replaced.
            Some((known, client)) if *known == authority || authority == Authority::Unreadable => {
                Ok(client.clone())
            }
            _ => Ok(current.insert((authority, connect(cluster.clone())?)).1.clone()),
        }
    }
}

pub(super) struct Clusters {
    floor_folder: PathBuf,
    /// By URLs, authority and trunk. All tokens of a trunk share one client's connections.
    private: Cache<(Vec<String>, Authority, TrunkId), Client>,
    shared: Option<SharedCluster>,
    /// One for all trunks, or each forged token would cost new connections to the cluster.
    shared_client: SharedClient,
    exchange_client: SharedClient,
    /// When each token was last shown to the cluster and accepted.
    accepted: Cache<String, Instant>,
}

/// The cluster and the cache, as one caller sees them.
///
/// `contents` serves cached bytes without a word to the cluster. A caller on the shared socket must
/// get none of them until [`Clusters::check_token`] has passed.
#[derive(Clone)]
pub(super) struct Remote {
    pub client: Client,
    pub contents: CachedContents,
    pub purges: Arc<PurgeWatch>,
    meter: Arc<AtomicU64>,
    /// Set for a caller on the shared socket.
    token_to_check: Option<String>,
}

impl Remote {
    /// What has crossed the wire for this caller, leaving out the fetches that it only joined.
    pub fn fetched_bytes(&self) -> u64 {
        self.meter.load(Ordering::Relaxed)
    }
}

impl Daemon {
    pub(super) fn remote(&self, peer: &Peer, access: Option<Access>) -> Result<Remote> {
        let no_token = || Error::unauthenticated("no token is known; set TRUNKLINE_TOKEN");
        let access = access.ok_or_else(no_token)?;
        let client = if peer.is_trusted() {
            access.cache_bytes.inspect(|bytes| self.cache.set_capacity(*bytes));
            self.clusters.private_client(&access)?
        } else {
            self.clusters.shared_client(&access.token)?
        };
        let meter = Arc::<AtomicU64>::default();
        let client = client.with_token_of_any_trunk(&access.token)?;
        // A caller on the shared socket must not make the daemon read or write a file.
        let client = client.renewing(access.login_file.filter(|_| peer.is_trusted()));
        let (purges, client) = PurgeWatch::start(client, self.cache.clone());
        let client = client.metered(meter.clone());
        let sources = Sources {
            client: client.clone(),
            requester: ObjectRequester::Client,
            peers: self.peers.clone(),
        };
        // Contents are kept under the token's trunk, which the token's signature covers.
        let contents = self.cache.contents(client.trunk(), Arc::new(sources));
        let (user, container) = (peer.user.to_string(), peer.mount_namespace.to_string());
        let mut contents = contents.for_caller(user.into(), container.into());
        if !peer.is_trusted() {
            contents = contents.with_pin_quota(Arc::new(self.quotas.pinned_segments.permit(peer)));
            contents = contents.with_memory_share();
        }
        let token_to_check = (!peer.is_trusted()).then_some(access.token);
        Ok(Remote { client, contents, purges, meter, token_to_check })
    }
}

impl Clusters {
    pub fn new(floor_folder: PathBuf, shared: Option<SharedCluster>) -> Result<Self> {
        let clusters = Clusters {
            exchange_client: SharedClient::default(),
            floor_folder,
            private: Cache::new(CLUSTERS_MAX),
            shared,
            shared_client: SharedClient::default(),
            accepted: Cache::new(TOKENS_MAX),
        };
        // A wrong URL or CA file must stop the daemon at its start.
        if clusters.shared.is_some() {
            clusters.exchange_client()?;
        }
        Ok(clusters)
    }

    fn exchange_client(&self) -> Result<Client> {
        let not_shared = || Error::invalid("this node cache has no shared socket");
        let cluster = self.shared.as_ref().ok_or_else(not_shared)?;
        self.exchange_client
            .get(cluster, |cluster| Client::without_token(cluster.urls, cluster.ca_file))
    }

    /// The nodes of the shared cluster.
    pub fn shared_urls(&self) -> Vec<String> {
        self.shared.as_ref().map(|cluster| cluster.urls.clone()).unwrap_or_default()
    }

    /// Gets a token from the shared cluster.
    pub async fn exchange(&self, identity_token: String) -> Result<Session> {
        let client = self.exchange_client()?;
        Ok(client.sign_in(SignInRequest::Exchange(identity_token)).await?.into_session()?)
    }

    /// Passes if the caller is trusted, or the cluster has just accepted its token. A token that
    /// cannot be checked, because the cluster is out of reach, reads nothing.
    pub async fn check_token(&self, remote: &Remote) -> Result<()> {
        let Some(token) = &remote.token_to_check else { return Ok(()) };
        if self.accepted.get(token).is_none_or(|asked| asked.elapsed() > TOKEN_LIFETIME) {
            // The cheapest question that needs a good token. Its bytes are not the checkout's.
            let (asked, client) = (Instant::now(), remote.client.metered(Arc::default()));
            client.view(Seq::ZERO).await?;
            self.note_accepted(remote, asked);
        }
        Ok(())
    }

    /// Whether the caller's token must be checked, and the cluster is not known to have ever accepted it.
    pub fn is_new_token(&self, remote: &Remote) -> bool {
        remote.token_to_check.as_ref().is_some_and(|token| self.accepted.get(token).is_none())
    }

    /// Notes that the cluster has answered a read that was sent with the caller's token at `asked`.
    pub fn note_accepted(&self, remote: &Remote, asked: Instant) {
        if let Some(token) = &remote.token_to_check {
            self.accepted.insert(token.clone(), asked);
        }
    }

    fn private_client(&self, Access { token, urls, ca_file, .. }: &Access) -> Result<Client> {
        let authority = Authority::read(ca_file.as_deref());
        let key = (urls.clone(), authority, trunkline_auth::claimed_trunk(token)?);
        Ok(self.private.get_or_insert_with(&key, || {
            let (urls, token, ca_file) = (urls.clone(), token.clone(), ca_file.clone());
            Client::new(Config {
                urls,
                token,
                ca_file,
                floor_folder: Some(self.floor_folder.clone()),
            })
        })?)
    }

    fn shared_client(&self, token: &str) -> Result<Client> {
        let cluster = self.shared.as_ref().expect("a daemon with a shared socket has a cluster");
        if token.len() > TOKEN_BYTES_MAX {
            return Err(Error::unauthenticated("the token is too long to be one").into());
        }
        self.shared_client.get(cluster, |SharedCluster { urls, ca_file }| {
            Client::new(Config { urls, token: token.to_owned(), ca_file, floor_folder: None })
        })
    }
}
