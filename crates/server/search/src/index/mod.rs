//! The index: the trunk's text files at a number of *snapshots*, which are trunk numbers.
//!
//! It is a log-structured merge tree whose keys are a path and the snapshot at which the path changed. Each
//! update adds a `run` of the changed files, and runs of similar size are merged. A run is cut into `segment`s,
//! which never change. Each segment has its own `trigrams`, and its own copy of its files. The `folder` lists
//! the runs on the disk.

mod checked_file;
mod folder;
mod run;
mod segment;
#[cfg(test)]
mod tests;
mod trigrams;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use trunkline_grep::RequiredGrams;
use trunkline_model::{ChangesetId, RepoPath, Selection, Seq, Tombstones};
use trunkline_protocol::{Error, Result};

pub(crate) use self::folder::IndexFolder;
pub(crate) use self::run::{Run, builder_count};
pub(crate) use self::segment::{NewVersion, Segment};
use self::trigrams::TrigramLookup;
use crate::contents::FileSource;
use crate::limits::{HISTORY_LANDS, SNAPSHOTS_MAX};
use crate::workers::map_in_parallel;

/// A trunk number whose files the index holds. The default is the empty trunk, which every index holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct Snapshot {
    #[n(0)]
    pub(crate) seq: Seq,
    /// After a loss of data, another land may have the number.
    #[n(1)]
    pub(crate) land: ChangesetId,
}

/// The paths that one page of a search may look at.
pub(crate) struct PathRange<'a> {
    pub(crate) selection: &'a Selection,
    pub(crate) after: &'a RepoPath,
    pub(crate) through: Option<&'a RepoPath>,
}

impl PathRange<'_> {
    /// Whether the range may hold a path from `first` through `last`.
    fn overlaps(&self, first: &RepoPath, last: &RepoPath) -> bool {
        let selected = self.selection.paths();
        let next = selected.get(selected.partition_point(|path| path < first));
        last > self.after
            && self.through.is_none_or(|through| first <= through)
            && (self.selection.covers(first) || next.is_some_and(|next| next <= last))
    }
}

/// The index at one moment. Cloning it copies no segment.
#[derive(Clone, Default)]
pub(crate) struct Index {
    /// Oldest first.
    runs: Vec<Run>,
    /// Oldest first. The last one is where the newest run ends.
    snapshots: Vec<Snapshot>,
    /// The first segments of the next run, which no search reads yet. A restart keeps them.
    unfinished: Option<Run>,
}

impl Index {
    /// The snapshot for which a run has been begun, and the last path that it has.
    pub(crate) fn unfinished_through(&self) -> Option<(Snapshot, RepoPath)> {
        let run = self.unfinished.as_ref()?;
        Some((run.through, run.segments.last()?.last_path().clone()))
    }

    pub(crate) fn newest_snapshot(&self) -> Snapshot {
        self.snapshots.last().copied().unwrap_or_default()
    }

    fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.runs.iter().flat_map(|run| &run.segments).map(|segment| &**segment)
    }

    pub(crate) fn text_bytes(&self) -> u64 {
        self.segments().map(|segment| segment.text_bytes).sum()
    }

    pub(crate) fn nearest_snapshot(&self, seq: Seq) -> Snapshot {
        let distance = |snapshot: &Snapshot| snapshot.seq.0.abs_diff(seq.0);
        self.snapshots.iter().copied().min_by_key(distance).unwrap_or_default()
    }

    /// The text files of a snapshot that lie in the range and have the required trigrams, in path order.
    pub(crate) fn candidates<'a>(
        &'a self,
        snapshot: Snapshot,
        required: &RequiredGrams,
        range: &'a PathRange<'a>,
        threads: usize,
    ) -> Result<impl Iterator<Item = (&'a RepoPath, FileSource<'a>)> + use<'a>> {
        let lookup = TrigramLookup::new(&required.trigrams).map_err(unusable)?;
        let segments = self.segments();
        let segments =
            segments.filter(|segment| range.overlaps(segment.first_path(), segment.last_path()));
        let found = map_in_parallel(threads, segments.collect_vec().into_iter(), |segment| {
            segment.find(&lookup, &required.word_parts, range.after)
        });
        let found: Vec<_> = found.into_iter().try_collect()?;
        Ok(found
            .into_iter()
            .kmerge_by(|left, right| left.path < right.path)
            .take_while(|version| range.through.is_none_or(|through| version.path <= through))
            .filter(|version| range.selection.covers(version.path))
            .filter(move |version| {
                self.last_change(version.path, snapshot.seq) == Some(version.seq)
            })
            .map(|version| (version.path, version.source)))
    }

    /// The purged files of a snapshot, in any order: at least those in the range.
    pub(crate) fn purged_files<'a>(
        &'a self,
        snapshot: Snapshot,
        tombstones: &'a Tombstones,
        range: &'a PathRange<'a>,
    ) -> impl Iterator<Item = &'a RepoPath> {
        self.segments()
            .filter(|segment| range.overlaps(segment.first_path(), segment.last_path()))
            .flat_map(|segment| segment.purged_versions(tombstones))
            .filter(move |(path, seq)| self.last_change(path, snapshot.seq) == Some(*seq))
            .map(|(path, _)| path)
    }

    /// The snapshot at which a path got the version that it has at `seq`.
    fn last_change(&self, path: &RepoPath, seq: Seq) -> Option<Seq> {
        self.runs.iter().rev().find_map(|run| run.last_change(path, seq))
    }

    fn append(&mut self, run: Run) {
        let newest = run.through.seq.0;
        self.snapshots.retain(|snapshot| snapshot.seq.0 + HISTORY_LANDS >= newest);
        self.snapshots.push(run.through);
        self.runs.push(run);
        if self.snapshots.len() > SNAPSHOTS_MAX {
            // The gaps between snapshots stay in proportion to their age.
            let relative_gap = |around: &[Snapshot]| {
                let (before, after) = (around[0].seq.0, around[2].seq.0);
                (after - before) as f64 / (newest - before) as f64
            };
            let gaps = self.snapshots.windows(3).map(relative_gap);
            let smallest = gaps.position_min_by(f64::total_cmp).expect("there are many snapshots");
            self.snapshots.remove(smallest + 1);
        }
    }
}

fn unusable(cause: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the search node cannot use its index: {cause}"))
}
