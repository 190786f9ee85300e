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
use trunkline_state::{Command, EntryHeader, Refusal, Reply, StateInfo};

use super::{Replica, disk_error};
use crate::state::{State, refusal_error};

/// Reading more rows during a verdict would hold up the other lands for over 10 ms.
const PRELOADED_LAND_ROWS: u64 = 4096;
/// A land with more rows takes turns with other such lands.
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
        if cost.rows > PRELOADED_LAND_ROWS {
            Box::pin(preload(replica, budget, &entry)).await?;
        }
        return replica.propose_for(budget, entry, work).await;
    }
    let (state, is_administrator) = (&replica.state, budget.is_administrator());
    let deadline = Instant::now() + pause_left(state, is_administrator) + TURN_PATIENCE;
    let mut next_turn = 0;
    loop {
        let is_ready = wait_for_turn(state, next_turn, is_administrator);
        if Instant::now() >= deadline || timeout_at(deadline, is_ready).await.is_err() {
            return Err(refusal_error(Refusal::TurnTaken));
        }
        let turn = state.info().turn;
        Box::pin(preload(replica, budget, &entry)).await?;
        let entry = EntryHeader::for_turn(&entry, turn).map_err(disk_error)?;
        match replica.propose_for(budget, entry, work).await? {
            Err(Refusal::TurnTaken) => next_turn = turn + 1,
            reply => return Ok(reply),
        }
    }
}

/// Has every replica load a land's rows beside the log, and waits until this replica has done so.
async fn preload(replica: &Replica, budget: &Budget, entry: &Bytes) -> Result<()> {
    let announcement = Command::AnnounceLand(entry.clone());
    replica
        .propose_for(budget, announcement.encode(), Duration::ZERO)
        .await?
        .map_err(refusal_error)?;
    replica.confirm().await?;
    replica.state.preloaded(entry.clone()).await.map_err(disk_error)
}

async fn wait_for_turn(state: &State, turn: u64, is_administrator: bool) {
    state.reach(move |info| info.turn >= turn).await;
    state.flush_caught_up().await;
    while !pause_left(state, is_administrator).is_zero() {
        sleep(pause_left(state, is_administrator)).await;
    }
}

/// An import does not pause.
fn pause_left(state: &State, is_administrator: bool) -> Duration {
    match is_administrator {
        true => Duration::ZERO,
        false => state.verdict_pause().time_left(),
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

#[cfg(test)]
mod tests {
    use trunkline_consensus::Machine;

    use super::*;
    use crate::state::state_folder;
    use crate::threads::Threads;

    #[tokio::test]
    async fn after_a_large_verdict_the_next_one_waits_unless_an_administrator_sends_it() {
        let folder = tempfile::TempDir::new().unwrap();
        let state = State::new(state_folder(folder.path().into()), Threads::pool());
        state.meta().await.unwrap();
        let small = Command::Revoke { name: "ada".into(), through: 1 }.encode();
        let large = EntryHeader::for_turn(&small, 0).unwrap();
        for (entry, is_large) in [(small, false), (large, true)] {
            state.apply(vec![entry], "position".into()).await.unwrap();
            assert_eq!(state.verdict_pause().has_ever_begun(), is_large);
        }

        tokio::time::pause();
        let began = Instant::now();
        tokio::time::advance(Duration::from_secs(1)).await;
        state.verdict_pause().begin(began);
        for (is_administrator, waited_s) in [(true, 0), (false, 3)] {
            let asked = Instant::now();
            wait_for_turn(&state, 1, is_administrator).await;
            assert_eq!(asked.elapsed().as_secs(), waited_s);
        }
    }
}
