//! Tests whether a replica could do a leader's work.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use minicbor::{Decode, Encode};
use tokio::time::{Instant, timeout_at};

use crate::node::Node;
use crate::peer::{Lane, Request, Response};
use crate::types::{ReplicaId, is_quorum};
use crate::{Error, Member};

/// The time that a replica gets to show that it could take over the lead.
const HEIR_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader gets longer than its heir, so that equally slow replicas do not pass the lead around.
const LEADER_TIMEOUT: Duration = Duration::from_secs(4);
/// More than a jumbo frame, since a route with a wrong MTU still carries small messages.
static PADDING: [u8; 10 << 10] = [0; 10 << 10];

/// The work that a leader does on top of the log. Each method may hang, and is then cancelled.
#[async_trait]
pub trait Duties: Send + Sync + 'static {
    /// Returns once the threads that do this work have run.
    async fn probe_threads(&self);

    /// Whether this replica can store contents. A leader is asked every second.
    async fn can_store(&self, is_leader: bool) -> bool;

    /// A command that the log must hold before a member is admitted at a new address.
    fn command_before_move(&self, _member: &Member) -> Option<Bytes> {
        None
    }
}

/// How much of a leader's work a replica can do. More compares as greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) enum Ability {
    /// No majority can both call it and be called by it.
    #[n(3)]
    Disconnected,
    #[n(0)]
    ThreadsHang,
    /// It cannot store contents, or cannot read the old entries that a follower needs.
    #[n(1)]
    CannotStore,
    #[n(2)]
    Full,
}

impl Node {
    pub(crate) async fn test_ability(&self, is_leader: bool) -> Ability {
        let deadline = Instant::now() + if is_leader { LEADER_TIMEOUT } else { HEIR_TIMEOUT };
        let is_connected = timeout_at(deadline, self.is_connected());
        match join(is_connected, self.test_duties(is_leader, deadline)).await {
            (Ok(true), ability) if self.disk().is_some_and(|disk| disk.log.has_hanging_read()) => {
                ability.min(Ability::CannotStore)
            }
            (Ok(true), ability) => ability,
            _ => Ability::Disconnected,
        }
    }

    /// Whether large calls pass both ways between this replica and a majority.
    async fn is_connected(&self) -> bool {
        let Some(disk) = self.disk() else { return false };
        let me = &(disk.id, self.config.me.address.clone());
        let probe = |(id, address): (ReplicaId, String)| async move {
            self.probe(id, &address, Some(me.clone())).await.ok().map(|_| id)
        };
        let mut answers = FuturesUnordered::from_iter(disk.other_voters().into_iter().map(probe));
        let (membership, mut connected) = (disk.membership(), vec![disk.id]);
        while !is_quorum(&membership, |id| connected.contains(&id)) {
            let Some(answer) = answers.next().await else { return false };
            connected.extend(answer);
        }
        true
    }

    async fn probe(
        &self,
        to: ReplicaId,
        address: &str,
        call_back: Option<(ReplicaId, String)>,
    ) -> Result<Response, Error> {
        let request = Request::Probe { to, padding: Bytes::from_static(&PADDING), call_back };
        self.peers.call(address, Lane::Probes, &request).await
    }

    pub(crate) async fn answer_probe(
        &self,
        to: ReplicaId,
        call_back: Option<(ReplicaId, String)>,
    ) -> Result<Response, Error> {
        self.session()?.expect_addressed_to(to)?;
        match call_back {
            Some((caller, address)) => self.probe(caller, &address, None).await,
            None => Ok(Response::Done),
        }
    }

    async fn test_duties(&self, is_leader: bool, deadline: Instant) -> Ability {
        let Some(duties) = self.duties.get() else { return Ability::Full };
        if timeout_at(deadline, duties.probe_threads()).await.is_err() {
            return Ability::ThreadsHang;
        }
        match timeout_at(deadline, duties.can_store(is_leader)).await {
            Ok(true) => Ability::Full,
            _ => Ability::CannotStore,
        }
    }
}
