//! Moves the contents that came in the log to the blob store. The leader does it.
//!
//! There are two queues: the backlog of contents that came inline with lands, and the uploads, which
//! include the contents of drafts. Each queue keeps equally many puts under way, so neither a large land nor many small lands can starve
//! the other. Batches are put in order, many at once, and a mark is logged only for batches of which
//! every put has succeeded. Puts and marks can both be repeated, so a new leader starts at the last
//! mark. The marked contents stay on the replicas until [`read_back`] releases them.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::{join, join_all, ready, try_join5};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use trunkline_consensus::Role;
use trunkline_database::damaged;
use trunkline_model::{Object, ObjectId};
use trunkline_state::{
    BacklogBatch, BatchNumber, Command, InlineObject, StateInfo, Tables, Upload, UploadNumber,
    UploadStatus, backlog_object, staged_object, uploaded_object,
};
use trunkline_store::Area;

use crate::host::{Host, LiveTables, Replica};
use crate::retention::retained_bytes_max;
use crate::retry::{RETRY_PAUSE, propose, until_done};
use crate::{mirror, read_back, scrub, seals};

/// Puts are started in groups of up to this size, `at_once` ahead of the oldest that has not finished.
#[derive(Clone, Copy)]
struct Grouping {
    objects: usize,
    bytes: usize,
    at_once: usize,
}

/// Several times what the store takes at once, so one stalled put holds up nothing, and yet few
/// enough that one queue's puts do not wait for long behind the other's.
const ONE_BY_ONE: Grouping = Grouping { objects: 32, bytes: 512 << 10, at_once: 32 };
/// For a store that shares work within a group. A group takes what has come while the others were
/// under way, so groups grow, and objects get cheaper, just as far as the load calls for.
const IN_BATCHES: Grouping = Grouping { objects: 2048, bytes: 8 << 20, at_once: 3 };
/// A mark's cost to apply follows the objects that it drops, so it covers at most this many groups.
const GROUPS_A_MARK: usize = 64;
const MARKS_AT_ONCE: usize = 4;
/// Also how long caches get the newest contents from the replicas, where they look first.
const MARK_DELAY: Duration = Duration::from_millis(500);
/// A put that still fails after this long makes the leader look for a replica that does better.
const PUT_PATIENCE: Duration = Duration::from_secs(20);
/// How many named uploads are chosen at a time. The store idles briefly between two choices.
const NAMED_UPLOADS_AT_ONCE: usize = 1024;
/// Likewise for uploads that move to staging to make room.
const HELD_UPLOADS_AT_ONCE: usize = 64;

#[derive(Default)]
struct Group {
    objects: Vec<(Area, Object)>,
    bytes: usize,
    /// The batches or uploads of which no object is left after this group.
    completes: Vec<u64>,
}

/// Runs for as long as it is polled. The cluster must be at the base feature level.
pub async fn keep_storing(replica: Replica) {
    let mut status = replica.log_status();
    while status.wait_for(|status| status.role == Role::Leader).await.is_ok() {
        let deposed = async { status.wait_for(|status| status.role != Role::Leader).await.is_ok() };
        let sealer = seals::Sealer::default();
        tokio::select! {
            _ = deposed => {}
            () = replica.keep_filling_revocations() => {}
            Err(cause) = try_join5(
                store_backlog(&replica),
                store_uploads(&replica),
                read_back::keep_releasing(&replica, &sealer),
                sealer.keep_sealing(&replica).map(Ok),
                join(mirror::keep_matching(&replica), scrub::keep_scrubbing(&replica)).boxed().map(Ok),
            ) => {
                tracing::warn!(%cause, "write-behind cannot read the state; trying again");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

/// Beyond this size, the oldest uploads that no land has named move to staging.
pub fn held_bytes_max(replica: &dyn Host) -> u64 {
    replica.limits().upload_backlog_bytes_max / 2
}

fn grouping(replica: &Replica) -> Grouping {
    if replica.store().is_folder() { IN_BATCHES } else { ONE_BY_ONE }
}

/// Stores every backlog batch after the last mark, as it arrives.
async fn store_backlog(replica: &Replica) -> io::Result<()> {
    let (grouping, after) = (grouping(replica), replica.info().backlog.stored_through);
    let reads = stream::try_unfold(after, move |after| async move {
        replica.reach(move |info| info.backlog.last > after).await;
        // Most of the room in the backlog is kept for an outage of the blob store.
        let can_wait = || replica.info().backlog.bytes < replica.limits().backlog_bytes_max / 8;
        replica.background().yield_while(can_wait).await;
        let (groups, after) = replica.read(move |live| read_backlog(live, after, grouping)).await?;
        io::Result::Ok(Some((stream::iter(groups).map(io::Result::Ok), after)))
    });
    let mark = |batches: Vec<BatchNumber>| Command::StoredThrough(batches[batches.len() - 1]);
    store_and_mark(replica, reads.try_flatten().boxed(), mark).await
}

/// Reads whole batches, until they have filled a group or there are no more. Also returns the
/// number of the last.
fn read_backlog(
    live: &dyn LiveTables,
    after: BatchNumber,
    grouping: Grouping,
) -> io::Result<(Vec<Group>, BatchNumber)> {
    let backlog = StateInfo::read(live)?.backlog;
    if backlog.last <= after {
        return Err(io::Error::other("the state went back"));
    }
    let mut groups = Groups::new(grouping);
    let mut through = after.max(backlog.stored_through);
    while through < backlog.last && !groups.has_full_group() {
        through += 1;
        let batch = BacklogBatch::read(live, through)?;
        // An earlier leader's mark may have come in meanwhile. Nothing else removes a batch.
        if batch.is_none() && StateInfo::read(live)?.backlog.stored_through < through {
            return Err(live.fail(damaged(format!("backlog batch {through} is lost"))));
        }
        let ids = batch.map_or(Vec::new(), |batch| batch.objects);
        groups.add(live, through, Area::Permanent, ids, backlog_object)?;
    }
    Ok((groups.finish(), through))
}

/// Stores the uploads that lands have named. While uploads take half of their room, it also moves
/// the oldest others to staging, so that a land may be larger than that room.
async fn store_uploads(replica: &Replica) -> io::Result<()> {
    let held_bytes_max = held_bytes_max(&**replica);
    let mut staged_through = 0;
    loop {
        let is_crowded = move |info: &StateInfo| info.uploads.unstored_bytes > held_bytes_max;
        replica.reach(move |info| info.uploads.named_objects > 0 || is_crowded(info)).await;
        let named = replica.read(|live| Upload::oldest_named(live, NAMED_UPLOADS_AT_ONCE));
        let (named, before) = (named.await?, replica.info());
        if !named.is_empty() {
            store_and_mark(replica, upload_groups(replica, named), Command::UploadsStored).await?;
            continue;
        }
        if is_crowded(&before) {
            // An expiry stops early at an upload that a land has named meanwhile.
            if staged_through <= before.uploads.expired_through {
                staged_through = stage_oldest_uploads(replica, held_bytes_max).await?;
            }
            propose(replica, Command::ExpireUploads(staged_through)).await;
        }
        if replica.info().uploads.expired_through == before.uploads.expired_through {
            // An earlier leader's mark or an expiry took the work away.
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Copies the oldest held uploads to staging, where a land can still find their contents once they
/// have expired. Returns the number up to which every held upload has been copied.
async fn stage_oldest_uploads(replica: &Replica, held_bytes_max: u64) -> io::Result<UploadNumber> {
    let choose = move |live: &dyn LiveTables| {
        let totals = StateInfo::read(live)?.uploads;
        let (mut chosen, mut through) = (Vec::new(), totals.expired_through);
        let mut excess_bytes = totals.unstored_bytes.saturating_sub(held_bytes_max);
        while excess_bytes > 0 && through < totals.last && chosen.len() < HELD_UPLOADS_AT_ONCE {
            through += 1;
            let upload = Upload::read(live, through)?;
            if let Some(upload) = upload.filter(|it| it.status == UploadStatus::Held) {
                excess_bytes = excess_bytes.saturating_sub(upload.bytes);
                chosen.push(through);
            }
        }
        Ok((chosen, through))
    };
    let (chosen, through) = replica.read(choose).await?;
    let stage = |group: Group| async move {
        let objects = Vec::from_iter(group.objects.into_iter().map(|(_, object)| object));
        until_stored(replica, "stage uploads", || replica.stage_overflow(objects.clone())).await;
        Ok(())
    };
    upload_groups(replica, chosen)
        .try_for_each_concurrent(grouping(replica).at_once, stage)
        .await?;
    Ok(through)
}

/// The contents of these uploads, read from the state as they are needed.
fn upload_groups(
    replica: &Replica,
    uploads: Vec<UploadNumber>,
) -> BoxStream<'_, io::Result<Group>> {
    let grouping = grouping(replica);
    let reads = stream::try_unfold(VecDeque::from(uploads), move |chosen| async move {
        if chosen.is_empty() {
            return io::Result::Ok(None);
        }
        let (groups, rest) = replica.read(move |live| read_uploads(live, chosen, grouping)).await?;
        Ok(Some((stream::iter(groups).map(io::Result::Ok), rest)))
    });
    reads.try_flatten().boxed()
}

/// Reads whole uploads, until they have filled a group. Also returns the uploads that are left.
fn read_uploads(
    live: &dyn LiveTables,
    mut chosen: VecDeque<UploadNumber>,
    grouping: Grouping,
) -> io::Result<(Vec<Group>, VecDeque<UploadNumber>)> {
    let mut groups = Groups::new(grouping);
    while !groups.has_full_group()
        && let Some(number) = chosen.pop_front()
    {
        match Upload::read(live, number)?.zip(Upload::objects(live, number)?) {
            Some((Upload { staged_in, .. }, ids)) => {
                let read = if staged_in.is_some() { staged_object } else { uploaded_object };
                groups.add(live, number, Area::of_week(staged_in), ids, read)?
            }
            None => match StateInfo::read(live)?.uploads {
                totals if number <= totals.expired_through => {}
                totals if number > totals.last => {
                    return Err(io::Error::other("the state went back"));
                }
                _ => return Err(live.fail(damaged(format!("upload {number} is lost")))),
            },
        }
    }
    Ok((groups.finish(), chosen))
}

/// Cuts batches or uploads into groups.
struct Groups {
    grouping: Grouping,
    full: Vec<Group>,
    open: Group,
}

impl Groups {
    fn new(grouping: Grouping) -> Self {
        Groups { grouping, full: Vec::new(), open: Group::default() }
    }

    fn has_full_group(&self) -> bool {
        !self.full.is_empty()
    }

    fn add(
        &mut self,
        live: &dyn LiveTables,
        number: u64,
        area: Area,
        ids: Vec<ObjectId>,
        read: fn(&dyn Tables, ObjectId) -> io::Result<Option<InlineObject>>,
    ) -> io::Result<()> {
        for id in ids {
            // An object that is gone has been stored as part of another batch.
            let Some(object) = live.verified(read(live, id)?)? else { continue };
            let Group { objects, bytes, .. } = &self.open;
            if objects.len() >= self.grouping.objects || *bytes >= self.grouping.bytes {
                self.full.push(std::mem::take(&mut self.open));
            }
            self.open.bytes += object.packed().len();
            self.open.objects.push((area, object));
        }
        self.open.completes.push(number);
        Ok(())
    }

    fn finish(self) -> Vec<Group> {
        let Groups { grouping, mut full, mut open } = self;
        let is_small = open.objects.len() < grouping.objects / 4 && open.bytes < grouping.bytes / 4;
        match full.last_mut() {
            // A few that are left over would take a whole group's place.
            Some(last) if is_small => {
                last.objects.append(&mut open.objects);
                last.completes.append(&mut open.completes);
            }
            _ => full.push(open),
        }
        full
    }
}

/// Puts the groups, and logs a mark for what they complete. `mark` never gets an empty list.
async fn store_and_mark(
    replica: &Replica,
    groups: BoxStream<'_, io::Result<Group>>,
    mark: fn(Vec<u64>) -> Command,
) -> io::Result<()> {
    let stored = groups
        .map_ok(|group| {
            let put = AbortOnDropHandle::new(tokio::spawn(put(replica.clone(), group)));
            async { Ok(put.await?) }
        })
        .try_buffered(grouping(replica).at_once);
    let runs = tokio_stream::StreamExt::chunks_timeout(stored, GROUPS_A_MARK, MARK_DELAY);
    let completed = runs.map(|run| run.into_iter().collect::<io::Result<Vec<_>>>());
    let marks = completed.map_ok(|run| run.concat()).try_filter(|run| ready(!run.is_empty()));
    marks.try_for_each_concurrent(MARKS_AT_ONCE, |run| propose(replica, mark(run)).map(Ok)).await
}

/// Returns once the store holds all of the group, however long that takes.
async fn put(replica: Replica, group: Group) -> Vec<u64> {
    // If reading back falls behind, the backlog grows instead, and that has a bound.
    let bytes_max = retained_bytes_max(&replica);
    replica.reach(move |info| info.retained().bytes <= bytes_max).await;
    let mut by_area = BTreeMap::<Area, Vec<Object>>::new();
    for (area, object) in group.objects {
        by_area.entry(area).or_default().push(object);
    }
    let replica = &replica;
    let puts = by_area.iter().map(|(area, objects)| {
        until_stored(replica, "put contents", move || async move {
            replica.stores().check_is_recognised().await?;
            replica.store().put_all_in(*area, objects.clone()).await
        })
    });
    join_all(puts).await;
    group.completes
}

/// Like [`until_done`], for a put by which the leader's fitness is judged.
async fn until_stored<T, E: Display, F>(replica: &Replica, purpose: &str, put: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, E>>,
{
    let (began, report) = (Instant::now(), OnceLock::new());
    let note_failure = |_: &E| {
        if began.elapsed() >= PUT_PATIENCE {
            report.get_or_init(|| replica.failing_puts().report());
        }
    };
    until_done(purpose, || put().inspect_err(note_failure)).await
}
