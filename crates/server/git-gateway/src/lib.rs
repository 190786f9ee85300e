//! The Git gateway, which lets unmodified Git clients clone, pull and push.
//!
//! The gateway is an ordinary client of the regional caches. It serves *repositories*: the whole
//! trunk, or one folder as a repository of its own. Each repository is a line of commits that is a
//! pure function of the log, so all gateways agree on every id.
//!
//! - `trunk` keeps the head and the most recent lands, as `trunkline_follower` delivers them.
//! - `repository` brings a repository up to a head when a request needs it. `lands` finds the lands
//!   that touched its folder, and `derive` turns them into Git objects. A repository that nobody
//!   uses costs nothing.
//! - `index` shares the whole trunk's commits through the replicas, so that a gateway starts at a recent one.
//! - `heads` chooses the commit that a fetch gets, also while the gateway is behind.
//! - `releases` adds the release branches and the tags, and `layers` the drafts and the candidates.
//!   `line` says where their commits lie, and `layer_objects` lets any gateway find a draft by a Git id.
//! - `store` keeps the commits, the trees and the ids of the blobs. It holds no file contents, and
//!   all of it can be deleted.
//! - `fetch` makes a pack for each request. `push` turns commits into a land with the pusher's token.
//! - `routes` is Git's HTTP protocol, and `status` is what the gateway says about itself.

mod clone_origin;
mod config;
mod contents;
mod derive;
mod fetch;
mod heads;
mod index;
mod lands;
mod layer_objects;
mod layers;
mod limits;
mod line;
mod lookup;
mod purged;
mod push;
mod releases;
mod repository;
mod routes;
mod stand_in;
mod status;
mod store;
mod trunk;
mod withheld;

use std::fs;
use std::sync::Arc;

use anyhow::Context;
pub use config::{Config, FetchLimits};
use quick_cache::sync::Cache;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use trunkline_admission::Budget;
use trunkline_client::Client;
use trunkline_git_format::GitId;
use trunkline_model::{RepoPath, TrunkId};
use trunkline_protocol::{Caller, Result};
use trunkline_repo::RequestContext;

use crate::heads::Lag;
use crate::layers::{LAYER_COMMITS_MAX, LayerCommits};
use crate::limits::{
    CALLER_CLIENTS_MAX, LAND_READERS_PER_CALLER, LISTED_HEADS_MAX, OVERDUE_FOLDERS_MAX,
    REPOSITORIES_OPEN_MAX, UPSTREAM_RETRY_FOR, WITHHELD_VERDICTS_MAX,
};
use crate::repository::{OverdueFolder, Repository};
use crate::store::{Store, is_disk_full};
use crate::trunk::TrunkState;

/// A running Git gateway.
pub struct GitGateway {
    name: String,
    fetch_limits: FetchLimits,
    /// Has the gateway's own token.
    client: Client,
    client_config: trunkline_client::Config,
    /// Each caller has its own connections to the caches, so no caller can fill those of another.
    caller_clients: Cache<String, Client>,
    /// For each caller, the permits that become [`Payer::land_readers`].
    caller_land_readers: Cache<String, Arc<Semaphore>>,
    store: Arc<Store>,
    releases: releases::ReleaseCache,
    trunk: TrunkState,
    folders: Cache<RepoPath, Arc<Repository>>,
    /// Only the background opens it, and replaces it when it has too many trees.
    trunk_repository: watch::Sender<Option<Arc<Repository>>>,
    trees_max: u64,
    derives_all: bool,
    /// Notified when the whole trunk's repository is asked for. It is kept current from then on.
    trunk_is_used: Notify,
    /// Each folder in this queue holds one of `overdue_places`, which bounds the queue.
    overdue_folders: mpsc::UnboundedSender<OverdueFolder>,
    overdue_places: Arc<Semaphore>,
    /// The commits that were last listed as heads, each with its lag at that time.
    listed_heads: Cache<GitId, Option<Lag>>,
    layer_commits: LayerCommits,
    withheld_verdicts: Arc<withheld::Verdicts>,
}

/// On whose behalf the gateway works. Both this node and the nodes behind it charge that caller.
#[derive(Clone)]
struct Payer {
    client: Client,
    budget: Budget,
    /// Shared by all of the caller's requests. Each stream of lands holds one permit.
    land_readers: Arc<Semaphore>,
}

impl Payer {
    /// Runs blocking work on one of the payer's threads.
    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.budget.compute(work).await?
    }
}

impl GitGateway {
    /// Starts a gateway. Its background work runs until the set of tasks is dropped.
    ///
    /// The gateway cancels `restart` if its database is damaged, or holds lands that the replicas
    /// have lost. The caller must then stop serving this gateway, and start another, for
    /// which `has_run` is set.
    pub fn start(
        config: &Config,
        trunk: TrunkId,
        restart: &CancellationToken,
        has_run: bool,
    ) -> anyhow::Result<(Arc<Self>, JoinSet<()>)> {
        let token = fs::read_to_string(&config.token_file)
            .with_context(|| format!("cannot read `token_file` {}", config.token_file.display()))?;
        let client_config = trunkline_client::Config {
            ca_file: config.server.tls.as_ref().map(|tls| tls.ca.clone()),
            ..trunkline_client::Config::new(&config.upstream.join(","), &token)
        };
        let client = Client::new(client_config.clone())?;
        anyhow::ensure!(
            client.trunk() == trunk,
            "`token_file` and `public_key_file` are of different trunks; take both from one cluster"
        );
        let store =
            Arc::new(Store::new(&config.data_dir, trunk, config.memory_bytes, restart.clone()));
        match store.open_database() {
            // Settings that have worked once are not wrong, and a full disk shows in several ways.
            Err(cause) if has_run || is_disk_full(&cause) => {
                tracing::warn!(%cause, "cannot keep a database; retrying");
            }
            opened => opened.with_context(|| {
                format!("cannot keep a database in {}; check `data_dir`", config.data_dir.display())
            })?,
        }
        let (overdue_folders, overdue_queue) = mpsc::unbounded_channel();
        let gateway = Arc::new(GitGateway {
            name: config.name.clone(),
            fetch_limits: config.fetch,
            trunk: TrunkState::new(store.clone()),
            client,
            client_config,
            caller_clients: Cache::new(CALLER_CLIENTS_MAX),
            caller_land_readers: Cache::new(CALLER_CLIENTS_MAX),
            store,
            releases: Default::default(),
            folders: Cache::new(REPOSITORIES_OPEN_MAX),
            trunk_repository: watch::Sender::default(),
            trees_max: config.trees_max,
            derives_all: config.derive_all,
            trunk_is_used: Notify::new(),
            overdue_folders,
            listed_heads: Cache::new(LISTED_HEADS_MAX),
            layer_commits: Cache::new(LAYER_COMMITS_MAX),
            withheld_verdicts: Arc::new(Cache::new(WITHHELD_VERDICTS_MAX)),
            overdue_places: Arc::new(Semaphore::new(OVERDUE_FOLDERS_MAX)),
        });
        if config.warm || gateway.store.has_trunk_store() {
            gateway.trunk_is_used.notify_one();
        }
        // An alert sees a rise only in a counter that existed before.
        metrics::counter!("trunkline_git_index_mismatches_total").increment(0);
        let (mut tasks, follower) = (JoinSet::new(), gateway.clone());
        tasks.spawn(async move { follower.trunk.follow(&follower.client).await });
        tasks.spawn(gateway.clone().keep_trunk_current());
        tasks.spawn(gateway.clone().derive_overdue_folders(overdue_queue));
        tasks.spawn(gateway.store.clone().watch_folder());
        Ok((gateway, tasks))
    }

    /// A client that shows the caller's token.
    fn client_for(&self, caller: &Caller) -> Result<Client> {
        let connect = || Client::new(self.client_config.clone());
        self.caller_clients.get_or_insert_with(caller.account(), connect)?.with_token(&caller.token)
    }

    fn payer(&self, context: &RequestContext) -> Result<Payer> {
        let client = self.client_for(context.caller())?;
        let permits = || Result::<_>::Ok(Arc::new(Semaphore::new(LAND_READERS_PER_CALLER)));
        let account = context.caller().account();
        Ok(Payer {
            land_readers: self.caller_land_readers.get_or_insert_with(account, permits)?,
            client: client.with_deadline(UPSTREAM_RETRY_FOR),
            budget: context.budget.clone(),
        })
    }
}
