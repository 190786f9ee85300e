//! Keeps a copy of each revocation in the blob store, which outlives an accepted loss of data.
//!
//! Each copy is named after the revocation's serial, and holds the revoked name. A copy never
//! changes, and applying one again does no harm. After a loss, a replica lets nobody in until the
//! log holds them all again.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;
use trunkline_protocol::{Error, Result, Revocations};
use trunkline_state::Command;

use super::{Replica, log_error};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// No token has this name. It is revoked through the number of an era once the log holds all the
/// stored revocations, which every version of the program can apply.
const COMPLETE_MARK: &str = "";

fn folder(replica: &Replica) -> String {
    format!("revocations/{}", replica.key.trunk())
}

/// Stores the copy of a revocation that the log holds already.
pub(super) async fn store(replica: &Replica, name: String, through: u64) -> Result<()> {
    let key = format!("{}/{through}", folder(replica));
    replica.store.put_named(&key, name.into()).await.map_err(|cause| {
        Error::unavailable(format!(
            "the name is revoked, but a loss of data could undo that, because the blob store has \
             failed ({cause}); revoke it again"
        ))
    })
}

/// The stored revocations, apart from those that this replica's state is seen to hold.
pub(super) async fn read_missing(replica: &Replica) -> Result<Revocations> {
    let failed = |cause| {
        Error::unavailable(format!("cannot read the revocations in the blob store: {cause}"))
    };
    let (folder, known) = (folder(replica), replica.state.progress().revocations);
    let known_serials = HashSet::<_>::from_iter(known.0.values());
    let keys = replica.store.list_named(&folder).await.map_err(failed)?;
    let mut serials = Vec::from_iter(keys.iter().filter_map(|key| key.parse::<u64>().ok()));
    serials.sort();
    let mut missing = Revocations::default();
    for through in serials.into_iter().filter(|serial| !known_serials.contains(serial)) {
        let name = replica.store.get_named(&format!("{folder}/{through}")).await.map_err(failed)?;
        let name = name.map(|name| String::from_utf8_lossy(&name).into_owned());
        missing.0.extend(name.filter(|name| !known.voids(name, through)).zip(Some(through)));
    }
    Ok(missing)
}

/// The state's revocations, unless an accepted loss may have left them incomplete.
pub(super) fn if_complete(replica: &Replica) -> Option<Arc<Revocations>> {
    // The log is closed for a moment when a leader steps down, and reads must go on meanwhile.
    if let Ok(era) = replica.known_era() {
        replica.last_seen_era.store(era, Ordering::Release);
    }
    let era = replica.last_seen_era.load(Ordering::Acquire);
    let revocations = replica.state.progress().revocations;
    (era == 0 || revocations.voids(COMPLETE_MARK, era)).then_some(revocations)
}

/// Runs for as long as the replica does. It is idle except just after an accepted loss.
pub(super) async fn keep_complete(replica: Replica) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_ready = replica.log.status().borrow().role.is_ready();
        if is_ready
            && if_complete(&replica).is_none()
            && let Err(error) = complete(&replica).await
        {
            tracing::debug!(%error, "the stored revocations will be read again");
        }
    }
}

async fn complete(replica: &Replica) -> Result<()> {
    let era = replica.log.era().await.map_err(log_error)?;
    let missing = read_missing(replica).await?.0;
    for (name, through) in missing.into_iter().chain([(COMPLETE_MARK.into(), era)]) {
        replica.propose(Command::Revoke { name, through }.encode()).await?;
    }
    Ok(())
}
