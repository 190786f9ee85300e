//! What one admitted request may use, and whether its caller is still there.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::caller_memory::{MemoryAccount, OPEN_REQUEST_BYTES, RequestSize};
use crate::land_queue::QueuePosition;
use crate::pool::drop_after;
use crate::quota::{DailyQuota, QuotaPurpose, UnrecordedQuota};
use crate::{Acquire, Admission, CallerName, FairPool, Permit, Refusal, Resource, Workload};

/// Under overload, a queue of lands is kept so short that its lands wait for this part of `queue_wait_ms`.
const LAND_WAIT_TARGET: f64 = 0.25;
/// A late refusal counts as this many open requests, for as long as `Retry-After` asks the caller to
/// wait. At the default limits a node then passes on at most 256 such lands a second for a caller.
const LATE_REFUSAL_WEIGHT: usize = 8;
const LATE_REFUSAL_CHARGE: Duration = Duration::from_secs(1);
/// Long enough for the log to apply the largest land.
const ABANDONED_WRITE_CHARGE: Duration = Duration::from_secs(5);
/// A fetch begins once one such part of the share fits, which it does beside 60 busy callers.
const FETCH_PARTS_MAX: usize = 64;

/// Charges one request's work to its caller. Clones are cheap, and the request counts as open until
/// the last clone is dropped.
///
/// Charge before the work starts. Waits for a turn and for memory end with a refusal after
/// `queue_wait_ms`. Waits for threads, fetches and the log last as long as the request does, because those
/// are always released soon.
#[derive(Clone)]
pub struct Budget(Option<Arc<Request>>);

struct Request {
    node: Arc<Admission>,
    caller: CallerName,
    workload: Workload,
    is_administrator: bool,
    is_cancelled: AtomicBool,
    /// The memory that stays charged until the request ends.
    memory: Mutex<Option<Permit>>,
    /// The rows that stay charged until the request ends.
    rows: Mutex<Option<Permit>>,
    account: Option<MemoryAccount>,
    _open: Permit,
}

impl Drop for Request {
    fn drop(&mut self) {
        if let Some(account) = &self.account {
            account.release(OPEN_REQUEST_BYTES);
        }
    }
}

impl Budget {
    pub(crate) fn new(
        node: Arc<Admission>,
        caller: CallerName,
        workload: Workload,
        is_administrator: bool,
        open: Permit,
    ) -> Result<Self, Refusal> {
        let account = node.caller_memories.account(&caller, workload);
        if account.as_ref().is_some_and(|it| !it.try_take(OPEN_REQUEST_BYTES, RequestSize::Usual)) {
            return Err(node.refuse_for_total_memory(workload));
        }
        Ok(Budget(Some(Arc::new(Request {
            node,
            caller,
            workload,
            is_administrator,
            is_cancelled: AtomicBool::new(false),
            memory: Mutex::default(),
            rows: Mutex::default(),
            account,
            _open: open,
        }))))
    }

    /// For a node's own background work, which bounds itself. Nothing is refused or cancelled.
    pub fn unlimited() -> Self {
        Budget(None)
    }

    /// Who is charged. An unlimited budget has the empty name.
    pub fn caller(&self) -> &CallerName {
        self.pool(Resource::Requests).1
    }

    /// Whose pools the request is charged to. An unlimited budget has none.
    pub fn workload(&self) -> Option<Workload> {
        self.0.as_ref().map(|request| request.workload)
    }

    /// Waits in the fair queue for the request's turn to run.
    pub async fn wait_to_run(&self) -> Result<Permit, Refusal> {
        let (turns, caller) = self.pool(Resource::Running);
        if let Some(turn) = turns.try_acquire(caller, 1) {
            return Ok(turn);
        }
        let (began, running) = (Instant::now(), turns.held_by(caller));
        let waiting = self.pool(Resource::Requests).0.held_by(caller).saturating_sub(running);
        let turn = self.acquire_briefly(Resource::Running, 1).await;
        if let Some(Request { node, workload: Workload::Land, .. }) = self.0.as_deref() {
            let (position, target) =
                (QueuePosition { running, waiting }, node.queue_wait.mul_f64(LAND_WAIT_TARGET));
            node.land_queues.record_wait(caller, position, began.elapsed(), target);
        }
        turn
    }

    /// Charges memory for as long as the permit lives, and waits briefly if that is necessary.
    pub async fn reserve(&self, bytes: usize) -> Result<Permit, Refusal> {
        let (began, (bytes, size)) = (Instant::now(), self.chargeable(bytes)?);
        let mut permit = self.acquire_briefly(Resource::Memory, bytes).await?;
        if let Some(Request { node, account: Some(account), .. }) = self.0.as_deref() {
            let taken = timeout_at(began + node.queue_wait, account.take(bytes, size)).await;
            taken.map_err(|_| self.refuse_for_total_memory(account, bytes))?;
            permit.account = Some(account.clone());
        }
        Ok(permit)
    }

    /// Like [`Self::reserve`], for memory that grows. The total must fit in the caller's share.
    pub async fn reserve_more(&self, held: &mut Permit, bytes: usize) -> Result<(), Refusal> {
        let (total_bytes, _) = self.chargeable(held.amount() + bytes)?;
        held.merge(self.reserve(total_bytes.saturating_sub(held.amount())).await?);
        Ok(())
    }

    /// Like [`Self::reserve`] without the wait, for memory that is already in use.
    pub fn try_reserve(&self, bytes: usize) -> Result<Permit, Refusal> {
        let (bytes, size) = self.chargeable(bytes)?;
        let (pool, caller) = self.pool(Resource::Memory);
        let permit = pool.try_acquire(caller, bytes);
        let mut permit = permit.ok_or_else(|| self.refuse(Resource::Memory))?;
        if let Some(Request { account: Some(account), .. }) = self.0.as_deref() {
            if !account.try_take(bytes, size) {
                return Err(self.refuse_for_total_memory(account, bytes));
            }
            permit.account = Some(account.clone());
        }
        Ok(permit)
    }

    /// The longest body that the request may have. Only an administrator's body may go beyond the
    /// caller's total, because a caller can keep a body in memory by sending its end slowly.
    pub fn body_bytes_max(&self) -> usize {
        match self.0.as_deref() {
            Some(Request { account: Some(account), is_administrator: false, .. }) => {
                account.ceiling_bytes() / 2
            }
            _ => usize::MAX,
        }
    }

    /// Keeps a permit for memory until the request ends.
    pub fn keep(&self, memory: Permit) {
        let Some(request) = &self.0 else { return };
        match &mut *request.memory.lock() {
            Some(kept) => kept.merge(memory),
            none => *none = Some(memory),
        }
    }

    /// Charges a land's rows until the request ends, and waits briefly if that is necessary.
    ///
    /// A very large land counts as just over half of the caller's share. A caller then has one such
    /// land in the log at a time, and another caller's still fits beside it.
    pub async fn charge_rows(&self, rows: usize) -> Result<(), Refusal> {
        let Some(request) = &self.0 else { return Ok(()) };
        let most = self.pool(Resource::Rows).0.share() / 2 + 1;
        let permit = self.acquire_briefly(Resource::Rows, rows.min(most)).await?;
        *request.rows.lock() = Some(permit);
        Ok(())
    }

    /// Waits for room in the log. An entry counts as at most half of the caller's share, so that it
    /// fits beside the entries of other callers.
    pub fn log_room(&self, entry_bytes: usize) -> Acquire {
        let half_share = self.pool(Resource::LogBytes).0.share().div_ceil(2);
        self.acquire(Resource::LogBytes, entry_bytes.min(half_share))
    }

    /// Charges part of a response until it has been sent, however slowly the caller reads.
    pub fn charge_until_sent(&self, bytes: Bytes) -> Result<Bytes, Refusal> {
        let permit = self.try_reserve(bytes.len())?;
        Ok(Self::attach(bytes, permit))
    }

    /// Keeps `guard` alive for as long as any part of `bytes` is.
    pub fn attach(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
        struct Guarded<G>(Bytes, G);
        impl<G> AsRef<[u8]> for Guarded<G> {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Guarded(bytes, guard))
    }

    /// Waits for a thread. The work must hold the permit to its end, even if the caller leaves.
    pub async fn thread(&self) -> Permit {
        self.acquire(Resource::Threads, 1).await
    }

    /// Runs blocking work on one of the caller's threads. Long work should call
    /// [`Self::check_cancelled`] between its steps.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (thread, budget) = (self.thread().await, self.clone());
        let job = tokio::task::spawn_blocking(move || {
            let _thread = thread;
            budget.check_cancelled().map(|()| work())
        });
        // The job fails to finish only when the runtime shuts down.
        job.await.unwrap_or(Err(Refusal::Cancelled))
    }

    /// Waits for the right to fetch up to `objects` objects from upstream. The permit's amount says
    /// how many. It is at most half of the caller's share, so that two requests can overlap. It is
    /// less while other callers are busy, because a wait for a large amount might then never end.
    pub fn fetches(&self, objects: usize) -> Acquire {
        let (pool, caller) = self.pool(Resource::Fetches);
        let [least, most] =
            [FETCH_PARTS_MAX, 2].map(|parts| objects.min(pool.share().div_ceil(parts)));
        pool.acquire_within(caller, least..=most)
    }

    /// Counts bytes that are about to be stored. The replicas' shared record shows that the caller has
    /// used `recorded_bytes`. [`Self::settle_quota`] must follow.
    pub fn spend_quota(
        &self,
        purpose: QuotaPurpose,
        bytes: u64,
        recorded_bytes: u64,
    ) -> Result<(), Refusal> {
        self.quota().map_or(Ok(()), |it| it.spend(self.caller(), purpose, bytes, recorded_bytes))
    }

    /// Gives back the quota of bytes that were not stored after all. Returns an amount that is due to be
    /// added to the shared record.
    pub fn settle_quota(&self, kept_bytes: u64, refunded_bytes: u64) -> Option<UnrecordedQuota> {
        self.quota()?.settle(self.caller(), kept_bytes, refunded_bytes)
    }

    /// Takes back an amount from [`Self::settle_quota`] that could not be recorded.
    pub fn record_quota_later(&self, amount: UnrecordedQuota) {
        self.quota().into_iter().for_each(|it| it.record_later(self.caller(), amount));
    }

    /// Whether the caller is a full administrator.
    pub fn is_administrator(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_administrator)
    }

    /// Administrators have no quota.
    fn quota(&self) -> Option<&DailyQuota> {
        self.0.as_ref().filter(|it| !it.is_administrator).map(|it| &it.node.upload_quota)
    }

    /// Keeps the request charged for a while after it was dropped, because the log cannot take back an
    /// entry that the request has proposed.
    pub fn linger(&self) {
        drop_after(ABANDONED_WRITE_CHARGE, self.clone());
    }

    /// Charges for a request that was admitted here and then refused for overload further on. Such a
    /// refusal comes back quickly and costs much, so the charge makes this node refuse the next ones.
    pub fn record_late_refusal(&self) {
        // The body is gone, and its charge would keep a large land's next attempt from ever fitting.
        drop(self.0.as_ref().and_then(|request| request.memory.lock().take()));
        let (open, caller) = self.pool(Resource::Requests);
        let permits =
            std::iter::from_fn(|| open.try_acquire(caller, 1)).take(LATE_REFUSAL_WEIGHT - 1);
        drop_after(LATE_REFUSAL_CHARGE, (Vec::from_iter(permits), self.clone()));
    }

    /// Fails once nobody waits for the request's result.
    pub fn check_cancelled(&self) -> Result<(), Refusal> {
        let is_cancelled = |request: &Arc<Request>| request.is_cancelled.load(Ordering::Relaxed);
        if self.0.as_ref().is_some_and(is_cancelled) { Err(Refusal::Cancelled) } else { Ok(()) }
    }

    /// A guard for whatever waits for the request's result.
    pub fn cancel_on_drop(&self) -> CancelOnDrop {
        CancelOnDrop(self.clone())
    }

    fn pool(&self, resource: Resource) -> (&Arc<FairPool>, &CallerName) {
        static UNLIMITED: LazyLock<(Arc<FairPool>, CallerName)> =
            LazyLock::new(|| (FairPool::new(usize::MAX), CallerName::default()));
        match &self.0 {
            Some(request) => (request.node.pool(request.workload, resource), &request.caller),
            None => (&UNLIMITED.0, &UNLIMITED.1),
        }
    }

    fn acquire(&self, resource: Resource, amount: usize) -> Acquire {
        let (pool, caller) = self.pool(resource);
        pool.acquire(caller, amount)
    }

    async fn acquire_briefly(&self, resource: Resource, amount: usize) -> Result<Permit, Refusal> {
        let wait = self.0.as_ref().map_or(Duration::ZERO, |request| request.node.queue_wait);
        timeout(wait, self.acquire(resource, amount)).await.map_err(|_| self.refuse(resource))
    }

    fn refuse(&self, resource: Resource) -> Refusal {
        let request = self.0.as_ref().expect("an unlimited budget refuses nothing");
        request.node.refuse(request.workload, resource)
    }

    fn refuse_for_total_memory(&self, account: &MemoryAccount, bytes: usize) -> Refusal {
        let request = self.0.as_ref().expect("an unlimited budget refuses nothing");
        let kept_bytes = request.memory.lock().as_ref().map_or(0, Permit::amount);
        account.claim_for(kept_bytes + bytes);
        request.node.refuse_for_total_memory(request.workload)
    }

    /// How much to charge for `bytes` more. A request that outgrows the share or the total can never
    /// succeed, so it gets a final refusal. An administrator's request takes the whole share instead.
    fn chargeable(&self, bytes: usize) -> Result<(usize, RequestSize), Refusal> {
        let Some(request) = &self.0 else { return Ok((bytes, RequestSize::Usual)) };
        let total_bytes =
            request.account.as_ref().map_or(usize::MAX, MemoryAccount::request_bytes_max);
        let limit_bytes = self.pool(Resource::Memory).0.share().min(total_bytes);
        let kept_bytes = request.memory.lock().as_ref().map_or(0, Permit::amount);
        let needed_bytes = kept_bytes.saturating_add(bytes);
        if needed_bytes > limit_bytes && !request.is_administrator {
            return Err(Refusal::TooLarge {
                workload: request.workload,
                needed_bytes,
                limit_bytes,
            });
        }
        let needed_bytes = needed_bytes.min(limit_bytes);
        let size = match &request.account {
            Some(account) if needed_bytes + OPEN_REQUEST_BYTES > account.ceiling_bytes() => {
                RequestSize::AboveCeiling
            }
            _ => RequestSize::Usual,
        };
        Ok((needed_bytes - kept_bytes, size))
    }
}

/// Cancels a request's remaining work when it is dropped.
pub struct CancelOnDrop(Budget);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        if let Some(request) = &self.0.0 {
            request.is_cancelled.store(true, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    fn admit(node: &Arc<Admission>, caller: &str, workload: Workload) -> Budget {
        node.admit(&caller.into(), workload, caller == "root").unwrap()
    }

    #[test]
    fn a_large_fetch_begins_although_other_callers_hold_their_shares() {
        let node = Admission::new(&Limits::default());
        let pool = node.pool(Workload::Read, Resource::Fetches);
        let _busy = ["a", "b"].map(|caller| {
            Vec::from_iter(std::iter::from_fn(|| pool.try_acquire(&caller.into(), 1)))
        });
        let fetch = admit(&node, "ada", Workload::Read).fetches(100_000);
        assert_eq!(futures::FutureExt::now_or_never(fetch).map(|it| it.amount()), Some(4096));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_briefly_for_its_turn_while_other_callers_and_workloads_run() {
        let node = Admission::new(&Limits { history_running: 1, ..Limits::default() });
        let running = admit(&node, "ada", Workload::History).wait_to_run().await.unwrap();
        let second = admit(&node, "ada", Workload::History);
        let refusal = Refusal::ShareUsed(Workload::History, Resource::Running);
        assert_eq!(second.wait_to_run().await.err(), Some(refusal));
        assert!(admit(&node, "bob", Workload::History).wait_to_run().await.is_ok());
        assert!(admit(&node, "ada", Workload::Land).wait_to_run().await.is_ok());
        drop_after(Duration::from_secs(1), running);
        assert!(second.wait_to_run().await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_has_one_very_large_land_in_the_log_at_a_time() {
        let node = Admission::new(&Limits::default());
        let [first, second, small] = [(); 3].map(|()| admit(&node, "ada", Workload::Upload));
        first.charge_rows(300_000).await.unwrap();
        let refusal = Refusal::ShareUsed(Workload::Upload, Resource::Rows);
        assert_eq!(second.charge_rows(300_000).await, Err(refusal));
        small.charge_rows(100).await.unwrap();
        admit(&node, "bob", Workload::Upload).charge_rows(300_000).await.unwrap();
        drop(first);
        second.charge_rows(300_000).await.unwrap();
    }

    #[test]
    fn a_caller_holds_a_small_part_of_the_log_and_leaves_room_for_others() {
        let node = Admission::new(&Limits::default());
        let take = |caller, workload, bytes| {
            let mut wait = std::pin::pin!(admit(&node, caller, workload).log_room(bytes));
            match wait.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop()))
            {
                std::task::Poll::Ready(permit) => Some(permit),
                std::task::Poll::Pending => None,
            }
        };
        let fill = |workload| std::iter::from_fn(move || take("ada", workload, 64 << 10));
        let workloads = [Workload::Land, Workload::Upload, Workload::Draft];
        let held = Vec::from_iter(workloads.into_iter().flat_map(fill));
        assert_eq!(held.iter().map(Permit::amount).sum::<usize>(), 6 * MIB);
        assert!(workloads.iter().all(|workload| take("bob", *workload, 4 * MIB).is_some()));
    }

    #[test]
    fn only_an_administrators_request_may_be_larger_than_a_share() {
        let node = Admission::new(&Limits { upload_memory_bytes: 1000, ..Limits::default() });
        let land = admit(&node, "ada", Workload::Upload);
        land.keep(land.try_reserve(600).unwrap());
        assert!(matches!(land.try_reserve(600), Err(Refusal::TooLarge { needed_bytes: 1200, .. })));
        drop(land);
        let import = admit(&node, "root", Workload::Upload);
        (0..3).for_each(|_| import.keep(import.try_reserve(600).unwrap()));
        assert_eq!(node.used(Workload::Upload, Resource::Memory), 1000);
        assert!(admit(&node, "ada", Workload::Upload).try_reserve(500).is_ok());
    }

    const MIB: usize = 1 << 20;

    /// Takes all the memory that a caller can get for a workload, in steps of 1 MiB.
    fn fill(node: &Arc<Admission>, caller: &str, workload: Workload) -> Vec<Permit> {
        let budget = admit(node, caller, workload);
        std::iter::from_fn(|| budget.try_reserve(MIB).ok()).collect()
    }

    #[test]
    fn a_callers_pools_share_one_bound_of_which_each_is_guaranteed_a_part() {
        use Workload::*;
        let node = Admission::new(&Limits::default());
        let held = [Watch, Read, History, Upload, Land].map(|it| fill(&node, "ada", it));
        // The request that takes the memory needs a little too.
        assert_eq!(held.each_ref().map(Vec::len), [256, 255, 32, 32, 32]);
        assert!(admit(&node, "bob", Read).try_reserve(256 * MIB).is_ok());
        drop(held);
        assert_eq!(fill(&node, "ada", Read).len(), 479);
    }

    #[test]
    fn open_requests_count_towards_the_bound() {
        let node = Admission::new(&Limits::default());
        let _reads = fill(&node, "ada", Workload::Read);
        let watch = || node.admit(&"ada".into(), Workload::Watch, false);
        let watches = Vec::from_iter(std::iter::from_fn(|| watch().ok()));
        assert_eq!(watches.len(), 33 * MIB / OPEN_REQUEST_BYTES);
        assert_eq!(watch().err(), Some(Refusal::TotalMemoryUsed));
    }

    #[tokio::test(start_paused = true)]
    async fn the_largest_land_waits_until_the_callers_other_pools_have_given_their_memory_back() {
        let node = Admission::new(&Limits::default());
        let (reads, land) =
            (fill(&node, "ada", Workload::Read), admit(&node, "ada", Workload::Upload));
        assert_eq!(land.reserve(700 * MIB).await.err(), Some(Refusal::TotalMemoryUsed));
        assert_eq!(node.used(Workload::Upload, Resource::Memory), 0);
        drop_after(Duration::from_secs(1), reads);
        land.keep(land.reserve(700 * MIB).await.unwrap());
        assert!(land.try_reserve(MIB).is_ok(), "its response has room");
        assert_eq!(fill(&node, "ada", Workload::Read).len(), 31);
    }

    #[tokio::test]
    async fn a_job_whose_caller_has_gone_is_told_so_and_is_charged_until_it_ends() {
        let node = Admission::new(&Limits::default());
        let budget = admit(&node, "ada", Workload::History);
        let (started, has_started) = tokio::sync::oneshot::channel();
        let (finish, may_finish) = std::sync::mpsc::channel::<()>();
        let (ended, has_ended) = tokio::sync::oneshot::channel();
        let request = tokio::spawn(async move {
            let (_guard, inner) = (budget.cancel_on_drop(), budget.clone());
            let job = move || {
                started.send(()).unwrap();
                may_finish.recv().ok();
                ended.send(inner.check_cancelled()).unwrap();
            };
            budget.compute(job).await
        });
        has_started.await.unwrap();
        request.abort();
        assert!(request.await.is_err());
        for resource in [Resource::Requests, Resource::Threads] {
            assert_eq!(node.used(Workload::History, resource), 1);
        }
        drop(finish);
        assert_eq!(has_ended.await, Ok(Err(Refusal::Cancelled)));
    }
}
