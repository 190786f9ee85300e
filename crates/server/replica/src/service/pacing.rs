//! Keeps one writer's costly lands from holding up everyone else.
//!
//! A land costs every replica three things in turn: its verdict, the flush of its index rows, and
//! its derivation. Each step is slower than the one before. If a later step fell far behind, all
//! lands would wait for the disk, or nobody could read the head.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trunkline_admission::Budget;
use trunkline_derived::DerivedData;
use trunkline_model::LandCost;
use trunkline_protocol::Result;
use trunkline_repo::RequestContext;
use trunkline_state::{EntryHeader, Refusal, Reply, StateInfo};

use super::{Replica, disk_error};
use crate::state::refusal_error;

/// A land with more rows takes turns with other such lands. Its verdict takes about 40 ms or more.
const LARGE_LAND_ROWS: u64 = 32_768;
/// The extra time that a verdict is allowed for each MiB of its land's cost. That comes to about 40 µs
/// for each row, which is enough on a busy machine with nothing in its caches.
const WORK_PER_MIB: Duration = Duration::from_millis(50);
/// How long a large land tries for a turn before its writer is told to retry.
const TURN_PATIENCE: Duration = Duration::from_secs(4);
/// Twice the distance that checkpoints can have, and half of that at which reads start to wait.
const DERIVATION_LAG_MAX: u64 = 32_768;
/// Lands must go on, if slowly, while derivation starts over or cannot write.
const CHARGE_AFTER_VERDICT_MAX: Duration = Duration::from_secs(10);

/// Proposes the entry that judges a land. A large land waits for its turn first.
pub(super) async fn propose_verdict(
    replica: &Replica,
    budget: &Budget,
    entry: Bytes,
    cost: LandCost,
) -> Result<Reply> {
    let work = WORK_PER_MIB * (cost.memory_bytes() >> 20) as u32;
    if cost.rows <= LARGE_LAND_ROWS {
        return replica.propose_for(budget, entry, work).await;
    }
    let state = &replica.state;
    // An import does not pause.
    let pause = || match budget.is_administrator() {
        true => Duration::ZERO,
        false => state.verdict_pause().time_left(),
    };
    let deadline = Instant::now() + pause() + TURN_PATIENCE;
    let mut next_turn = 0;
    loop {
        let is_ready = async {
            state.reach(move |info| info.turn >= next_turn).await;
            state.flush_caught_up().await;
            while !pause().is_zero() {
                sleep(pause()).await;
            }
        };
        if Instant::now() >= deadline || timeout_at(deadline, is_ready).await.is_err() {
            return Err(refusal_error(Refusal::TurnTaken));
        }
        let turn = state.info().turn;
        let entry = EntryHeader::for_turn(&entry, turn).map_err(disk_error)?;
        match replica.propose_for(budget, entry, work).await? {
            Err(Refusal::TurnTaken) => next_turn = turn + 1,
            reply => return Ok(reply),
        }
    }
}

/// Keeps an accepted land charged to its caller while flushing or derivation is behind. A caller
/// whose share is used up then has to wait, and other callers do not.
pub(super) fn charge_until_caught_up(replica: &Replica, context: &RequestContext) {
    let StateInfo { head, total_weight, .. } = replica.state.info();
    let is_derived = move |derived: &DerivedData| {
        derived.newest_tree().distance_to(head, total_weight) <= DERIVATION_LAG_MAX
    };
    if is_derived(&replica.derived.current()) && !replica.state.is_flush_behind() {
        return;
    }
    let (replica, budget) = (replica.clone(), context.budget.clone());
    tokio::spawn(async move {
        let flushed = timeout(CHARGE_AFTER_VERDICT_MAX, replica.state.flush_caught_up());
        let _ =
            tokio::join!(flushed, replica.derived.wait_until(CHARGE_AFTER_VERDICT_MAX, is_derived));
        drop(budget);
    });
}
