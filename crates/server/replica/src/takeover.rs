//! What the survivor of an accepted loss of data does to found the new trunk.
//!
//! The log's module `succession` runs this. The new trunk has a new signing key, so no earlier token
//! works on it. The state first takes in the blob store's copies of the purges and revocations
//! that only the lost replicas held, so that no secret returns and no retired node is waited for.

use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use trunkline_consensus::{Member, Position, Takeover, Witness};
use trunkline_model::TrunkId;
use trunkline_protocol::{AuditEntry, AuditKind, Revocations};
use trunkline_state::{Command, PURGE_FEATURE_LEVEL};
use trunkline_store::ownership::claims::collected_before;
use trunkline_store::{ClusterStores, StoredRevocations};

use crate::feature_level::BASE_LEVEL;
use crate::{State, StoreWitness};

/// Stands for the owner of the cluster folder in the audit stream.
const ACTOR: &str = "cluster accept-data-loss";

/// Closes the earlier trunks in the blob store, and prepares their state for the new trunk.
#[derive(Clone)]
pub struct TrunkTakeover {
    earlier_trunks: Vec<TrunkId>,
    members: Vec<Member>,
    state: State,
    stores: ClusterStores,
    runtime: Handle,
}

impl TrunkTakeover {
    /// Its requests run on the current runtime, so that the store's connections stay off the log's.
    pub fn new(
        earlier_trunks: Vec<TrunkId>,
        members: Vec<Member>,
        state: State,
        stores: ClusterStores,
    ) -> Self {
        TrunkTakeover { earlier_trunks, members, state, stores, runtime: Handle::current() }
    }

    fn audit_event(&self) -> Option<Command> {
        let kind = AuditKind::TrunkForgotten { trunk: self.earlier_trunks.last()?.to_string() };
        let entry = AuditEntry { time: trunkline_auth::now(), by: ACTOR.into(), kind };
        Some(Command::Audited {
            entry: entry.into(),
            command: Command::Noop.encode(),
            retry_id: None,
        })
    }

    async fn close(self) -> io::Result<Vec<Bytes>> {
        let (known, mut commands) = (self.state.progress().revocations, Vec::new());
        let event = self.audit_event();
        // An older copy of a store would lack revocations, and the real store would stay open.
        self.stores.check_is_current().await.map_err(io::Error::other)?;
        let store = self.stores.blobs();
        let mut first_kept = 0;
        for trunk in self.earlier_trunks {
            // A replica that returns with the old keys then starts no more. A node that runs with them
            // gets no more news of revocations, and stops serving when its lease ends.
            StoreWitness::new(store.clone(), trunk).add_commit(Position::CLOSED).await?;
            let copies = StoredRevocations::new(store.clone(), trunk);
            let Revocations(missing, tombstones) =
                copies.close(&known).await.map_err(io::Error::other)?;
            let kept = collected_before(store, trunk).await.map_err(io::Error::other)?;
            first_kept = first_kept.max(kept);
            for tombstone in tombstones.iter() {
                commands.push(Command::RaiseFeatureLevel(PURGE_FEATURE_LEVEL));
                commands.push(Command::RestoreTombstone(Box::new(tombstone.clone())));
            }
            commands.extend(
                missing.into_iter().map(|(name, through)| Command::Revoke { name, through }),
            );
        }
        // The store may have been swapped meanwhile.
        self.stores.check_is_current().await.map_err(io::Error::other)?;
        // Numbers of lands and versions may have been lost, exactly as if a backup had been restored.
        commands.push(Command::RaiseFeatureLevel(BASE_LEVEL));
        commands.push(Command::FinishRestore);
        // Otherwise drafts whose contents the lost replicas have deleted would be live again.
        commands.extend(self.state.info().ticks_to_close_before(first_kept).map(Command::Tick));
        commands.extend(event);
        Ok(commands.into_iter().map(|command| command.encode()).collect())
    }
}

#[async_trait]
impl Takeover for TrunkTakeover {
    fn members(&self) -> &[Member] {
        &self.members
    }

    async fn close_earlier_clusters(&self) -> io::Result<Vec<Bytes>> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().close())).await?
    }
}

impl fmt::Debug for TrunkTakeover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("TrunkTakeover").field(&self.earlier_trunks).finish()
    }
}
