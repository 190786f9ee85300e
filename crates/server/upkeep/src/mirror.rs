//! Gives each of two blob stores what only the other holds. The leader does it.
//!
//! New contents reach both stores through write-behind and [`read_back`](crate::read_back). This module is for a store
//! that is new, or that was away for longer than the replicas could keep its contents. It compares the
//! stores' listings, so it needs to know nothing of lands or drafts.
//!
//! After a comparison it leaves a *stamp* in each store. The stamp names the
//! [last batch](trunkline_state::RetainedTotals::last_single_copy) that the comparison has covered.
//! While both stamps name the state's batch, every content is on the replicas or in both stores.
//!
//! An older copy of a store has a good stamp too. So each store also has a *horizon*, the last batch that
//! was read back from it. A store whose horizon is behind loses its stamp.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, ready, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use metrics::{Gauge, counter, gauge};
use tokio::time::sleep;
use trunkline_model::ObjectId;
use trunkline_protocol::{Error, Result, new_retry_id};
use trunkline_state::{
    Command, RetainedNumber, StagedReceipt, StateInfo, Tables, disk_error, unstored_object,
};
use trunkline_store::ownership::partners::{note_partners, pair_id};
use trunkline_store::{self as store, Area, BlobStore, Section};

use crate::host::Replica;
use crate::retention::{find_lost, keep_time, sync_time, will_be_stored};
use crate::seals;
use crate::witness::POINTERS;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How often the leader checks the stamps and the records, unless `stored_keep_s` is shorter.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Together these bound a comparison to 256 objects of up to 1 MiB in memory.
const SECTIONS_AT_ONCE: usize = 4;
const BATCH_OBJECTS: usize = 64;

/// A repeated put may arrive after a later one. So a horizon is kept under one of several names, which its
/// batch chooses.
const HORIZON_NAMES: u64 = 64;
/// A section that cannot be completed is tried again after pauses that double up to this.
const SECTION_PAUSE_MAX: Duration = Duration::from_secs(8);

type Pair = [BlobStore; 2];

/// The gauge from which `cluster status` learns how many copies there are. It shows 2 only from a
/// check of the stamps until that check is outdated, or the lead ends.
struct Copies(Gauge);

impl Copies {
    fn report(&self, are_in_both: bool) {
        self.0.set(if are_in_both { 2 } else { 1 });
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        self.0.set(0);
    }
}

/// Runs for as long as it is polled.
pub(crate) async fn keep_matching(replica: &Replica) {
    let Ok(pair) = Pair::try_from(replica.store().each()) else { return };
    let copies = Copies(gauge!("trunkline_content_copies"));
    copies.report(false);
    // A new leader may not have applied the last releases yet.
    while replica.confirm().await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
    loop {
        let batch = replica.info().retained().last_single_copy();
        let is_outdated = move |now: &StateInfo| now.retained().last_single_copy() != batch;
        tokio::select! {
            biased;
            _ = replica.reach(is_outdated) => copies.report(false),
            () = keep_checking(replica, &pair, batch, &copies) => {}
        }
    }
}

async fn keep_checking(replica: &Replica, pair: &Pair, batch: RetainedNumber, copies: &Copies) {
    loop {
        let pause = match check(replica, pair, batch, copies).await {
            Ok(()) => keep_time(replica).clamp(RETRY_PAUSE, CHECK_INTERVAL),
            Err(cause) => {
                tracing::debug!(%cause, "cannot compare the blob stores; trying again");
                RETRY_PAUSE
            }
        };
        sleep(pause).await;
    }
}

async fn check(
    replica: &Replica,
    pair: &Pair,
    batch: RetainedNumber,
    copies: &Copies,
) -> Result<()> {
    let name = stamp_name(replica);
    let stamps = join(read_stamp(replica, &pair[0]), read_stamp(replica, &pair[1])).await;
    let location = format!(" at {:016x}", replica.store().location());
    let names_these_stores = |stamp: &Option<Bytes>| {
        stamp.as_ref().is_some_and(|stamp| stamp.ends_with(location.as_bytes()))
    };
    let mut are_matched = match &stamps {
        // Equal stamps would show that both settings lead to one store.
        (Ok(first), Ok(second)) => {
            first != second
                && comparison_id(first, batch)
                    .is_some_and(|id| Some(id) == comparison_id(second, batch))
        }
        // Only its location shows that the silent store is the one that was compared.
        (Ok(stamp), Err(_)) | (Err(_), Ok(stamp)) => {
            comparison_id(stamp, batch).is_some() && names_these_stores(stamp)
        }
        (Err(cause), Err(_)) => return Err(cause.clone()),
    };
    copies.report(are_matched);
    let stamps = [stamps.0?, stamps.1?];
    for store in pair {
        store.check_guards().await?;
        replica.stores().check_is_not_retired(store).await?;
    }
    if are_matched && !stamps.iter().all(names_these_stores) {
        // The same stores have new addresses, which needs no comparison.
        for (store, stamp) in pair.iter().zip(stamps) {
            let old = String::from_utf8_lossy(stamp.as_deref().unwrap_or_default());
            let comparison = old.split(" at ").next().unwrap_or_default();
            store.put_named(&name, format!("{comparison}{location}").into()).await?;
        }
    }
    // No stamp shows that somebody has deleted objects, so the listings are compared once a week.
    let (week_name, week) = (format!("{name}.week"), replica.info().week().to_string());
    let is_due = pair[0].get_named(&week_name).await?.is_none_or(|compared_in| compared_in != week);
    if are_matched && is_due {
        are_matched = are_equal(replica, pair).await?;
        copies.report(are_matched);
    }
    replica.request_erasure_if_older().await;
    if !are_matched {
        replica.request_erasure();
        // A stamp from an earlier partner must not vouch for this one, should this one go down.
        try_join(pair[0].put_named(&name, Bytes::new()), pair[1].put_named(&name, Bytes::new()))
            .await?;
    }
    copy_records(replica, pair).await?;
    if !are_matched {
        copy_objects_until_equal(replica, pair).await;
        for store in pair {
            if read_stamp(replica, store).await?.is_none() {
                return Err(Error::unavailable("a blob store has gone back during the comparison"));
            }
        }
        let id = u128::from_le_bytes(new_retry_id().0);
        for (index, store) in pair.iter().enumerate() {
            store.put_named(&name, format!("{batch} {id:032x} {index}{location}").into()).await?;
        }
        tracing::info!("both blob stores hold every content");
        copies.report(true);
    }
    if is_due {
        pair[0].put_named(&week_name, week.into()).await?;
    }
    Ok(())
}

fn stamp_name(replica: &Replica) -> String {
    format!("mirror/{}", replica.trunk_id())
}

async fn read_stamp(replica: &Replica, store: &BlobStore) -> Result<Option<Bytes>> {
    raise_horizon(replica, store, 0).await?;
    Ok(store.get_named(&stamp_name(replica)).await?)
}

/// Raises one store's horizon to at least `wanted`. It first deletes the stamp of an older copy.
pub(crate) async fn raise_horizon(
    replica: &Replica,
    store: &BlobStore,
    wanted: RetainedNumber,
) -> Result<()> {
    let dropped = replica.info().retained().released_through;
    let name_for = |batch| format!("{}.horizon-{}", stamp_name(replica), batch % HORIZON_NAMES);
    let text = store.get_named(&name_for(dropped)).await?.unwrap_or_default();
    let is_behind = String::from_utf8_lossy(&text).parse().unwrap_or(0) < dropped;
    if is_behind {
        store.delete_named(&stamp_name(replica)).await?;
    }
    if is_behind || wanted > dropped {
        let horizon = wanted.max(dropped);
        store.put_named(&name_for(horizon), horizon.to_string().into()).await?;
    }
    Ok(())
}

/// The random number that the two stamps of one comparison share, if it has covered this batch.
fn comparison_id(stamp: &Option<Bytes>, batch: RetainedNumber) -> Option<&[u8]> {
    stamp.as_ref()?.strip_prefix(format!("{batch} ").as_bytes())?.split(|byte| *byte == b' ').next()
}

/// Lets the stores name each other, and then records them in the log.
///
/// Until then a revocation needs both stores of the replica that writes it, which may still have an
/// earlier configuration. All earlier revocations are in these stores before any node may rely on them.
async fn make_partners(replica: &Replica, pair: &Pair) -> Result<()> {
    let (trunk, recorded) = (replica.trunk_id(), replica.info().store_pair);
    if recorded.is_some() {
        if pair_id(replica.store(), trunk).await? == recorded {
            return Ok(());
        }
        replica.propose(Command::RecordStorePair(None).encode()).await?;
        replica.confirm().await?;
    }
    for store in pair {
        replica.fill_revocations(store).await?;
    }
    let new_id = || u128::from_le_bytes(new_retry_id().0) as u64;
    note_partners(replica.store(), trunk, new_id).await?;
    let record = Command::RecordStorePair(pair_id(replica.store(), trunk).await?);
    replica.propose(record.encode()).await
}

/// Copies the guard's records and the revocations. None of them ever changes.
async fn copy_records(replica: &Replica, pair: &Pair) -> Result<()> {
    make_partners(replica, pair).await?;
    for store in pair {
        seals::seal_if_missed(replica, store).await?;
    }
    for kind in ["positions", "revocations"] {
        let folder = format!("{kind}/{}", replica.trunk_id());
        let (first, second) =
            try_join(pair[0].list_named(&folder), pair[1].list_named(&folder)).await?;
        for (source, target, names) in differences(pair, [first, second]) {
            // An older pointer in the place of a lost one would hide the loss.
            for name in names.into_iter().filter(|name| !POINTERS.contains(&name.as_str())) {
                let name = format!("{folder}/{name}");
                if let Some(record) = source.get_named(&name).await? {
                    target.put_named(&name, record).await?;
                }
            }
        }
    }
    Ok(())
}

/// For each direction, the store to copy from, the store to copy to, and what only the former lists.
fn differences<T: Ord + Clone>(
    pair: &Pair,
    listings: [Vec<T>; 2],
) -> [(&BlobStore, &BlobStore, Vec<T>); 2] {
    let listings = listings.map(BTreeSet::from_iter);
    [(0, 1), (1, 0)].map(|(from, to)| {
        (&pair[from], &pair[to], listings[from].difference(&listings[to]).cloned().collect())
    })
}

/// A store may lose what it has just acknowledged, also to an earlier leader. So a section is finished
/// by a pass that begins well after every copy, and finds nothing to do. A failure or a difference has
/// only its own section compared again, or else a busy cluster might never get through all of them.
async fn copy_objects_until_equal(replica: &Replica, pair: &Pair) {
    let mut unfinished =
        Vec::from_iter(sections(replica).into_iter().map(|section| (section, false)));
    let mut pause = Duration::ZERO;
    loop {
        let compare = |(section, was_compared)| async move {
            match compare_section(replica, pair, section, OnDifference::Copy).await {
                Ok(Pass::BothEmpty) => None,
                Ok(Pass::Equal) if was_compared => None,
                Ok(_) => Some((section, true)),
                Err(cause) => {
                    tracing::debug!(%cause, ?section, "cannot compare a section; trying again");
                    Some((section, was_compared))
                }
            }
        };
        let passes = stream::iter(unfinished).map(compare).buffer_unordered(SECTIONS_AT_ONCE);
        unfinished = passes.filter_map(ready).collect().await;
        if unfinished.is_empty() {
            return;
        }
        sleep(sync_time(replica).max(pause)).await;
        pause = (2 * pause).clamp(RETRY_PAUSE / 4, SECTION_PAUSE_MAX);
        // A damaged content keeps this loop going until an operator has repaired it.
        copy_records(replica, pair).await.ok();
    }
}

pub(crate) fn sections(replica: &Replica) -> Vec<Section> {
    let staging = replica.info().open_weeks().map(Section::Staging);
    (0..=u8::MAX).map(Section::Permanent).chain(staging).collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    BothEmpty,
    Equal,
    Different,
}

#[derive(Clone, Copy, PartialEq)]
enum OnDifference {
    Copy,
    Stop,
}

async fn are_equal(replica: &Replica, pair: &Pair) -> Result<bool> {
    stream::iter(sections(replica))
        .map(|section| compare_section(replica, pair, section, OnDifference::Stop))
        .buffer_unordered(SECTIONS_AT_ONCE)
        .try_all(|pass| ready(pass != Pass::Different))
        .await
}

async fn compare_section(
    replica: &Replica,
    pair: &Pair,
    section: Section,
    on_difference: OnDifference,
) -> Result<Pass> {
    let (first, second) =
        try_join(pair[0].list_objects(section), pair[1].list_objects(section)).await?;
    if first.is_empty() && second.is_empty() {
        return Ok(Pass::BothEmpty);
    }
    let (area, mut pass) = (section.area(), Pass::Equal);
    for (source, target, mut ids) in differences(pair, [first, second]) {
        let tombstones = replica.tombstones();
        ids.retain(|id| !tombstones.covers(*id));
        let released = replica.read(move |live| without_pending(live, area, ids));
        for batch in released.await.map_err(disk_error)?.chunks(BATCH_OBJECTS) {
            // An object may have reached both stores between the two listings.
            let missing = find_lost(target, area, batch.to_vec()).await?;
            let mut objects = Vec::new();
            for (_, answer) in source.get_all_in(area, missing).concat().await {
                match answer {
                    Ok(object) => objects.extend(object),
                    // The store's client has logged and counted the damage, and only a restore repairs it.
                    Err(store::Error::Damaged(_)) => pass = Pass::Different,
                    Err(cause) => return Err(cause.into()),
                }
            }
            if !objects.is_empty() {
                pass = Pass::Different;
                if on_difference == OnDifference::Stop {
                    return Ok(pass);
                }
                let count = objects.len() as u64;
                target.put_all_in(area, objects).await?;
                counter!("trunkline_store_copied_total").increment(count);
            }
        }
    }
    Ok(pass)
}

/// Leaves out the contents that are still to be read back, which puts them into both stores.
fn without_pending(live: &dyn Tables, area: Area, ids: Vec<ObjectId>) -> io::Result<Vec<ObjectId>> {
    let (mut named, mut released) = (None, Vec::new());
    for id in ids {
        let is_pending = match area {
            // An upload still lists a content that was dropped with an earlier upload.
            Area::Permanent => {
                will_be_stored(live, id, &mut named)? && unstored_object(live, id)?.is_some()
            }
            Area::Staging(week) => {
                StagedReceipt::read(live, id)?.is_some_and(|receipt| receipt.week == week)
            }
        };
        released.extend((!is_pending).then_some(id));
    }
    Ok(released)
}

#[cfg(test)]
mod tests {
    use trunkline_model::{Mode, pack_content};
    use trunkline_state::{Command, MemoryTables};

    use super::*;

    #[test]
    fn a_dropped_content_is_copied_although_a_later_upload_lists_it() {
        let object = &pack_content(b"text", Mode::File).1[0];
        let (upload, mut state) =
            (Command::NamedUpload(vec![object.into()]), MemoryTables::default());
        let mut to_copy_after = |commands: &[Command]| {
            state.apply(&Vec::from_iter(commands.iter().map(Command::encode))).unwrap();
            without_pending(&state, Area::Permanent, vec![object.id()]).unwrap()
        };
        assert_eq!(
            to_copy_after(&[
                Command::RaiseFeatureLevel(trunkline_state::RETENTION_FEATURE_LEVEL),
                upload.clone(),
                upload
            ]),
            []
        );
        assert_eq!(
            to_copy_after(&[Command::UploadsStored(vec![1]), Command::Release(1)]),
            [object.id()]
        );
    }
}
