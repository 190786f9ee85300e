//! The land rule: whether a land is accepted.
//!
//! The checks run in a fixed order: the token, the change ids, the base, the drafts of those ids,
//! conflicts with later lands, whether the changes fit the files at the head, the paths asserted to
//! be unchanged, a purge in the meantime, and last whether its uploads still exist. Before all of
//! them, `apply` checks that the land was judged by the current policies.
//!
//! The base says whether the land is for the trunk or for a release branch, and the rule is the same for both.

use std::io;

use trunkline_model::{RepoPath, Seq};

use crate::command::{LANDED_EARLIER_FEATURE_LEVEL, PreparedChangeset};
use crate::index::{IndexUpdate, LoadedRows, touched_since};
use crate::transaction::Transaction;
use crate::{
    BRANCH_WEIGHT_MAX, DraftRecord, InlineObject, Outcome, PathConflict, Preload, PreparedLand,
    Refusal, Reply, StateInfo, Tables, Tip, audit, backlog, drafts, history, policies, tokens,
    uploads,
};

pub(crate) enum Verdict {
    /// The land is a retry. The stack landed earlier, with this last number.
    AlreadyLanded(Seq),
    /// The records are those of the drafts that land with the stack.
    Accepted(Tip, IndexUpdate, Vec<DraftRecord>),
    Refused(Refusal),
}

/// Judges a land on top of the state that `info` describes. This writes nothing.
pub(crate) fn judge(
    tables: &dyn Tables,
    land: &PreparedLand,
    info: &StateInfo,
    preload: Option<Preload>,
) -> io::Result<Verdict> {
    if tokens::is_revoked(tables, &land.token)? {
        return Ok(Verdict::Refused(Refusal::TokenRevoked));
    }
    if let Some(settled) = settled_by_ids(tables, land)? {
        return Ok(settled.map_or_else(Verdict::Refused, Verdict::AlreadyLanded));
    }
    let tip = match Tip::above(tables, info, land.base)?.and_then(|tip| check_room(land, tip)) {
        Ok(tip) => tip,
        Err(refusal) => return Ok(Verdict::Refused(refusal)),
    };
    let head = tip.head;
    let drafts = match drafts::drafts_of_land(tables, land, info)? {
        Ok(drafts) => drafts,
        Err(refusal) => return Ok(Verdict::Refused(refusal)),
    };
    let preloaded = preload.map(|preload| preload.catch_up(tables, tip)).transpose()?.flatten();
    let rows = preloaded.map_or_else(|| LoadedRows::load(tables, land), Ok)?;
    let update = match rows.judge(land, head)? {
        Ok(update) => update,
        Err(refusal) => return Ok(Verdict::Refused(refusal)),
    };
    let stale = stale_paths(tables, land, head)?;
    Ok(if !stale.is_empty() {
        Verdict::Refused(Refusal::Stale(stale))
    } else if land.tombstone_count != info.tombstone_count() {
        Verdict::Refused(Refusal::PurgedMeanwhile)
    } else if !uploads::all_exist(info, &land.uploads) {
        Verdict::Refused(Refusal::UploadExpired)
    } else {
        Verdict::Accepted(tip, update, drafts)
    })
}

/// The paths that the land asserts to be unchanged, and that a land after its base has touched.
fn stale_paths(
    tables: &dyn Tables,
    land: &PreparedLand,
    head: Seq,
) -> io::Result<Vec<PathConflict>> {
    let Some(paths) = &land.unchanged else { return Ok(Vec::new()) };
    let mut stale = touched_since(tables, paths.iter(), land.base)?;
    // Asserting the root asserts that the base is the head.
    if head > land.base && paths.iter().any(RepoPath::is_root) {
        stale.insert(0, PathConflict { path: RepoPath::root(), touched_by: head });
    }
    Ok(stale)
}

/// Judges a land, and appends it to the trunk or to its branch if it is accepted.
pub(crate) fn land(
    state: &mut Transaction<'_>,
    land: PreparedLand,
    objects: Vec<InlineObject>,
) -> io::Result<Reply> {
    let preload = state.preloads.extract_if(.., |preload| preload.is_for(&land)).next();
    let (mut tip, drafts) = match judge(state, &land, &state.info, preload)? {
        Verdict::AlreadyLanded(seq) if state.info.feature_level >= LANDED_EARLIER_FEATURE_LEVEL => {
            return Ok(Ok(Outcome::LandedEarlier(seq)));
        }
        Verdict::AlreadyLanded(seq) => return Ok(Ok(Outcome::Landed(seq))),
        Verdict::Refused(refusal) => return Ok(Err(refusal)),
        Verdict::Accepted(tip, update, drafts) => {
            update.save(state);
            (tip, drafts)
        }
    };
    let (head, changesets) = (tip.head, land.stack.len() as u64);
    for changeset in land.stack {
        if !head.is_on_branch() {
            policies::enact(state, &changeset.header)?;
        }
        if let Some(time) = land.audit_time {
            audit::append_land(state, time, &land.token, tip.head.next(), &changeset.header)?;
        }
        history::append(state, &mut tip, changeset)?;
    }
    drafts.into_iter().try_for_each(|draft| drafts::mark_landed(state, draft))?;
    assert_eq!(tip.head.0 - head.0, changesets, "each changeset takes the next number");
    backlog::queue(state, land.token, objects);
    uploads::mark_named(state, &land.uploads)?;
    Ok(Ok(Outcome::Landed(tip.head)))
}

fn check_room(land: &PreparedLand, tip: Tip) -> Result<Tip, Refusal> {
    let weight = || land.stack.iter().map(PreparedChangeset::weight).sum::<u64>();
    // A land without files weighs nothing, but reading the branch still visits it.
    let land_count = tip.head.number() + land.stack.len() as u64;
    if tip.is_closed {
        Err(Refusal::BranchClosed)
    } else if tip.head.is_on_branch()
        && land_count.max(tip.total_weight + weight()) > BRANCH_WEIGHT_MAX
    {
        Err(Refusal::BranchFull)
    } else {
        Ok(tip)
    }
}

/// The verdict, if one of the stack's change ids has landed.
pub(crate) fn settled_by_ids(
    tables: &dyn Tables,
    land: &PreparedLand,
) -> io::Result<Option<Result<Seq, Refusal>>> {
    let mut landed = Vec::new();
    for changeset in &land.stack {
        let id = &changeset.header.change_id;
        match history::change_id_row(tables, land.base.branch(), id)? {
            Some(row) if row.digest == changeset.digest => landed.push((id, row.seq)),
            Some(row) => return Ok(Some(Err(Refusal::ChangeIdReused(id.clone(), row.seq)))),
            None => {}
        }
    }
    let Some(&(id, last)) = landed.last() else { return Ok(None) };
    let consecutive = landed.array_windows().all(|[(_, before), (_, seq)]| before.next() == *seq);
    if consecutive && landed.len() == land.stack.len() {
        return Ok(Some(Ok(last)));
    }
    Ok(Some(Err(Refusal::PartlyLanded(id.clone(), last))))
}
