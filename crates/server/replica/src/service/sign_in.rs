//! The replica as the host of sign-ins.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use trunkline_admission::Budget;
use trunkline_auth::SigningKey;
use trunkline_consensus::Consensus;
use trunkline_model::Actor;
use trunkline_policy::Policies;
use trunkline_protocol::{Result, Revocations};
use trunkline_repo::ReadService;
use trunkline_sign_in::SignIn;
use trunkline_sign_in::service::{self, Host, Work};
use trunkline_state::Refusal;

use super::{Replica, admin, disk_error, token_list};
use crate::feature_level::BASE_LEVEL;
use crate::state::refusal_error;

/// Runs for as long as it is polled.
pub(super) async fn keep_current(replica: Replica) {
    let recording = async {
        // The raise to this level fills in the rows that the recording reads.
        replica.state.reach(|info| info.feature_level >= BASE_LEVEL).await;
        service::record_settings(&replica.sign_in_host()).await
    };
    tokio::join!(recording, replica.sign_in.keep_current());
}

impl Replica {
    pub(super) fn sign_in_host(&self) -> Arc<dyn Host> {
        Arc::new(self.clone())
    }

    /// Begins no more renewals of sign-ins, and waits until the running ones are in the log.
    pub async fn finish_renewals(&self) {
        self.sign_in.finish_renewals().await
    }
}

#[async_trait]
impl Host for Replica {
    fn name(&self) -> &str {
        &self.name
    }

    fn sign_in(&self) -> &SignIn {
        &self.sign_in
    }

    fn log(&self) -> &Consensus {
        &self.log
    }

    fn key(&self) -> &SigningKey {
        &self.key
    }

    fn next_serial(&self) -> u64 {
        admin::next_serial(self)
    }

    fn known_revocations(&self) -> Result<Arc<Revocations>> {
        ReadService::known_revocations(self)
    }

    fn policies(&self) -> Arc<Policies> {
        self.state.policies().1
    }

    fn check_subject(&self, subject: &str) -> Result<()> {
        admin::check_subject(subject)
    }

    async fn token_actors(&self) -> Result<Vec<Actor>> {
        let tokens = self
            .compute(&Budget::unlimited(), |replica, live| token_list::actors(replica, live))
            .await?;
        Ok(tokens.into_iter().map(|token| token.actor).collect())
    }

    async fn run(&self, work: Work) -> Result<()> {
        self.state.read(|live| work(live)).await.map_err(disk_error)
    }

    async fn confirm(&self) -> Result<()> {
        Replica::confirm(self).await
    }

    async fn propose(&self, entry: Bytes) -> Result<()> {
        Replica::propose(self, entry).await.map(drop)
    }

    async fn propose_name(&self, entry: Bytes) -> Result<bool> {
        match self.propose_slow(entry, Default::default()).await? {
            Ok(_) => Ok(true),
            Err(Refusal::NameHeld) => Ok(false),
            Err(refusal) => Err(refusal_error(refusal)),
        }
    }
}
