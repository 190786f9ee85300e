//! A run: the versions of files that the trunk got between two snapshots, sorted by path and age.

use std::iter::Peekable;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use trunkline_model::{RepoPath, Seq};
use trunkline_protocol::Result;

use super::{NewVersion, Segment, Snapshot};
use crate::limits::{FILE_WEIGHT_BYTES, SEGMENT_WEIGHT_BYTES};
use crate::workers::{CORES, map_in_parallel};

/// Each builder holds a segment's trigrams in memory.
const BUILDERS_MAX: usize = 8;

/// Makes a segment of some versions, which are sorted.
pub(crate) type BuildSegment<'a> = &'a (dyn Fn(Vec<NewVersion<'_>>) -> Result<Segment> + Sync);

/// How many segments are built at once.
pub(crate) fn builder_count() -> usize {
    CORES.div_ceil(2).min(BUILDERS_MAX)
}

#[derive(Clone)]
pub(crate) struct Run {
    /// This run and those before it hold all files of this snapshot.
    pub(super) through: Snapshot,
    /// In path order. All versions of one path are in one segment.
    pub(super) segments: Vec<Arc<Segment>>,
}

impl Run {
    pub(super) fn build<'a>(
        through: Snapshot,
        versions: impl Iterator<Item = NewVersion<'a>> + Send,
        build_segment: BuildSegment<'_>,
    ) -> Result<Self> {
        Run::build_part(through, &mut versions.peekable(), usize::MAX, build_segment)
    }

    /// Takes only as many versions as fill `segments_max` segments.
    pub(crate) fn build_part<'a>(
        through: Snapshot,
        versions: &mut Peekable<impl Iterator<Item = NewVersion<'a>> + Send>,
        segments_max: usize,
        build_segment: BuildSegment<'_>,
    ) -> Result<Self> {
        let has_failed = AtomicBool::new(false);
        let parts = versions.batching(|versions| {
            let (mut part, mut weight) = (Vec::<NewVersion<'_>>::new(), 0);
            while let Some(version) = versions.next_if(|next| {
                weight < SEGMENT_WEIGHT_BYTES
                    || part.last().is_some_and(|last| last.path == next.path)
            }) {
                weight += FILE_WEIGHT_BYTES
                    + version.source.as_ref().map_or(0, |source| source.file.size);
                part.push(version);
            }
            (!part.is_empty() && !has_failed.load(Ordering::Relaxed)).then_some(part)
        });
        let segments = map_in_parallel(builder_count(), parts.take(segments_max), |part| {
            build_segment(part)
                .map(Arc::new)
                .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
        });
        Ok(Run { through, segments: segments.into_iter().try_collect()? })
    }

    /// Joins consecutive runs, and leaves out the replaced versions that no snapshot has.
    pub(super) fn merge(
        runs: &[Run],
        snapshots: &[Snapshot],
        build_segment: BuildSegment<'_>,
    ) -> Result<Self> {
        let through = runs.last().expect("there are runs to merge").through;
        let mut versions = runs
            .iter()
            .map(|run| run.segments.iter().flat_map(|segment| segment.versions()))
            .kmerge_by(|left, right| (&left.path, left.seq) < (&right.path, right.seq))
            .peekable();
        let kept = std::iter::from_fn(|| {
            loop {
                let version = versions.next()?;
                let successor = versions.peek().filter(|next| next.path == version.path);
                let later = &snapshots[snapshots.partition_point(|old| old.seq < version.seq)..];
                let is_seen_before = |seq| later.first().is_some_and(|first| first.seq < seq);
                if successor.is_none_or(|successor| is_seen_before(successor.seq)) {
                    return Some(version);
                }
            }
        });
        Run::build(through, kept, build_segment)
    }

    pub(super) fn weight(&self) -> u64 {
        self.segments.iter().map(|segment| segment.weight()).sum()
    }

    pub(super) fn last_change(&self, path: &RepoPath, seq: Seq) -> Option<Seq> {
        let holder = self.segments.partition_point(|segment| segment.last_path() < path);
        self.segments.get(holder)?.last_change(path, seq)
    }
}
