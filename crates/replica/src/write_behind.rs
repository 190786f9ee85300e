//! Moves the contents that rode in the log to the blob store. The leader does it.
//!
//! Parcels are put in order, many at once, and a mark is logged only for parcels of which every put
//! has succeeded. Puts and marks can both be repeated, so a new leader starts at the last mark.

use std::io;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use metrics::counter;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use trunkline_consensus::Role;
use trunkline_model::Object;
use trunkline_store::BlobStore;
use trunkline_trunk::{Command, Ledger, Parcel, ParcelNumber};

use crate::database::damaged;
use crate::service::Replica;
use crate::state::{Live, State};

/// Puts are started in groups, this many ahead of the oldest that has not finished. With the two
/// bounds of a group, that is far more than the store takes at once, so one stall holds up nothing.
const GROUPS_AT_ONCE: usize = 48;
const GROUP_OBJECTS: usize = 32;
const GROUP_BYTES: usize = 512 << 10;
/// A mark's cost to apply follows the objects that it drops, so it covers at most this many groups.
const GROUPS_A_MARK: usize = 64;
/// Also how long the newest contents stay on the replicas, where caches look for them first.
const MARK_DELAY: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Whole parcels that follow each other.
struct Group {
    objects: Vec<Object>,
    through: ParcelNumber,
}

/// Runs for as long as it is polled.
pub(crate) async fn keep_storing(replica: Replica) {
    let mut status = replica.log.status();
    while status.wait_for(|status| status.role == Role::Leader).await.is_ok() {
        let deposed = async { status.wait_for(|status| status.role != Role::Leader).await.is_ok() };
        tokio::select! {
            _ = deposed => {}
            Err(cause) = store_and_mark(&replica) => {
                tracing::warn!(%cause, "write-behind cannot read the state; trying again");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn store_and_mark(replica: &Replica) -> io::Result<()> {
    let stored = groups(replica.state.clone())
        .map_ok(|group| {
            let put = AbortOnDropHandle::new(tokio::spawn(put(replica.store.clone(), group)));
            async { Ok(put.await?) }
        })
        .try_buffered(GROUPS_AT_ONCE);
    let mut runs =
        std::pin::pin!(tokio_stream::StreamExt::chunks_timeout(stored, GROUPS_A_MARK, MARK_DELAY));
    while let Some(run) = runs.next().await {
        let through = run.into_iter().try_fold(0, |_, through| through)?;
        while let Err(cause) = replica.propose(Command::StoredThrough(through).encode()).await {
            tracing::debug!(%cause, "the log did not take a mark");
            sleep(RETRY_PAUSE).await;
        }
    }
    Ok(())
}

/// Every parcel after the last mark, as it arrives.
fn groups(state: State) -> impl Stream<Item = io::Result<Group>> {
    let start = state.ledger().backlog.stored_through;
    stream::try_unfold((state, start), |(state, after)| async move {
        state.reach(|ledger| ledger.backlog.last > after).await;
        let group = state.read(move |live| read_group(live, after)).await?;
        let through = group.through;
        Ok(Some((group, (state, through))))
    })
}

fn read_group(live: &Live, after: ParcelNumber) -> io::Result<Group> {
    let backlog = Ledger::read(live)?.backlog;
    if backlog.last <= after {
        return Err(io::Error::other("the state went back"));
    }
    let mut group = Group { objects: Vec::new(), through: after.max(backlog.stored_through) };
    let mut bytes = 0;
    while group.through < backlog.last && group.objects.len() < GROUP_OBJECTS && bytes < GROUP_BYTES
    {
        group.through += 1;
        let Some(parcel) = Parcel::read(live, group.through)? else {
            // An earlier leader's mark may have come in meanwhile. Nothing else removes a parcel.
            if Ledger::read(live)?.backlog.stored_through < group.through {
                return Err(live.fail(damaged(format!("parcel {} is lost", group.through))));
            }
            continue;
        };
        for id in parcel.objects {
            if let Some(object) = live.unstored(id)? {
                bytes += object.packed().len();
                group.objects.push(object);
            }
        }
    }
    Ok(group)
}

/// Returns once the store holds all of the group, however long that takes.
async fn put(store: BlobStore, group: Group) -> ParcelNumber {
    while let Err(cause) = store.put_all(group.objects.clone()).await {
        counter!("trunkline_write_behind_failures_total").increment(1);
        tracing::debug!(%cause, "contents stay on the replicas until the blob store takes them");
        sleep(RETRY_PAUSE).await;
    }
    group.through
}
