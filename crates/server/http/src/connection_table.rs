//! Charges connections, and the requests that are open on them, to callers.
//!
//! A request costs memory before it is admitted and after it is refused, because a client can leave
//! even a refusal unread. So a connection belongs to the caller whose token it showed last, and all
//! its requests count against that caller. A connection that exceeds a limit here is closed, since
//! a refusal would be one more thing to hold.
//!
//! A caller also pays for the buffers that its connections have grown. A connection whose caller has no
//! such memory left is not read, and the caller's idle connections are closed to make room.
//!
//! The connections themselves count towards the caller's total memory too. Idle ones get only what the
//! caller's requests could use and do not, and are closed beyond that.
//!
//! Before a connection has shown a valid token it passes two stages, each with a fixed number of
//! places. In both, an old connection is closed to make room for a new one, unless its address holds
//! far fewer places than the others.
//!
//! 1. It is *opening* until the first byte of a request has arrived. That can take a busy client
//!    seconds, and holds little memory, so there are places for a whole fleet that reconnects. While
//!    the next stage is crowded, the preface of HTTP/2 does not count as such a byte.
//! 2. It is *anonymous* while its requests are read. That can hold much more memory, so there are few
//!    places, with a few requests on each. A client with a token passes this stage at once.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use metrics::counter;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use trunkline_admission::{
    Admission, CallerName, ConnectionMemory, ConnectionPhase, FairPool, Limits, Permit,
    machine_address,
};
use trunkline_auth::VerifiedToken;
use trunkline_protocol::Revocations;

use crate::caller_connections::{CONNECTION_BYTES, CallerConnections};
use crate::connection_state::{ConnectionState, OpenRequest, Owner, ShownToken};
use crate::poll_throttle::{POLLS_PER_CORE, PollThrottle};
use crate::signature_throttle::SignatureThrottles;

/// Enough for a browser to load a page.
const ANONYMOUS_REQUESTS_PER_CONNECTION: usize = 32;
/// A connection has this long to pass a stage before a newer one may displace it.
const PROTECTED_FOR: Duration = Duration::from_millis(500);
/// Young connections usually pass their stage long before they may be displaced.
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How many connections a new one looks at to find a silent one.
const SILENT_SEARCH_STEPS: usize = 1024;
/// How many refusals a caller may leave unread, beside all the requests that it may have admitted.
const UNREAD_REFUSALS_MAX: usize = 16_384;
/// Far more than the requests that a connection parses between two writes.
const UNSENT_RESETS_MAX: usize = 1024;
/// The time for a client to read the responses that it is still owed.
const CLOSE_GRACE: Duration = Duration::from_secs(2);
/// How many connections a new one looks at to find an idle one. The sweep looks at all of them.
const IDLE_SEARCH_STEPS: usize = 64;
const UNSWEPT_BYTES_MAX: usize = 8 * CONNECTION_BYTES;

pub(crate) struct ConnectionTable {
    admission: Arc<Admission>,
    connections_max: usize,
    opening_max: usize,
    anonymous_max: usize,
    /// The lock's queue orders the connections that wait to become anonymous.
    displacement_turn: tokio::sync::Mutex<()>,
    connections: Arc<FairPool>,
    caller_connections_max: usize,
    input_memory: Arc<FairPool>,
    open_requests: Arc<FairPool>,
    polls: Arc<FairPool>,
    signature_throttles: SignatureThrottles,
    entries: Mutex<Entries>,
}

/// The numbers are the ids of connections, which rise with each connection.
#[derive(Default)]
struct Entries {
    next_id: u64,
    open_count: usize,
    opening: Displaceable,
    /// Opening connections whose first request has begun. They wait for the node, so they stay.
    queued: HashSet<u64>,
    anonymous: Displaceable,
    attributed: BTreeMap<u64, Arc<ConnectionState>>,
    /// The caller who pays for each connection. Administrators and regional caches do not pay.
    payers: HashMap<u64, CallerName>,
    by_payer: HashMap<CallerName, CallerConnections>,
    /// The connections that are being closed for lack of memory and have a grace, by payer.
    closing: BTreeMap<(CallerName, u64), (Arc<ConnectionState>, ConnectionMemory)>,
}

impl Entries {
    /// Lets a connection finish its requests only if it has the memory for that.
    fn close_for_memory(
        &mut self,
        payer: &CallerName,
        connection: &Arc<ConnectionState>,
        memory: Option<ConnectionMemory>,
    ) {
        let grace = if memory.is_some() { CLOSE_GRACE } else { Duration::ZERO };
        if let Some(memory) = memory {
            self.closing.insert((payer.clone(), connection.id), (connection.clone(), memory));
        }
        close(connection, grace, "too much memory");
    }

    /// Ends the caller's oldest closing connection that has answered all its requests, and takes its
    /// memory. Watchers that keep retrying would otherwise leave none for a land's connection.
    fn displace_closing(&mut self, payer: &CallerName) -> Option<ConnectionMemory> {
        let mut own = self.closing.range((payer.clone(), 0)..=(payer.clone(), u64::MAX));
        let key = own.find(|(_, (it, _))| it.is_only_sending() || it.is_idle())?.0.clone();
        let (connection, memory) = self.closing.remove(&key)?;
        connection.end_grace();
        Some(memory)
    }
}

/// What a connection holds for its grown buffers: a part of the node's pool, and of its caller's total.
pub(crate) type InputCharge = (Permit, ConnectionMemory);

/// Connections that may be closed to make room, each with the time from which it may.
#[derive(Default)]
struct Displaceable {
    by_id: BTreeMap<u64, (Instant, Arc<ConnectionState>)>,
    count_by_address: HashMap<IpAddr, usize>,
}

impl Displaceable {
    fn insert(&mut self, connection: &Arc<ConnectionState>) {
        self.by_id.insert(connection.id, (Instant::now() + PROTECTED_FOR, connection.clone()));
        *self.count_by_address.entry(machine_address(connection.peer)).or_default() += 1;
    }

    fn remove(&mut self, id: u64) -> Option<Arc<ConnectionState>> {
        let (_, connection) = self.by_id.remove(&id)?;
        let address = machine_address(connection.peer);
        if let Some(count @ 2..) = self.count_by_address.remove(&address) {
            self.count_by_address.insert(address, count - 1);
        }
        Some(connection)
    }

    /// Whether the connection's address holds more than half of the average. Some address always does.
    fn is_of_busy_address(&self, connection: &ConnectionState) -> bool {
        let count = self.count_by_address[&machine_address(connection.peer)];
        2 * count * self.count_by_address.len() > self.by_id.len()
    }

    /// Closes an old connection, and returns whether there was one. A connection that has sent nothing
    /// goes first, because a slow client may be in the middle of its handshake.
    fn displace_one(&mut self) -> bool {
        let now = Instant::now();
        let mut old = self.by_id.values().filter(|(protected_until, connection)| {
            *protected_until <= now && self.is_of_busy_address(connection)
        });
        let silent = old.clone().take(SILENT_SEARCH_STEPS).find(|(_, old)| !old.has_sent_bytes());
        let id = silent.or_else(|| old.next()).map(|(_, connection)| connection.id);
        let displaced = id.and_then(|id| self.remove(id));
        displaced.map(|connection| close(&connection, Duration::ZERO, "displaced")).is_some()
    }
}

impl ConnectionTable {
    pub(crate) fn new(limits: &Limits, admission: Arc<Admission>, connections_max: usize) -> Self {
        let anonymous_max = limits.anonymous_connections.min(connections_max / 8).max(1);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        ConnectionTable {
            admission,
            connections_max,
            opening_max: limits.opening_connections.max(1),
            anonymous_max,
            displacement_turn: <_>::default(),
            // The pool holds twice this share. The listener's other places stay free for newcomers.
            connections: FairPool::new(connections_max.saturating_sub(anonymous_max) / 2),
            input_memory: FairPool::new(limits.total_memory_bytes / 3),
            caller_connections_max: limits.connections,
            open_requests: FairPool::new(limits.requests() + UNREAD_REFUSALS_MAX),
            polls: FairPool::new(POLLS_PER_CORE * cores),
            signature_throttles: SignatureThrottles::default(),
            entries: Mutex::default(),
        }
    }

    /// Registers a new connection as opening. Waits if there is no room, and none can be made yet.
    pub(crate) async fn register(
        &self,
        peer: IpAddr,
        close_all: &CancellationToken,
    ) -> Arc<ConnectionState> {
        loop {
            {
                let entries = &mut *self.entries.lock();
                let opening_count = entries.opening.by_id.len() + entries.queued.len();
                // Opening connections borrow the listener's free places, and never keep its last one.
                let is_listener_full = entries.open_count + 1 >= self.connections_max;
                let is_full =
                    opening_count >= self.opening_max || (is_listener_full && opening_count > 0);
                if !is_full || entries.opening.displace_one() {
                    entries.next_id += 1;
                    entries.open_count += 1;
                    let signatures = self.signature_throttles.for_connection(peer);
                    let state = ConnectionState::new(
                        entries.next_id,
                        peer,
                        close_all.child_token(),
                        signatures,
                    );
                    entries.opening.insert(&state);
                    return state;
                }
            }
            sleep(ROOM_POLL_INTERVAL).await;
        }
    }

    /// Whether half of the anonymous places are taken.
    pub(crate) fn is_crowded(&self) -> bool {
        2 * self.entries.lock().anonymous.by_id.len() >= self.anonymous_max
    }

    /// Makes an opening connection anonymous, once there is room. It cannot be displaced while it waits.
    pub(crate) async fn admit_first_request(&self, connection: &Arc<ConnectionState>) {
        {
            let entries = &mut *self.entries.lock();
            entries.opening.remove(connection.id);
            entries.queued.insert(connection.id);
        }
        connection.record_first_bytes();
        let try_admit = |may_displace: bool| {
            let Entries { anonymous, queued, .. } = &mut *self.entries.lock();
            let has_room = anonymous.by_id.len() < self.anonymous_max
                || (may_displace && anonymous.displace_one());
            if has_room {
                queued.remove(&connection.id);
                anonymous.insert(connection);
            }
            has_room
        };
        if !try_admit(false) {
            let _turn = self.displacement_turn.lock().await;
            while !try_admit(true) {
                sleep(ROOM_POLL_INTERVAL).await;
            }
        }
    }

    pub(crate) fn remove(&self, connection: &ConnectionState) {
        let mut entries = self.entries.lock();
        entries.open_count -= 1;
        entries.opening.remove(connection.id);
        entries.queued.remove(&connection.id);
        entries.anonymous.remove(connection.id);
        entries.attributed.remove(&connection.id);
        let Some(payer) = entries.payers.remove(&connection.id) else { return };
        if let Some(connections) = entries.by_payer.get_mut(&payer) {
            connections.remove(connection);
        }
        entries.closing.remove(&(payer, connection.id));
    }

    /// Notes that a connection has shown a valid token.
    pub(crate) fn attribute(&self, connection: &Arc<ConnectionState>, token: &Arc<VerifiedToken>) {
        let mut owner = connection.owner.lock();
        // A connection stays among those that may be displaced until its caller has paid for it.
        let mut is_paid = true;
        match &mut *owner {
            Owner::RegionalCache => return,
            // A cache forwards the requests of many callers, and has admitted each of them itself.
            _ if token.caller.grant.is_regional_cache() => *owner = Owner::RegionalCache,
            Owner::Caller { token: known, previous, is_shared, .. } => {
                if !known.is(&token.caller) {
                    *is_shared |= *known.account != *token.caller.account();
                    *previous =
                        Some(std::mem::replace(known, ShownToken::of(&token.caller)).into());
                }
                return;
            }
            Owner::Anonymous => {
                let caller = token.caller.account().into();
                let permit = self.connections.try_acquire(&caller, 1);
                let permit = permit
                    .filter(|_| self.connections.held_by(&caller) <= self.caller_connections_max);
                if permit.is_none() {
                    close(connection, CLOSE_GRACE, "too many connections");
                }
                is_paid = permit.is_some() && connection.extra_bytes() == 0;
                let token = ShownToken::of(&token.caller);
                *owner =
                    Owner::Caller { token, previous: None, is_shared: false, _connection: permit };
            }
        }
        drop(owner);
        let grant = &token.caller.grant;
        let payer = (!grant.is_full_admin() && !grant.is_regional_cache())
            .then(|| CallerName::from(token.caller.account()))
            .map(|payer| (self.free_bytes(&payer), payer));
        let mut entries = self.entries.lock();
        if entries.anonymous.by_id.contains_key(&connection.id) {
            entries.attributed.insert(connection.id, connection.clone());
            if let Some((free_bytes, payer)) = payer {
                entries.payers.insert(connection.id, payer.clone());
                let room_bytes = free_bytes.saturating_sub(CONNECTION_BYTES);
                self.close_idle(&mut entries, &payer, room_bytes, IDLE_SEARCH_STEPS);
                let mut memory = self.admission.connection_memory(&payer, ConnectionPhase::Open);
                if memory.try_grow(CONNECTION_BYTES) {
                    entries.by_payer.entry(payer).or_default().insert(connection.clone(), memory);
                } else {
                    let memory =
                        self.closing_memory(&payer).or_else(|| entries.displace_closing(&payer));
                    entries.close_for_memory(&payer, connection, memory);
                }
            }
        }
        if is_paid {
            entries.anonymous.remove(connection.id);
        }
    }

    fn closing_memory(&self, payer: &CallerName) -> Option<ConnectionMemory> {
        let mut memory = self.admission.connection_memory(payer, ConnectionPhase::Closing);
        memory.try_grow(CONNECTION_BYTES).then_some(memory)
    }

    fn close_idle(
        &self,
        entries: &mut Entries,
        payer: &CallerName,
        free_bytes: usize,
        steps_max: usize,
    ) {
        let Some(connections) = entries.by_payer.get_mut(payer) else { return };
        for connection in connections.take_excess(free_bytes, steps_max) {
            entries.close_for_memory(payer, &connection, self.closing_memory(payer));
        }
    }

    /// The memory beyond which a caller's idle connections are closed.
    fn free_bytes(&self, caller: &CallerName) -> usize {
        self.admission
            .unused_request_bytes(caller)
            .saturating_sub(self.input_memory.held_by(caller))
    }

    /// Closes the idle connections of each caller whose requests have come to need their memory.
    pub(crate) fn close_excess_idle(&self) {
        let payers = {
            let by_payer = &mut self.entries.lock().by_payer;
            by_payer.retain(|_, connections| connections.memory_bytes() > 0);
            // A handful of connections is not worth the look at each of thousands of callers.
            let many = by_payer.iter().filter(|(_, it)| it.memory_bytes() > UNSWEPT_BYTES_MAX);
            Vec::from_iter(many.map(|(payer, _)| payer.clone()))
        };
        for payer in payers {
            let free_bytes = self.free_bytes(&payer).max(UNSWEPT_BYTES_MAX);
            self.close_idle(&mut self.entries.lock(), &payer, free_bytes, usize::MAX);
        }
    }

    /// Waits until the caller may have this much more memory for a connection's input.
    pub(crate) fn charge_input(
        &self,
        connection: &ConnectionState,
        caller: &CallerName,
        bytes: usize,
    ) -> BoxFuture<'static, InputCharge> {
        let permit = self.input_memory.acquire(caller, bytes);
        if let Some(memory) = self.closing_input_memory(connection, caller, bytes) {
            return Box::pin(async move { (permit.await, memory) });
        }
        let mut memory = self.admission.connection_memory(caller, ConnectionPhase::Open);
        Box::pin(async move {
            let permit = permit.await;
            memory.grow(bytes).await;
            (permit, memory)
        })
    }

    /// A connection that did not fit finds no room for its buffers either, except beside itself.
    fn closing_input_memory(
        &self,
        connection: &ConnectionState,
        caller: &CallerName,
        bytes: usize,
    ) -> Option<ConnectionMemory> {
        let mut entries = self.entries.lock();
        let mut memory = self.admission.connection_memory(caller, ConnectionPhase::Closing);
        while entries.closing.contains_key(&(caller.clone(), connection.id)) {
            if memory.try_grow(bytes) {
                return Some(memory);
            }
            entries.displace_closing(caller)?;
        }
        None
    }

    /// Notes that a caller has paid for the buffers of its connection.
    pub(crate) fn release_anonymous_place(&self, connection: &ConnectionState) {
        if !connection.closing.is_cancelled() {
            self.entries.lock().anonymous.remove(connection.id);
        }
    }

    /// Closes the idle connections with grown buffers of each caller that waits for such memory.
    pub(crate) fn free_input_memory(&self) {
        if !self.input_memory.has_waiters() {
            return;
        }
        let connections = self.attributed();
        let waiting = connections.iter().filter(|it| it.is_waiting_for_memory());
        let callers = HashSet::<CallerName>::from_iter(waiting.filter_map(|it| it.account()));
        for connection in &connections {
            if connection.open_requests() == 0
                && connection.extra_bytes() > 0
                && connection.account().is_some_and(|caller| callers.contains(&caller))
            {
                close(connection, CLOSE_GRACE, "too much memory");
            }
        }
    }

    /// Lets a write whose connection is ending for lack of memory claim what its caller's readers hold.
    pub(crate) fn claim_for_lost_write(&self, connection: &ConnectionState) {
        let Some(caller) = connection.account().filter(|_| connection.may_be_writing()) else {
            return;
        };
        let did_not_fit =
            self.entries.lock().closing.contains_key(&(caller.clone(), connection.id));
        if did_not_fit || connection.is_waiting_for_memory() {
            self.admission.claim_readers_memory(&caller);
        }
    }

    /// Ends the watches, unread responses and idle connections of each caller whose large land needs their memory.
    /// A connection that other callers share stays open.
    pub(crate) fn close_for_claims(&self) {
        let callers = HashSet::<CallerName>::from_iter(self.admission.grant_memory_claims());
        if callers.is_empty() {
            return;
        }
        for connection in self.attributed() {
            if (connection.is_only_sending() || connection.is_idle())
                && connection.sole_account().is_some_and(|caller| callers.contains(&caller))
            {
                close(&connection, Duration::ZERO, "too much memory");
            }
        }
    }

    /// Closes the connections that have had a request, each once its responses have been sent.
    pub(crate) fn close_used(&self) {
        let anonymous =
            Vec::from_iter(self.entries.lock().anonymous.by_id.values().map(|(_, it)| it.clone()));
        let all = anonymous.into_iter().chain(self.attributed());
        all.filter(|it| it.has_had_request()).for_each(|it| it.closing.cancel());
    }

    fn attributed(&self) -> Vec<Arc<ConnectionState>> {
        self.entries.lock().attributed.values().cloned().collect()
    }

    /// Counts a request until its response has been sent. With `None`, the request's stream must be reset.
    ///
    /// The connection is then closed, because resets pile up for a client that does not read. One that
    /// other callers share stays open for as long as its client takes the resets.
    pub(crate) fn open_request(&self, connection: &Arc<ConnectionState>) -> Option<OpenRequest> {
        let permit = match &*connection.owner.lock() {
            Owner::RegionalCache => Some(None),
            Owner::Caller { token, .. } => {
                self.open_requests.try_acquire(&token.account, 1).map(Some)
            }
            Owner::Anonymous => {
                (connection.open_requests() < ANONYMOUS_REQUESTS_PER_CONNECTION).then_some(None)
            }
        };
        if permit.is_none()
            && !(connection.is_shared() && connection.count_reset() <= UNSENT_RESETS_MAX)
        {
            close(connection, CLOSE_GRACE, "too many requests");
        }
        permit.map(|permit| connection.open_request(permit))
    }

    pub(crate) fn poll_throttle(&self, token: &VerifiedToken) -> PollThrottle {
        let caller = token.caller.account().into();
        PollThrottle::new(caller, self.open_requests.clone(), self.polls.clone())
    }

    /// Closes the connections of revoked tokens, which frees the responses that they left unread.
    /// A connection that has shown several tokens stays open unless the last two are both revoked.
    pub(crate) fn close_revoked(&self, revocations: &Revocations) {
        for connection in self.attributed() {
            let is_revoked = matches!(&*connection.owner.lock(),
                Owner::Caller { token, previous, .. } if token.is_revoked(revocations)
                    && previous.as_ref().is_none_or(|it| it.is_revoked(revocations)));
            if is_revoked {
                close(&connection, CLOSE_GRACE, "revoked");
            }
        }
    }
}

fn close(connection: &ConnectionState, grace: Duration, reason: &'static str) {
    if connection.close_within(grace) {
        counter!("trunkline_http_connections_closed_total", "reason" => reason).increment(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_many_callers_take_their_shares_the_listener_has_places_left() {
        let limits = Limits::default();
        let table = ConnectionTable::new(&limits, Admission::new(&limits), 1500);
        let take_all = |caller: u32| {
            let (pool, caller) = (&table.connections, caller.to_string().into());
            std::iter::from_fn(move || pool.try_acquire(&caller, 1))
        };
        let permits = Vec::from_iter((0..100).flat_map(take_all));
        assert!(permits.len() + table.anonymous_max <= 1500);
    }
}
