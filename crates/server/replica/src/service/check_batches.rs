//! Checks a caller's small lands in batches.
//!
//! A land's checks may read the disk, so they cannot run on an async thread. For a small land, the
//! hand-over to a blocking thread and back costs more than the checks do. Lands that arrive together
//! therefore share one hand-over. A land that arrives alone does not wait for others.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use trunkline_admission::{Budget, Workload};
use trunkline_model::{LandCost, UnpackedObject};
use trunkline_protocol::{Error, LandRequest, Result};
use trunkline_repo::RequestContext;

use super::{Replica, disk_error};
use crate::state::LiveState;

/// The checks of one batch run one after another, so these three limits keep a batch to milliseconds.
const BATCH_LANDS_MAX: usize = 32;
const SMALL_LAND_ROWS_MAX: u64 = 128;
const SMALL_LAND_PLAIN_BYTES_MAX: usize = 128 << 10;

/// Runs on a blocking thread. Its result runs on an async thread, where waking the land is cheap.
type Check = Box<dyn FnOnce(&Replica) -> Delivery + Send>;
type Delivery = Box<dyn FnOnce() + Send>;

/// The checks that wait for a thread, by caller. Callers never share a batch, so that each is charged
/// for its own threads.
#[derive(Default)]
pub(super) struct CheckQueues(Mutex<HashMap<String, Vec<Check>>>);

impl CheckQueues {
    /// Returns whether the check begins a new batch. For each such check, [`Self::take_batch`] must
    /// be called once.
    fn push(&self, caller: &str, check: Check) -> bool {
        let mut queues = self.0.lock();
        let queue = queues.entry(caller.to_owned()).or_default();
        queue.push(check);
        queue.len() % BATCH_LANDS_MAX == 1
    }

    fn take_batch(&self, caller: &str) -> Vec<Check> {
        let mut queues = self.0.lock();
        match queues.get_mut(caller) {
            Some(queue) if queue.len() > BATCH_LANDS_MAX => {
                queue.drain(..BATCH_LANDS_MAX).collect()
            }
            _ => queues.remove(caller).expect("each batch is taken once"),
        }
    }
}

/// Whether a land is cheap enough to check that other lands may wait behind it.
pub(super) fn may_share_batch(budget: &Budget, request: &LandRequest, cost: LandCost) -> bool {
    // Verifying an object unpacks no more than the length that it states.
    let stated = request.objects.iter().filter_map(|it| UnpackedObject::stated_len(&it.packed));
    budget.workload() == Some(Workload::Land)
        && cost.rows + (request.objects.len() + request.unchanged.len()) as u64
            <= SMALL_LAND_ROWS_MAX
        && stated.fold(0, usize::saturating_add) <= SMALL_LAND_PLAIN_BYTES_MAX
}

/// Like [`Replica::compute`], but shares the thread with the caller's other small lands.
pub(super) async fn compute_in_batch<T: Send + 'static>(
    replica: &Replica,
    context: &RequestContext,
    work: impl FnOnce(&Replica, &LiveState) -> Result<T> + Send + 'static,
) -> Result<T> {
    let ((sender, outcome), budget) = (oneshot::channel(), context.budget.clone());
    let check = move |replica: &Replica| -> Delivery {
        // The caller stays charged until the work ends, even if it hangs up meanwhile.
        let _charged = budget;
        if sender.is_closed() {
            return Box::new(|| ());
        }
        let result = replica.state.live().map_err(disk_error).and_then(|live| work(replica, &live));
        Box::new(|| drop(sender.send(result)))
    };
    if replica.check_queues.push(context.caller().account(), Box::new(check)) {
        // The batch has a task of its own, so that it runs even if this land's writer hangs up.
        tokio::spawn(run_batch(replica.clone(), context.clone()));
    }
    outcome.await.map_err(|_| Error::unavailable("this replica is stopping; try another node"))?
}

async fn run_batch(replica: Replica, context: RequestContext) {
    // This lets the lands that were read together with the first one join the batch.
    tokio::task::yield_now().await;
    let thread = context.budget.thread().await;
    let batch = replica.check_queues.take_batch(context.caller().account());
    let threads = replica.state.threads().clone();
    let run_checks = async move {
        let _thread = thread;
        Ok(Vec::from_iter(batch.into_iter().map(|check| check(&replica))))
    };
    threads.run(run_checks).await.into_iter().flatten().for_each(|deliver| deliver());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_check_is_taken_once_whenever_its_batch_starts() {
        for pushes_between_takes in [1, 5, BATCH_LANDS_MAX, BATCH_LANDS_MAX + 1, 100] {
            let (queues, mut batches_due, mut sizes) = (CheckQueues::default(), 0, Vec::new());
            for count in 1..=1000 {
                batches_due += usize::from(queues.push("ada", Box::new(|_| Box::new(|| ()))));
                if count % pushes_between_takes == 0 {
                    batches_due -= 1;
                    sizes.push(queues.take_batch("ada").len());
                }
            }
            sizes.extend((0..batches_due).map(|_| queues.take_batch("ada").len()));
            assert!(sizes.iter().all(|size| (1..=BATCH_LANDS_MAX).contains(size)));
            assert_eq!(sizes.iter().sum::<usize>(), 1000);
            assert!(queues.0.lock().is_empty());
        }
    }
}
