//! All the pools of one node.

use std::sync::Arc;
use std::time::Duration;

use metrics::{Counter, counter, gauge};

use crate::caller_memory::{CallerMemories, ConnectionMemory, ConnectionPhase};
use crate::land_queue::LandQueues;
use crate::limits::DRAFTS_WHILE_LANDS_QUEUE;
use crate::quota::DailyQuota;
use crate::{BackgroundPriority, Budget, FairPool, Limits, Refusal, Resource, Workload};

/// Who is charged: the name on a token.
pub type CallerName = Arc<str>;

/// Decides which requests one node takes on.
pub struct Admission {
    pools: [[Pool; Resource::ALL.len()]; Workload::ALL.len()],
    pub(crate) caller_memories: CallerMemories,
    pub(crate) upload_quota: DailyQuota,
    pub(crate) queue_wait: Duration,
    pub(crate) land_queues: Arc<LandQueues>,
}

struct Pool {
    pool: Arc<FairPool>,
    /// Looked up once, because an overloaded node refuses many requests for each that it takes.
    refusals: Counter,
}

impl Admission {
    /// Empty pools, sized for this machine. Metrics must already be recorded.
    pub fn new(limits: &Limits) -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let pools = Workload::ALL.map(|workload| {
            Resource::ALL.map(|resource| Pool {
                pool: FairPool::new(limits.share(workload, resource, cores)),
                refusals: counter!(
                    "trunkline_admission_refused_total",
                    &labels(workload, resource)
                ),
            })
        });
        Arc::new(Admission {
            pools,
            caller_memories: CallerMemories::new(limits.total_memory_bytes),
            upload_quota: DailyQuota::new(limits.upload_bytes_per_day),
            queue_wait: Duration::from_millis(limits.queue_wait_ms),
            land_queues: Arc::default(),
        })
    }

    /// Lets a request in, or refuses at once if the caller has its share of open requests. That
    /// share also bounds every queue, since only an admitted request can wait. The share of lands
    /// is lower while the caller overloads the node.
    ///
    /// An administrator's request may be larger than a caller's share of memory, and has no upload
    /// quota, because an import cannot be split.
    pub fn admit(
        self: &Arc<Self>,
        caller: &CallerName,
        workload: Workload,
        is_administrator: bool,
    ) -> Result<Budget, Refusal> {
        if workload == Workload::Draft && self.must_drafts_yield(caller) {
            return Err(self.refuse(workload, Resource::Requests));
        }
        let (open, is_land) = (self.pool(workload, Resource::Requests), workload == Workload::Land);
        let open_max = if is_land { self.land_queues.open_max(caller) } else { usize::MAX };
        let has_room = open_max == usize::MAX || open.held_by(caller) < open_max;
        match has_room.then(|| open.try_acquire(caller, 1)).flatten() {
            Some(permit) => {
                Budget::new(self.clone(), caller.clone(), workload, is_administrator, permit)
            }
            None => {
                if is_land {
                    self.land_queues.record_refusal(caller);
                }
                Err(self.refuse(workload, Resource::Requests))
            }
        }
    }

    /// Drafts give way while lands are queueing. A few of each caller's still get in, because under a
    /// policy a draft is the only way to land, and one caller must not stop everyone else's work.
    fn must_drafts_yield(&self, caller: &CallerName) -> bool {
        let open = self.pool(Workload::Draft, Resource::Requests);
        self.land_queues.is_any_queueing()
            && (self.land_queues.is_queueing_for(caller)
                || open.held_by(caller) >= DRAFTS_WHILE_LANDS_QUEUE)
    }

    /// Tells this node's background work when to yield.
    pub fn background(&self) -> BackgroundPriority {
        BackgroundPriority(self.land_queues.clone())
    }

    /// What all callers together hold of one pool.
    pub fn used(&self, workload: Workload, resource: Resource) -> usize {
        self.pool(workload, resource).used()
    }

    /// How much more memory one caller's requests may usually take.
    pub fn unused_request_bytes(&self, caller: &str) -> usize {
        self.caller_memories.unused_request_bytes(caller)
    }

    /// Begins to count a connection's memory towards its caller's total.
    pub fn connection_memory(
        &self,
        caller: &CallerName,
        phase: ConnectionPhase,
    ) -> ConnectionMemory {
        self.caller_memories.for_connection(caller, phase)
    }

    /// Asks for the memory that a caller's readers hold, because a write's connection found none.
    pub fn claim_readers_memory(&self, caller: &CallerName) {
        self.caller_memories.claim_from_readers(caller);
    }

    /// The callers that have just had a large write refused because of the memory that their readers
    /// hold. Those readers get little more for a few seconds. The server must end their responses.
    pub fn grant_memory_claims(&self) -> Vec<CallerName> {
        self.caller_memories.grant_claims()
    }

    /// Brings the metrics of the pools up to date.
    pub fn record_usage(&self) {
        for workload in Workload::ALL {
            for resource in Resource::ALL {
                gauge!("trunkline_admission_used", &labels(workload, resource))
                    .set(self.used(workload, resource) as f64);
            }
        }
    }

    pub(crate) fn pool(&self, workload: Workload, resource: Resource) -> &Arc<FairPool> {
        &self.pools[workload as usize][resource as usize].pool
    }

    pub(crate) fn refuse(&self, workload: Workload, resource: Resource) -> Refusal {
        self.pools[workload as usize][resource as usize].refusals.increment(1);
        Refusal::ShareUsed(workload, resource)
    }

    pub(crate) fn refuse_for_total_memory(&self, workload: Workload) -> Refusal {
        self.pools[workload as usize][Resource::Memory as usize].refusals.increment(1);
        Refusal::TotalMemoryUsed
    }
}

fn labels(workload: Workload, resource: Resource) -> [(&'static str, &'static str); 2] {
    [("workload", workload.name()), ("resource", resource.name())]
}
