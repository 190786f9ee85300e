//! Refuses a land whose [cost for the Git gateways](super::large_folders) was estimated from a tree
//! that lacks its token's own large lands.
//!
//! A token could otherwise fill a folder, and edit it unpaced through a replica that has not applied
//! or derived those lands yet. Another token's lands never cause this refusal.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;
use trunkline_derived::DerivedTree;
use trunkline_model::Seq;
use trunkline_protocol::{Error, Result};
use trunkline_repo::RequestContext;
use trunkline_state::StateInfo;

use super::large_folders::{ACCOUNTS_MAX, GatewayCost};
use super::pacing::{CHARGE_AFTER_VERDICT_MAX, DERIVATION_LAG_MAX};
use super::{Replica, disk_error};
use crate::state::LiveState;

/// A check takes a round trip to the leader, so a token may propose this many changesets without one.
const UNCHECKED_CHANGESETS_MAX: usize = 16;
/// Lighter lands are not counted, so a writer of ordinary lands is never refused, however busy it is.
const LARGE_LAND_WEIGHT_MIN: u64 = 128;
/// How many of the newest lands are searched for large ones.
const SEARCHED_LANDS_MAX: u64 = 16_384;

pub(super) struct EstimateChecker {
    /// For each account, the changesets that it has sent since it last passed a check.
    unchecked_counts: Cache<String, Arc<AtomicUsize>>,
    large_lands: Mutex<LargeLands>,
    /// The newest derived tree at the last refusal, and when a land was first refused with that tree.
    refusing_since: Mutex<Option<(Seq, Instant)>>,
}

/// The large lands among the newest ones. They are sought only while derivation is far behind.
#[derive(Default)]
struct LargeLands {
    state_generation: u64,
    searched_through: Seq,
    /// Each land's number, account and weight, oldest first.
    lands: VecDeque<(Seq, String, u64)>,
}

impl Default for EstimateChecker {
    fn default() -> Self {
        EstimateChecker {
            unchecked_counts: Cache::new(ACCOUNTS_MAX),
            large_lands: Mutex::default(),
            refusing_since: Mutex::default(),
        }
    }
}

/// Checks a land that is about to be proposed. A refusal asks for a retry, which gets a new estimate.
pub(super) async fn check(
    replica: &Replica,
    context: &RequestContext,
    cost: &GatewayCost,
) -> Result<()> {
    let Some(tree) = cost.estimated_from else { return Ok(()) };
    let (checker, account) = (&replica.estimate_checker, context.caller().account());
    let unchecked =
        checker.unchecked_counts.get_or_insert_with(account, || Result::<_>::Ok(Arc::default()))?;
    let count = unchecked.fetch_add(cost.changeset_count, Ordering::Relaxed) + cost.changeset_count;
    if count <= UNCHECKED_CHANGESETS_MAX {
        return Ok(());
    }
    replica.confirm().await?;
    let StateInfo { head, total_weight, .. } = replica.state.info();
    if tree.distance_to(head, total_weight) > DERIVATION_LAG_MAX {
        let account = account.to_owned();
        let weigh = move |replica: &Replica, live: &LiveState| {
            let mut large_lands = replica.estimate_checker.large_lands.lock();
            large_lands.search(replica, live, head).map_err(disk_error)?;
            Ok(large_lands.weight_after(tree.checkpoint.seq, &account))
        };
        let own_weight = replica.compute(&context.budget, weigh).await?;
        if own_weight > DERIVATION_LAG_MAX && !checker.is_derivation_stuck(replica, &tree) {
            return Err(Error::overloaded(
                "this replica is still deriving the tree after this token's large lands; retry shortly",
            ));
        }
    }
    unchecked.store(0, Ordering::Relaxed);
    Ok(())
}

impl EstimateChecker {
    /// Whether retries have long been unable to get a newer tree than `tree`. Lands must go on while
    /// derivation starts over or cannot write.
    fn is_derivation_stuck(&self, replica: &Replica, tree: &DerivedTree) -> bool {
        let newest = replica.derived.current().newest_tree().checkpoint.seq;
        let mut refusing_since = self.refusing_since.lock();
        refusing_since.take_if(|(seq, _)| *seq != newest);
        let (_, since) = refusing_since.get_or_insert((newest, Instant::now()));
        newest <= tree.checkpoint.seq && since.elapsed() >= CHARGE_AFTER_VERDICT_MAX
    }
}

impl LargeLands {
    /// Reads the lands up to `head` that have not been read yet. This blocks.
    fn search(&mut self, replica: &Replica, live: &LiveState, head: Seq) -> io::Result<()> {
        let state_generation = replica.state.generation();
        if self.state_generation != state_generation {
            *self = LargeLands { state_generation, ..LargeLands::default() };
        }
        let too_old = Seq(head.0.saturating_sub(SEARCHED_LANDS_MAX));
        self.lands.drain(..self.lands.partition_point(|(seq, ..)| *seq <= too_old));
        for seq in (self.searched_through.max(too_old).0 + 1..=head.0).map(Seq) {
            let record = live.record(seq)?;
            if record.weight >= LARGE_LAND_WEIGHT_MIN {
                self.lands.push_back((seq, record.header.landed_by, record.weight));
            }
            self.searched_through = seq;
        }
        Ok(())
    }

    fn weight_after(&self, after: Seq, account: &str) -> u64 {
        let own = self.lands.iter().filter(|(seq, by, _)| *seq > after && by == account);
        own.map(|(.., weight)| weight).sum()
    }
}
