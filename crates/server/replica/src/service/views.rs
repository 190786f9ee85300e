//! Builds the view of a trunk number: the newest derived checkpoint at or before that number, plus
//! an overlay of the changes since. It also reads the overlay that a layer adds to a view.

use std::io;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_admission::Budget;
use trunkline_database::damaged;
use trunkline_derived::{DerivedData, DerivedTree, Gap, TREE_DISTANCE_MAX};
use trunkline_drafts::LayerParts;
use trunkline_model::{
    Change, ChangesetId, Checkpoint, Layer, Overlay, RepoPath, Seq, TreeId, TreeNode, View,
};
use trunkline_protocol::{Error, ErrorCode, Result};
use trunkline_repo::{HeldView, SharedBuilds};
use trunkline_state::{changeset_id_at, version_changes, version_landed_as};

use super::{READ_WAIT_MAX, Replica, disk_error};
use crate::state::LiveState;

const CACHE_BYTES: u64 = 64 << 20;
/// If an overlay would weigh more than this, it is worth waiting for a newer checkpoint. An
/// ordinary change weighs 1, and a change with a very long path weighs more.
const OVERLAY_WEIGHT_USUAL: u64 = 65_536;
// Otherwise the readers of recent numbers in a gap would have to take turns.
const _: () = assert!(TREE_DISTANCE_MAX <= OVERLAY_WEIGHT_USUAL);
/// The heaviest overlay that is built, since a heavier one would take too much memory. Only a
/// restart of derivation leads to such an overlay.
const OVERLAY_WEIGHT_MAX: u64 = 400_000;
/// The memory of a view for each unit of weight: an entry of the overlay, and its path.
const BYTES_PER_WEIGHT: usize = 320;
/// A branch's view is built on one of this many views before it, if the cache has one.
const EARLIER_VIEWS_SOUGHT: usize = 256;

/// The key is the state's generation, the derived data's generation and the trunk number.
pub(super) type ViewCache = SharedBuilds<(u64, u64, Seq), Arc<View>, ViewWeight>;

#[derive(Clone)]
pub(super) struct ViewWeight;

impl<K> Weighter<K, Arc<View>> for ViewWeight {
    fn weight(&self, _: &K, view: &Arc<View>) -> u64 {
        view.memory_bytes() as u64
    }
}

pub(super) fn cache() -> ViewCache {
    SharedBuilds::new(Cache::with_weighter(64, CACHE_BYTES, ViewWeight))
}

pub(super) async fn view(replica: &Replica, budget: &Budget, at: Seq) -> Result<HeldView> {
    match at.is_on_branch() {
        true => Box::pin(branch_view(replica, budget, at)).await,
        false => trunk_view(replica, budget, at).await,
    }
}

fn cache_key(replica: &Replica, at: Seq) -> (u64, u64, Seq) {
    (replica.state.generation(), replica.derived.current().generation(), at)
}

/// Lays a branch's lands over the view of its base, or over a recent view of the branch itself.
async fn branch_view(replica: &Replica, budget: &Budget, at: Seq) -> Result<HeldView> {
    let branch = super::branches::reach(replica, budget, at).await?;
    let (start, mut memory) = (branch.number.at(0), None);
    let build = async {
        let mut earlier = (start.0..at.0).rev().take(EARLIER_VIEWS_SOUGHT);
        let beneath = match earlier.find_map(|seq| replica.views.get(&cache_key(replica, Seq(seq))))
        {
            Some(view) => HeldView { view, memory: None },
            None => trunk_view(replica, budget, branch.base).await?,
        };
        memory = Some(budget.try_reserve(
            beneath.memory_bytes() + branch.total_weight as usize * BYTES_PER_WEIGHT,
        )?);
        let assemble = move |live: &LiveState| {
            let changes = changes_between(live, beneath.seq().max(start), at)?;
            Ok(Arc::new(beneath.advanced(at, changeset_id_at(live, at)?, &changes)))
        };
        replica.compute(budget, move |_, live| assemble(live).map_err(disk_error)).await
    };
    let view = replica.views.get_or_build(&cache_key(replica, at), budget, build).await?;
    Ok(HeldView { view, memory })
}

async fn trunk_view(replica: &Replica, budget: &Budget, at: Seq) -> Result<HeldView> {
    replica.reach(at).await?;
    if at == Seq::ZERO {
        return Ok(HeldView::default());
    }
    let key = cache_key(replica, at);
    let mut memory = None;
    let build = async {
        let record =
            replica.compute(budget, move |_, live| live.record(at).map_err(disk_error)).await?;
        let (id, total_weight) = (record.id, record.total_weight);
        let distance = move |from: &DerivedTree| from.distance_to(at, total_weight);
        // Wait for the newest checkpoint, but not for a gap in the older ones. Backfilling a gap
        // takes long, and another replica may have no gap.
        let near = |derived: &DerivedData| distance(&derived.newest_tree()) <= OVERLAY_WEIGHT_USUAL;
        let derived = replica.derived.wait_until(READ_WAIT_MAX, near).await;
        let derived = derived.unwrap_or_else(|| replica.derived.current());
        let base =
            replica.compute(budget, move |_, _| derived.tree_at_or_before(at).map_err(disk_error));
        let base = base.await?;
        let _far_view_guard = match distance(&base) {
            ..=OVERLAY_WEIGHT_USUAL => None,
            far if far > OVERLAY_WEIGHT_MAX => return Err(still_deriving(replica)),
            _ => Some(replica.far_view_lock.try_lock().map_err(|_| still_deriving(replica))?),
        };
        // Other callers may be waiting for this view, so fail at once if this caller has no memory
        // left.
        memory = Some(budget.try_reserve(distance(&base) as usize * BYTES_PER_WEIGHT)?);
        let assemble = move |live: &LiveState| build_view(live, base.checkpoint, at, id);
        replica.compute(budget, move |_, live| assemble(live).map_err(disk_error)).await
    };
    let view = replica.views.get_or_build(&key, budget, build).await?;
    Ok(HeldView { view, memory })
}

fn build_view(
    live: &LiveState,
    checkpoint: Checkpoint,
    at: Seq,
    id: ChangesetId,
) -> io::Result<Arc<View>> {
    Ok(Arc::new(View::new(at, id, checkpoint, &changes_between(live, checkpoint.seq, at)?)))
}

/// The changes of the lands after `after` up to `through`, oldest first.
fn changes_between(live: &LiveState, after: Seq, through: Seq) -> io::Result<Vec<Change>> {
    let mut changes = Vec::new();
    for seq in (after.0 + 1..=through.0).map(Seq) {
        match &live.land(seq)?.changes {
            Some(list) => changes.extend_from_slice(list),
            None => {
                for page in live.record(seq)?.pages(live) {
                    changes.extend(page?);
                }
            }
        }
    }
    Ok(changes)
}

/// Combines a draft's version with its parents, or the parts of a candidate.
pub(super) async fn overlay(
    replica: &Replica,
    budget: &Budget,
    layer: Layer,
    over: Option<Seq>,
) -> Result<Overlay> {
    replica.check_ready()?;
    if let Some(over) = over {
        // Only then does the state tell which parents have landed by that number.
        replica.reach(over).await?;
    }
    let read = || replica.compute(budget, move |_, live| LayerParts::read(live, layer, over));
    let LayerParts { base, versions: stack, merged, week } = match read().await {
        Err(error) if error.code == ErrorCode::NotFound => {
            // The layer may have been made through another replica a moment ago.
            replica.confirm().await?;
            read().await?
        }
        found => found?,
    };
    if week.is_some_and(|week| replica.state.info().has_expired(week)) {
        let message = format!("{layer} has expired, because it was made more than five weeks ago");
        return Err(Error::new(ErrorCode::Expired, message));
    }
    let change_count: u64 = stack.iter().map(|version| version.change_count).sum();
    budget.keep(budget.try_reserve(2 * change_count as usize * BYTES_PER_WEIGHT)?);
    let combine = move |replica: &Replica, live: &LiveState| {
        let mut changes = Vec::new();
        for version in &stack {
            // The contents of a version that has landed are stored for good.
            if replica.state.info().has_expired(version.week)
                && version_landed_as(live, version).map_err(disk_error)?.is_none()
            {
                let message = format!(
                    "{layer} has expired, because it was saved more than five weeks ago; read a \
                     newer version, or save the draft again from a working copy that holds it"
                );
                return Err(Error::new(ErrorCode::Expired, message));
            }
            let mut next = Some(RepoPath::root());
            while let Some(after) = next {
                let page = version_changes(live, version, &after).map_err(disk_error)?;
                changes.extend(page.items);
                next = page.next;
            }
        }
        changes.extend(merged);
        let mut overlay = Overlay::new(base, changes);
        if let (Layer::Draft(_), [parents @ .., top]) = (layer, &stack[..])
            && top.omits_landed_parents == Some(true)
        {
            overlay.parents = Some(parents.iter().map(|parent| parent.draft.clone()).collect());
        }
        Ok(overlay)
    };
    replica.compute(budget, combine).await
}

/// Reads tree nodes. The ids come from one of this replica's views, so this replica has derived
/// each of them.
pub(super) async fn trees(
    replica: &Replica,
    budget: &Budget,
    ids: Vec<TreeId>,
) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
    replica.check_ready()?;
    let read = move |replica: &Replica, _: &LiveState| {
        let (info, derived) = (replica.state.info(), replica.derived.current());
        let load = |id| match replica.derived.node(&derived, id).map_err(disk_error)? {
            Some(node) => Ok((id, node)),
            // The view may be from before derivation started over.
            None if derived.trees().gap().is_some() || derived.trees().is_behind(&info) => {
                Err(still_deriving(replica))
            }
            None => {
                Err(disk_error(derived.mark_corrupt(damaged(format!("tree node {id} is lost")))))
            }
        };
        ids.into_iter().map(load).collect()
    };
    replica.compute(budget, read).await
}

pub(super) fn still_deriving(replica: &Replica) -> Error {
    let (name, derived, head) =
        (&replica.name, replica.derived.current(), replica.state.info().head);
    let gaps = derived.all_progress().iter().filter_map(|kind| kind.gap());
    Error::unavailable(match gaps.min_by_key(Gap::filled_through) {
        Some(gap) => format!(
            "{name} is still deriving older trees and path history, and has reached {} of {}; \
             retry later",
            gap.filled_through(),
            gap.end()
        ),
        None => format!("{name} is still deriving the tree at {head}; retry shortly"),
    })
}
