//! Serves objects by id. Tree nodes, and contents that are not in the blob store yet, come from
//! this replica. All other objects come from the blob store, which is searched for staged copies last.
//!
//! The replica is searched first and the blob store second. A content leaves the replica's state
//! only after the blob store holds it, so this order cannot miss a content that the replica has
//! applied. If an id is in neither place, the replica catches up and searches again before it
//! reports the id as missing.
//!
//! A regional cache reads the blob store itself, so it first asks only for the objects that this
//! replica holds. That leaves out retained copies, so that cold reads do not burden the replicas.
//! A verifier gets no copy that will expire, whether it is staged or a held upload.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::{StreamExt, stream};
use metrics::counter;
use tokio::time::timeout;
use trunkline_admission::{Budget, Permit};
use trunkline_derived::DerivedData;
use trunkline_model::{Object, ObjectId};
use trunkline_protocol::{Error, ObjectRequester, PackedObject, Result, Stream};
use trunkline_repo::RequestContext;
use trunkline_state::is_retained;
use trunkline_store::{Area, ReadResult};

use super::views::still_deriving;
use super::{READ_WAIT_MAX, Replica, disk_error, own_store};
use crate::state::LiveState;

const BATCH_BYTES: usize = 1 << 20;
const BATCH_LOOKUPS: usize = 2048;
/// How many fetches one object is charged as. A regional cache keeps fetched objects in its own
/// bounded memory. A replica instead holds each object for one request, and learns the size only
/// after the fetch. At the default limits, this factor keeps a caller to 512 objects of up to 1
/// MiB.
const FETCHES_PER_OBJECT: usize = 32;
const STORE_BATCH_OBJECTS: usize = 128;
/// The search of the blob store stops once this many objects are missing. A regional cache never
/// asks for more at once, so it always gets every object that exists.
const LACKING_MAX: usize = 1024;
/// How long a request for local objects waits for this replica to catch up. The cache then asks
/// another replica. Without a quorum, each replica delays a read of the blob store by this much.
const LOCAL_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);

struct Search {
    replica: Replica,
    context: RequestContext,
    /// The state's open count when the search began.
    open_count: u64,
    is_local_only: bool,
    includes_expiring: bool,
    requester: ObjectRequester,
    /// The memory reserved for the batch that was returned last.
    batch_memory: Option<Permit>,
    /// The ids still to look for on this replica.
    unseen: VecDeque<ObjectId>,
    /// The ids to ask the blob store for.
    not_here: Vec<ObjectId>,
    /// The ids that were found in neither place.
    lacking: Vec<ObjectId>,
    store_failure: Option<Error>,
    is_second_look: bool,
    /// Whether some tree nodes were still to be derived when the second search began.
    may_lack_trees: bool,
}

pub(super) fn objects(
    replica: Replica,
    context: RequestContext,
    ids: Vec<ObjectId>,
    requester: ObjectRequester,
) -> Stream<Vec<PackedObject>> {
    let search = Search {
        open_count: replica.state.open_count(),
        replica,
        context,
        is_local_only: requester == ObjectRequester::LocalOnly,
        includes_expiring: requester != ObjectRequester::Verifier,
        requester,
        batch_memory: None,
        unseen: ids.into(),
        not_here: Vec::new(),
        lacking: Vec::new(),
        store_failure: None,
        is_second_look: false,
        may_lack_trees: false,
    };
    let batches = stream::try_unfold(search, |mut search| async move {
        while let Some(found) = search.step().await? {
            if !found.is_empty() {
                return Ok(Some((found.into_iter().map(PackedObject::from).collect(), search)));
            }
        }
        Ok(None)
    });
    batches.boxed()
}

impl Search {
    /// Returns the next batch of objects, which may be empty. Every object that can be found is
    /// returned before any error, unless `LACKING_MAX` objects are missing.
    async fn step(&mut self) -> Result<Option<Vec<Object>>> {
        self.replica.check_ready()?;
        self.replica.check_not_reopened(self.open_count)?;
        self.batch_memory = None;
        if !self.unseen.is_empty() {
            self.batch_memory = Some(self.context.budget.reserve(BATCH_BYTES).await?);
            return self.look_here().await.map(Some);
        }
        if self.is_local_only {
            self.lacking.append(&mut self.not_here);
        }
        if !self.not_here.is_empty() && self.lacking.len() < LACKING_MAX {
            return self.ask_store().await.map(Some);
        }
        match (self.lacking.first(), self.store_failure.take()) {
            (None, _) => Ok(None),
            (Some(_), _) if !self.is_second_look => {
                self.catch_up().await.map(|()| Some(Vec::new()))
            }
            (Some(_), Some(failure)) => Err(failure),
            (Some(_), None) if self.may_lack_trees => Err(still_deriving(&self.replica)),
            (Some(id), None) => {
                own_store::confirm_absence(&self.replica).await?;
                Err(Error::not_found(format!("there is no object {id}")))
            }
        }
    }

    async fn look_here(&mut self) -> Result<Vec<Object>> {
        let mut unseen = std::mem::take(&mut self.unseen);
        let (includes_expiring, is_local_only) = (self.includes_expiring, self.is_local_only);
        let look = move |replica: &Replica, live: &LiveState| {
            let derived = replica.derived.current();
            let (mut found, mut not_here, mut bytes) = (Vec::new(), Vec::new(), 0);
            let mut named = None;
            while bytes < BATCH_BYTES
                && found.len() + not_here.len() < BATCH_LOOKUPS
                && let Some(id) = unseen.pop_front()
            {
                // An error from derived data is ignored, because that data is then being replaced.
                // The second search waits for the replacement.
                let is_left_to_store =
                    is_local_only && is_retained(live, id).map_err(disk_error)?;
                let mut unstored = match is_left_to_store {
                    true => None,
                    false => live.unstored(id).map_err(disk_error)?,
                };
                if unstored.is_some()
                    && !includes_expiring
                    && !trunkline_upkeep::will_be_stored(live, id, &mut named)
                        .map_err(disk_error)?
                {
                    unstored = None;
                }
                let mut held = unstored.or_else(|| derived.packed_node(id).ok().flatten());
                if held.is_none() && includes_expiring {
                    held = live.staged(id).map_err(disk_error)?.map(|(_, object)| object);
                }
                match held {
                    Some(object) => {
                        bytes += object.packed().len();
                        found.push(object);
                    }
                    None => not_here.push(id),
                }
            }
            Ok((found, not_here, unseen))
        };
        let (found, not_here, unseen) = self.replica.compute(&self.context.budget, look).await?;
        self.not_here.extend(not_here);
        self.unseen = unseen;
        Ok(count_served("replica", found))
    }

    async fn ask_store(&mut self) -> Result<Vec<Object>> {
        let (ids, permit) = fetch_batch(&self.context.budget, &mut self.not_here).await;
        if let Err(failure) = self.replica.own_store().await {
            self.lacking.extend(ids);
            self.store_failure = Some(failure);
            return Ok(Vec::new());
        }
        let answers = if let ObjectRequester::VerifierOfWeek(week) = self.requester {
            self.verify_staged(week, ids).await
        } else if self.includes_expiring {
            let mut answers = self.replica.store.get_all(ids).concat().await;
            self.add_staged(&mut answers).await;
            answers
        } else {
            self.replica.store.get_all_repairing(Area::Permanent, ids).await
        };
        // A regional cache has already charged its own caller for missing objects. Do not charge
        // the cache again for those of all its callers.
        if !self.context.caller().grant.is_regional_cache() {
            let missing = answers.iter().filter(|(_, answer)| matches!(answer, Ok(None)));
            permit.release_with_penalty(missing.count());
        }
        let found = self.sort_answers(answers);
        let bytes = found.iter().map(|object| object.packed().len()).sum();
        self.batch_memory = Some(self.context.budget.try_reserve(bytes)?);
        Ok(found)
    }

    /// A version's content is in its own week, unless it had landed before or was staged in a later week.
    async fn verify_staged(&mut self, week: u64, mut ids: Vec<ObjectId>) -> Vec<ReadResult> {
        let other_weeks = self.replica.state.info().open_weeks().filter(|other| *other != week);
        let mut areas = vec![Area::Staging(week), Area::Permanent];
        areas.extend(other_weeks.map(Area::Staging));
        let mut answers = BTreeMap::from_iter(ids.iter().map(|id| (*id, Ok(None))));
        for area in areas {
            let found = self.replica.store.get_all_repairing(area, ids.clone()).await;
            answers.extend(found.into_iter().filter(|(_, answer)| !matches!(answer, Ok(None))));
            ids.retain(|id| {
                matches!(answers[id], Ok(None) | Err(trunkline_store::Error::Damaged(_)))
            });
        }
        answers.into_iter().collect()
    }

    /// Looks in staging for the objects that have no permanent key, such as the contents of drafts.
    async fn add_staged(&mut self, answers: &mut [ReadResult]) {
        let absent = answers.iter_mut().filter(|(_, answer)| {
            matches!(answer, Ok(None) | Err(trunkline_store::Error::Unconfirmed))
        });
        let mut absent: BTreeMap<_, _> = absent.map(|(id, answer)| (*id, answer)).collect();
        let (weeks, ids) =
            (self.replica.state.info().open_weeks(), absent.keys().copied().collect());
        for (id, staged) in self.replica.store.search_staging(weeks, ids).await {
            if let Some(staged) = staged.transpose() {
                **absent.get_mut(&id).expect("it was asked for") =
                    staged.map(|(_, object)| Some(object));
            }
        }
    }

    fn sort_answers(&mut self, answers: Vec<ReadResult>) -> Vec<Object> {
        let mut found = Vec::new();
        for (id, answer) in answers {
            match answer {
                Ok(Some(object)) => found.push(object),
                Ok(None) => self.lacking.push(id),
                Err(failure) => {
                    self.lacking.push(id);
                    self.store_failure = Some(failure.into());
                }
            }
        }
        count_served("store", found)
    }

    /// Catches up with the log and prepares the second search. The caller may have heard of a land
    /// or a checkpoint from a replica that is further ahead.
    async fn catch_up(&mut self) -> Result<()> {
        let replica = &self.replica;
        if self.is_local_only {
            let confirmed = timeout(LOCAL_CATCH_UP_TIMEOUT, replica.confirm()).await;
            confirmed.map_err(|_| Error::unavailable("this replica lags; try another"))??;
            // The missing ids are nearly always contents, which need no wait for derivation.
            let (info, derived) = (replica.state.info(), replica.derived.current());
            self.may_lack_trees =
                derived.trees().is_behind(&info) || derived.trees().gap().is_some();
        } else {
            replica.confirm().await?;
            let info = replica.state.info();
            let is_current = |derived: &DerivedData| !derived.trees().is_behind(&info);
            let derived = replica.derived.wait_until(READ_WAIT_MAX, is_current).await;
            let derived = derived.ok_or_else(|| still_deriving(replica))?;
            self.may_lack_trees = derived.trees().gap().is_some();
        }
        self.unseen = self.lacking.drain(..).chain(self.not_here.drain(..)).collect();
        self.is_second_look = true;
        Ok(())
    }
}

/// Waits for the right to read some of these ids from the blob store, and takes them off the list.
pub(super) async fn fetch_batch(
    budget: &Budget,
    ids: &mut Vec<ObjectId>,
) -> (Vec<ObjectId>, Permit) {
    let permit = budget.fetches(ids.len().min(STORE_BATCH_OBJECTS) * FETCHES_PER_OBJECT).await;
    let count = permit.amount().div_ceil(FETCHES_PER_OBJECT);
    (ids.split_off(ids.len() - count), permit)
}

fn count_served(source: &'static str, objects: Vec<Object>) -> Vec<Object> {
    let bytes: usize = objects.iter().map(|object| object.packed().len()).sum();
    counter!("trunkline_objects_served_total", "source" => source).increment(objects.len() as u64);
    counter!("trunkline_object_bytes_served_total", "source" => source).increment(bytes as u64);
    objects
}
