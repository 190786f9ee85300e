//! Works out which commits a fetch sends, and where the client's history ends afterwards.
//!
//! Each commit's history is a [line](crate::line), so commits are positions, and sets of commits are ranges.

use std::collections::BTreeSet;
use std::ops::Range;

use trunkline_git_format::GitId;
use trunkline_git_format::request::Deepen;
use trunkline_model::Timestamp;
use trunkline_protocol::{Error, Result};

use crate::line::{Line, height, is_on_main};
use crate::repository::Repository;

/// A set of positions, as sorted ranges that neither overlap nor touch.
#[derive(Clone, Default)]
pub(super) struct Positions(Vec<Range<u64>>);

impl Positions {
    pub(super) fn new(mut ranges: Vec<Range<u64>>) -> Self {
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
    pub(super) new_shallows: BTreeSet<GitId>,
    /// The commits whose parents the client lacked until now.
    pub(super) unshallowed: BTreeSet<GitId>,
}

/// Consecutive commits that a pack has.
pub(super) struct Run {
    pub(super) positions: Range<u64>,
    /// Deepening sends the commits before one that the client has, so it walks backward.
    pub(super) is_backward: bool,
    /// The commit with which the first of the walk is compared. By default, that is the last of the run before.
    pub(super) neighbour: Option<u64>,
}

impl CommitSelection {
    pub(super) fn runs(&self, repository: &Repository) -> Result<Vec<Run>> {
        let mut newest_had = self.had.ranges().last().map(|range| range.end - 1);
        let to_run = |range: &Range<u64>| {
            let parent =
                Line::of(&repository.commit(range.start)?).position(height(range.start) - 1);
            let is_backward = !self.had.contains(parent) && self.had.contains(range.end);
            let edge = if is_backward { range.end } else { parent };
            let has_edge = self.had.contains(edge) || !is_backward && self.sent.contains(edge);
            let neighbour = has_edge.then_some(edge).or(newest_had.take());
            Ok(Run { positions: range.clone(), is_backward, neighbour })
        };
        self.sent.ranges().iter().map(to_run).collect()
    }

    /// Follows the rules of `git upload-pack`. All arguments are positions. The history also ends at
    /// each of `forced_ends`.
    pub(super) fn new(
        repository: &Repository,
        wants: &BTreeSet<u64>,
        haves: &[u64],
        shallows: BTreeSet<u64>,
        forced_ends: &BTreeSet<u64>,
        deepen: Option<Deepen>,
        commits_max: u64,
    ) -> Result<Self> {
        // The heights from `newest` back to the first commit whose parent the repository lacks, or the
        // first that is in `ends`.
        let ancestry = |newest: u64, ends: &BTreeSet<u64>| -> Result<(Line, Range<u64>)> {
            let commit = repository.commit(newest)?;
            let line = Line::of(&commit);
            let end = line.newest_among(ends, height(newest)).unwrap_or(1);
            Ok((line, end.max(height(commit.boundary))..height(newest) + 1))
        };
        let line_of = |position: u64| match is_on_main(position) {
            true => Ok(Line::default()),
            false => repository.commit(position).map(|commit| Line::of(&commit)),
        };

        // Deepening chooses a range of commits for each start. All but its oldest get their parents.
        let (mut ends, mut with_parents) = (BTreeSet::new(), Vec::new());
        let starts = match deepen {
            Some(Deepen::Relative(_)) => &shallows,
            Some(Deepen::UNSHALLOW) => &(wants | &shallows),
            _ => wants,
        };
        let mut measured = BTreeSet::new();
        for (start, deepen) in starts.iter().filter_map(|start| Some((*start, deepen?))) {
            let (line, whole) = ancestry(start, &BTreeSet::new())?;
            let oldest = match deepen {
                Deepen::Depth(depth) => whole.end.saturating_sub(depth),
                Deepen::Relative(depth) => height(start).saturating_sub(depth),
                Deepen::Since(time) => {
                    let walked = line.newest_among(&measured, height(start)).unwrap_or(0);
                    let oldest = oldest_since(repository, line, &whole, time, walked, commits_max)?;
                    measured.extend(oldest.map(|_| start));
                    // An old branch or tag must not keep the recent ones from being fetched.
                    oldest.unwrap_or(height(start))
                }
            };
            if oldest >= whole.start {
                ends.insert(line.position(oldest));
            }
            // The first commit has no parent to get, and so it stops being shallow too.
            let is_whole = oldest == 0 && repository.commit(start)?.boundary == 0;
            with_parents.extend(
                line.positions(if is_whole { 1 } else { oldest.max(whole.start) + 1 }..whole.end),
            );
        }
        if matches!(deepen, Some(Deepen::Since(_))) && measured.is_empty() && !wants.is_empty() {
            return Err(Error::invalid("no commit is that recent; give an earlier date"));
        }
        let with_parents = Positions::new(with_parents);
        ends.retain(|end| !with_parents.contains(*end));
        let unshallowed = shallows.iter().copied().filter(|at| with_parents.contains(*at));
        let unshallowed = Vec::from_iter(unshallowed);

        // A client's commit implies its ancestors only as far as the client's history goes.
        let mut had = Vec::from_iter(unshallowed.iter().map(|at| *at..at + 1));
        for &have in haves {
            let line = line_of(have)?;
            had.extend(line.positions(
                line.newest_among(&shallows, height(have)).unwrap_or(1)..height(have) + 1,
            ));
        }
        let had = Positions::new(had);
        let all_ends = ends.union(&shallows).chain(forced_ends).copied().collect();
        let mut newest_sent = wants.clone();
        for &at in unshallowed.iter().filter(|at| height(**at) > 1) {
            newest_sent.insert(line_of(at)?.position(height(at) - 1));
        }
        let wanted = newest_sent
            .into_iter()
            .map(|at| ancestry(at, &all_ends))
            .collect::<Result<Vec<_>>>()?;
        let ranges = wanted.iter().flat_map(|(line, heights)| line.positions(heights.clone()));
        let sent = Positions::new(ranges.collect()).without(&had);

        // Git fails on a boundary whose commit it does not get.
        ends.retain(|end| forced_ends.is_empty() || sent.contains(*end));
        for oldest in wanted
            .iter()
            .map(|(line, heights)| line.position(heights.start))
            .filter(|at| sent.contains(*at))
        {
            if forced_ends.contains(&oldest) || repository.commit(oldest)?.boundary == oldest {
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

/// The oldest height of the unbroken run, at the end of `heights`, that is not older than `time`. It is
/// 0 if the run reaches the first commit, and `None` if even the newest commit is older.
///
/// The run up to `walked` has been measured already. Stopping there bounds the work of many wants.
fn oldest_since(
    repository: &Repository,
    line: Line,
    heights: &Range<u64>,
    time: Timestamp,
    walked: u64,
    commits_max: u64,
) -> Result<Option<u64>> {
    for at in (heights.start.max(walked)..heights.end).rev() {
        if heights.end - at > commits_max {
            return Err(too_large());
        }
        if repository.commit(line.position(at))?.time < time {
            return Ok(Some(at + 1).filter(|oldest| *oldest < heights.end));
        }
    }
    Ok(Some(if walked >= heights.start { walked } else { 0 }))
}

pub(super) fn too_large() -> Error {
    Error::too_large(
        "this fetch is too large; clone one folder with a URL that ends in \
         /trunk.git:/SOME/FOLDER.git, or run `git clone --depth 1 --filter=blob:none --sparse URL`",
    )
}
