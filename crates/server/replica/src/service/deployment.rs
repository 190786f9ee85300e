//! Tells this cluster from any other deployment of the folder that `init` wrote.
//!
//! Two deployments have the same trunk id and signing key, but each has its own revocations. So a
//! cluster revokes a random name, its mark, and each token that it creates names that mark. As a
//! revocation, the mark reaches every node, and suits every version.

use std::collections::HashSet;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};
use trunkline_protocol::{Error, Result, Revocations, new_retry_id};
use trunkline_state::Command;

use super::{Replica, stored_revocations};

/// Tokens must be created while the blob store is down, too.
const STORE_WAIT: Duration = Duration::from_secs(1);

/// The marks that this process has copied to the blob store.
#[derive(Default)]
pub(super) struct StoredMarks(Mutex<HashSet<String>>);

/// The marks for the new token with this serial. The first token adds one.
pub(super) async fn marks(replica: &Replica, serial: u64) -> Result<Vec<String>> {
    let (began, mut stored) = (Instant::now(), replica.stored_marks.0.lock().await);
    if replica.state.progress().revocations.deployment_marks().next().is_none() {
        let random = u128::from_le_bytes(new_retry_id().0) as u64;
        let name = format!("{}{random:016x}", Revocations::DEPLOYMENT_PREFIX);
        replica.propose(Command::Revoke { name, through: serial }.encode()).await?;
        replica.confirm().await?;
    }
    let (revocations, mut names) = (replica.state.progress().revocations, Vec::new());
    for (name, through) in revocations.deployment_marks() {
        // If the copy fails, the next token makes up for it.
        if !stored.contains(name) {
            let copy = stored_revocations::store(replica, name.clone(), *through);
            let is_stored = matches!(timeout_at(began + STORE_WAIT, copy).await, Ok(Ok(())));
            stored.extend(is_stored.then(|| name.clone()));
        }
        names.push(name.clone());
    }
    // The state is empty for a moment while a replica is rebuilt.
    match names.is_empty() {
        true => Err(Error::unavailable("this replica is recovering; try again")),
        false => Ok(names),
    }
}
