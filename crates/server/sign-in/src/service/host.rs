//! What sign-ins need of the replica that they run on.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::oneshot;
use trunkline_auth::SigningKey;
use trunkline_consensus::Consensus;
use trunkline_model::Actor;
use trunkline_policy::Policies;
use trunkline_protocol::{Result, Revocations};
use trunkline_state::Tables;

use crate::SignIn;

/// Blocking work on the replicated state.
pub type Work = Box<dyn FnOnce(&dyn Tables) -> io::Result<()> + Send>;

pub(super) type Replica = Arc<dyn Host>;

/// A replica, as sign-ins see it.
#[async_trait]
pub trait Host: Send + Sync {
    /// The replica's name among the log's members.
    fn name(&self) -> &str;

    /// The ways to sign in that the replica's settings offer.
    fn sign_in(&self) -> &SignIn;

    /// Tells who leads, and carries questions to the other replicas.
    fn log(&self) -> &Consensus;

    /// Signs tokens.
    fn key(&self) -> &SigningKey;

    /// The serial of a token that is signed now.
    fn next_serial(&self) -> u64;

    /// Fails if the replica has no recent news of them.
    fn known_revocations(&self) -> Result<Arc<Revocations>>;

    /// The policies at the head.
    fn policies(&self) -> Arc<Policies>;

    /// Fails unless an administrator could bind this subject to a name.
    fn check_subject(&self, subject: &str) -> Result<()>;

    /// Who holds the tokens that the log lists.
    async fn token_actors(&self) -> Result<Vec<Actor>>;

    /// Runs `work` on a worker thread.
    async fn run(&self, work: Work) -> Result<()>;

    /// Returns once the state holds all that was acknowledged before the call.
    async fn confirm(&self) -> Result<()>;

    /// Proposes one entry to the log.
    async fn propose(&self, entry: Bytes) -> Result<()>;

    /// Like [`Self::propose`], for an entry that takes a name. Gives false if somebody else holds that name.
    async fn propose_name(&self, entry: Bytes) -> Result<bool>;
}

impl dyn Host {
    /// Like [`Host::run`], for work that has a result.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Tables) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, mut result) = oneshot::channel();
        self.run(Box::new(|live| work(live).map(|value| drop(sender.send(value))))).await?;
        Ok(result.try_recv().expect("work that has succeeded has sent its result"))
    }
}
