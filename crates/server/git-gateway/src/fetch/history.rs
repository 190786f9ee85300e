//! Works out which commits a fetch sends, and where the client's history ends afterwards.
//!
//! A repository's history is a line, so commits are positions, and sets of commits are ranges.

use std::collections::BTreeSet;
use std::ops::Range;

use trunkline_git_format::GitId;
use trunkline_git_format::request::Deepen;
use trunkline_model::Timestamp;
use trunkline_protocol::{Error, Result};

use crate::repository::Repository;

/// A set of positions, as sorted ranges that neither overlap nor touch.
#[derive(Default)]
pub(super) struct Positions(Vec<Range<u64>>);

impl Positions {
    fn new(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let joins = next.start <= kept.end;
            if joins {
                kept.end = kept.end.max(next.end);
            }
            joins
        });
        Positions(ranges)
    }

    pub(super) fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub(super) fn contains(&self, position: u64) -> bool {
        let next = self.0.get(self.0.partition_point(|range| range.end <= position));
        next.is_some_and(|range| range.contains(&position))
    }

    fn without(&self, other: &Positions) -> Positions {
        let mut ranges = Vec::new();
        for Range { mut start, end } in self.0.iter().cloned() {
            let later = &other.0[other.0.partition_point(|gap| gap.end <= start)..];
            for gap in later.iter().take_while(|gap| gap.start < end) {
                ranges.push(start..gap.start);
                start = gap.end;
            }
            ranges.push(start..end);
        }
        Positions::new(ranges)
    }
}

/// The commits of one fetch.
pub(super) struct CommitSelection {
    pub(super) sent: Positions,
    /// The commits that the client is known to have, with their trees and blobs.
    pub(super) had: Positions,
    /// The commits whose parents the client will lack from now on.
    pub(super) new_shallows: Vec<GitId>,
    /// The commits whose parents the client lacked until now.
    pub(super) unshallowed: Vec<GitId>,
}

impl CommitSelection {
    /// Follows the rules of `git upload-pack`. All arguments are positions.
    pub(super) fn new(
        repository: &Repository,
        wants: &BTreeSet<u64>,
        haves: &[u64],
        shallows: BTreeSet<u64>,
        deepen: Option<Deepen>,
    ) -> Result<Self> {
        // The commits from `newest` back to the first whose parent the repository lacks, or the
        // first that is in `ends`.
        let ancestry = |newest: u64, ends: &BTreeSet<u64>| -> Result<Range<u64>> {
            let end = ends.range(..=newest).next_back().copied().unwrap_or(1);
            Ok(end.max(repository.commit(newest)?.boundary)..newest + 1)
        };

        // Deepening chooses a range of commits for each start. All but its oldest get their parents.
        let (mut ends, mut with_parents) = (BTreeSet::new(), Vec::new());
        let mut starts = wants.clone();
        if let Some(Deepen::Relative(_)) = deepen {
            let nearest_shallow = |want: &u64| shallows.range(..=want).next_back().copied();
            starts = wants.iter().filter_map(nearest_shallow).collect();
        }
        let mut last_since = 0;
        for (start, deepen) in starts.into_iter().filter_map(|start| Some((start, deepen?))) {
            let whole = ancestry(start, &BTreeSet::new())?;
            let oldest = match deepen {
                Deepen::Depth(depth) => whole.end.saturating_sub(depth),
                Deepen::Relative(depth) => start.saturating_sub(depth),
                Deepen::Since(time) => oldest_since(repository, &whole, time, last_since)?,
            };
            last_since = start;
            if oldest >= whole.start {
                ends.insert(oldest);
            }
            // The first commit has no parent to get, and so it stops being shallow too.
            let is_whole = oldest == 0 && repository.commit(start)?.boundary == 0;
            with_parents.push(if is_whole { 1 } else { oldest.max(whole.start) + 1 }..whole.end);
        }
        let with_parents = Positions::new(with_parents);
        ends.retain(|end| !with_parents.contains(*end));
        let unshallowed = shallows.iter().copied().filter(|at| with_parents.contains(*at));
        let unshallowed = Vec::from_iter(unshallowed);

        // A client's commit implies its ancestors only as far as the client's history goes.
        let mut had = Vec::from_iter(unshallowed.iter().map(|at| *at..at + 1));
        for have in haves {
            had.push(shallows.range(..=have).next_back().copied().unwrap_or(1)..have + 1);
        }
        let had = Positions::new(had);
        let all_ends = ends.union(&shallows).copied().collect();
        let parents = unshallowed.iter().map(|at| at - 1).filter(|parent| *parent > 0);
        let wanted = wants.iter().copied().chain(parents).map(|at| ancestry(at, &all_ends));
        let wanted = wanted.collect::<Result<Vec<_>>>()?;
        let sent = Positions::new(wanted.clone()).without(&had);

        for oldest in wanted.iter().map(|range| range.start).filter(|at| sent.contains(*at)) {
            if repository.commit(oldest)?.boundary == oldest {
                ends.insert(oldest);
            }
        }
        let id = |position: &u64| Ok(repository.commit(*position)?.id);
        Ok(CommitSelection {
            sent,
            had,
            new_shallows: ends.difference(&shallows).map(id).collect::<Result<_>>()?,
            unshallowed: unshallowed.iter().map(id).collect::<Result<_>>()?,
        })
    }
}

/// The oldest commit of the unbroken run, at the end of `range`, that is not older than `time`. It is
/// 0 if the run reaches the first commit.
///
/// The run up to `walked` has been measured already. Stopping there bounds the work of many wants.
fn oldest_since(
    repository: &Repository,
    range: &Range<u64>,
    time: Timestamp,
    walked: u64,
) -> Result<u64> {
    for position in (range.start.max(walked)..range.end).rev() {
        match repository.commit(position)?.time < time {
            true if position + 1 == range.end => {
                return Err(Error::invalid("no commit is that recent; give an earlier date"));
            }
            true => return Ok(position + 1),
            false => {}
        }
    }
    Ok(if walked >= range.start { walked } else { 0 })
}
