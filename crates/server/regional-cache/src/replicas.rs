//! The replicas, as a cache reaches them: the leader first, and the others when it fails.

use std::sync::Arc;

use futures::future::join_all;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trunkline_client::Client;
use trunkline_model::Seq;
use trunkline_protocol::{Caller, Error, ErrorCode, NodeRole, Result};

use crate::limits::{
    CONFIRMATION_WAITERS_MAX, CONFIRMATIONS_AT_ONCE, LEADER_POLL_INTERVAL, REPLICA_RETRY_FOR,
    UPSTREAM_TIMEOUT,
};

type Waiter = oneshot::Sender<Result<Seq>>;

pub(crate) struct Replicas {
    failover: Client,
    /// Each replica's URL, and a client for it alone.
    by_url: Vec<(String, Client)>,
    /// The replica that last reported that it leads. Any replica would do, but the leader saves a hop.
    leader: watch::Sender<usize>,
    confirmations: mpsc::Sender<Waiter>,
}

impl Replicas {
    pub(crate) fn start(
        client: &Client,
        urls: &[String],
        tasks: &mut JoinSet<()>,
    ) -> Result<Arc<Self>> {
        let by_url = urls.iter().map(|url| Ok((url.clone(), client.only(url)?)));
        let (confirmations, waiters) = mpsc::channel(CONFIRMATION_WAITERS_MAX);
        let replicas = Arc::new(Replicas {
            failover: client.relaying(REPLICA_RETRY_FOR),
            by_url: by_url.collect::<Result<_>>()?,
            leader: watch::Sender::new(0),
            confirmations,
        });
        tasks.spawn(replicas.clone().find_leader());
        tasks.spawn(replicas.clone().confirm_heads(waiters));
        Ok(replicas)
    }

    pub(crate) fn urls(&self) -> Vec<String> {
        self.by_url.iter().map(|(url, _)| url.clone()).collect()
    }

    pub(crate) fn timeout_error() -> Error {
        Error::unavailable("the replicas did not answer in time; try again")
    }

    /// A client with this cache's token, which fails over between the replicas.
    pub(crate) fn client(&self) -> Client {
        self.failover.preferring(&self.by_url[*self.leader.borrow()].0)
    }

    /// A client with the caller's token, so that the replicas charge and authorize the caller.
    pub(crate) fn client_for(&self, caller: &Caller) -> Result<Client> {
        self.client().with_token(&caller.token)
    }

    /// A client for each replica alone: the leader first, and replicas that are slow or down last.
    pub(crate) fn leader_first(&self) -> Vec<&Client> {
        let mut clients: Vec<_> = self.by_url.iter().map(|(_, client)| client).collect();
        clients.rotate_left(*self.leader.borrow());
        clients.sort_by_cached_key(|client| (client.is_cut_off(), client.is_slow()));
        clients
    }

    /// A client that spreads its requests over the followers, and tries the leader last.
    pub(crate) fn followers_first(&self) -> Client {
        self.failover.sparing(&self.by_url[*self.leader.borrow()].0)
    }

    /// Changes when another replica takes the lead.
    pub(crate) fn leader(&self) -> watch::Receiver<usize> {
        self.leader.subscribe()
    }

    async fn find_leader(self: Arc<Self>) {
        loop {
            let statuses = join_all(self.by_url.iter().map(|(_, client)| client.status())).await;
            let claims = statuses.into_iter().enumerate().filter_map(|(at, status)| {
                status.ok().filter(|it| it.role == NodeRole::Leader).map(|it| (it.head, at))
            });
            // A deposed leader may not know it yet, but it falls behind.
            if let Some((_, at)) = claims.max() {
                self.leader.send_if_modified(|leader| std::mem::replace(leader, at) != at);
            }
            sleep(LEADER_POLL_INTERVAL).await;
        }
    }

    /// A head that covers every land acknowledged before this call.
    pub(crate) async fn confirmed_head(&self) -> Result<Seq> {
        let (waiter, answer) = oneshot::channel();
        let full = |_| Error::overloaded("too many wait for a confirmed head; try again");
        self.confirmations.try_send(waiter).map_err(full)?;
        let answer = timeout(UPSTREAM_TIMEOUT, answer).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| Err(Self::timeout_error()))
    }

    /// Waiters share a request only if it starts after all of them have asked. One that is already
    /// under way could miss a land that was acknowledged since.
    async fn confirm_heads(self: Arc<Self>, mut waiters: mpsc::Receiver<Waiter>) {
        let permits = Arc::new(Semaphore::new(CONFIRMATIONS_AT_ONCE));
        loop {
            let permit = permits.clone().acquire_owned().await.expect("it is never closed");
            let mut batch = Vec::new();
            waiters.recv_many(&mut batch, CONFIRMATION_WAITERS_MAX).await;
            let client = self.client();
            tokio::spawn(async move {
                let head = timeout(UPSTREAM_TIMEOUT, client.quorum_head()).await;
                let head = head.unwrap_or_else(|_| Err(Self::timeout_error()));
                let head = head.map_err(hide_own_token_error);
                batch.into_iter().for_each(|waiter| drop(waiter.send(head.clone())));
                drop(permit);
            });
        }
    }
}

/// Rewrites the error of a request that used this cache's own token. The caller's token is valid, so
/// the caller must not be told that it is unauthenticated.
pub(crate) fn hide_own_token_error(error: Error) -> Error {
    if error.code != ErrorCode::Unauthenticated {
        return error;
    }
    Error::unavailable(
        "the replicas refuse this cache's own token; use another cache, and have an operator put \
         a new one in its `token_file`",
    )
}
