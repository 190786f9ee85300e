//! Where files lie in the segments, or will once they have been fetched.
//!
//! A fetch is laid out before it starts, so a checkout can be put together while its contents are on
//! the wire. That is a bet: a fetch can fail, and an object can have another size than was claimed.
//! So nothing may be read by way of a [`Placement`] until its [`Witness`] has said so.

use std::fs::File;
use std::io;
use std::sync::Arc;

use crate::NodeCache;
use crate::inventory::Place;
use crate::segment::Segment;

/// The places of some files, which are named by their index in the hold. It keeps nothing from eviction.
pub struct Placement {
    cache: NodeCache,
    segments: Vec<Sighting>,
    extents: Vec<Extent>,
}

/// Where a file's bytes start. They are followed by zeros up to the next block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    /// Less than [`Placement::segment_count`].
    pub segment: usize,
    /// A multiple of [`BLOCK_BYTES`](crate::BLOCK_BYTES).
    pub offset: u64,
}

/// Some segments, on which somebody relies to be as a [`Placement`] said.
pub struct Witness(Vec<Sighting>);

#[derive(Clone)]
struct Sighting {
    segment: Arc<Segment>,
    /// If not, the offsets were taken from its plan.
    was_written: bool,
}

impl Placement {
    pub(crate) fn new<'a>(
        cache: NodeCache,
        segments: impl Iterator<Item = &'a Arc<Segment>>,
        places: &[Place<u32>],
    ) -> Self {
        let sight =
            |it: &Arc<Segment>| Sighting { segment: it.clone(), was_written: it.body().is_some() };
        let segments: Vec<_> = segments.map(sight).collect();
        let extent = |&Place { segment, slot }: &Place<u32>| Extent {
            segment: segment as usize,
            offset: segments[segment as usize].offset(slot as usize),
        };
        Placement { extents: places.iter().map(extent).collect(), cache, segments }
    }

    /// Where the file lies.
    pub fn extent(&self, file: usize) -> Extent {
        self.extents[file]
    }

    /// Whether the file has to be waited for, whoever fetches it.
    pub fn is_awaited(&self, file: usize) -> bool {
        !self.segments[self.extents[file].segment].was_written
    }

    /// In how many segments the files lie.
    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    /// A segment's size.
    pub fn segment_bytes(&self, segment: usize) -> u64 {
        let sighting = &self.segments[segment];
        let planned = || sighting.plan().last().copied().unwrap_or(0);
        sighting.segment.body().map_or_else(planned, |body| body.stamp.size)
    }

    /// A segment's file, which must not be written.
    pub fn open_segment(&self, segment: usize) -> io::Result<&File> {
        self.segments[segment].segment.open(&self.cache)
    }

    /// A new file beside the segments, which no path reaches either.
    pub fn nameless_file(&self) -> io::Result<File> {
        self.cache.nameless_file()
    }

    /// Watches these segments.
    pub fn witness(&self, segments: impl Iterator<Item = usize>) -> Witness {
        Witness(segments.map(|segment| self.segments[segment].clone()).collect())
    }
}

impl Witness {
    /// Whether no segment has been evicted, touched or written otherwise than planned, so far.
    pub fn is_intact(&self) -> bool {
        self.0.iter().all(Sighting::is_intact)
    }

    /// Waits for every segment's fetch to end, and says whether all may now be read.
    pub async fn confirms(&self) -> bool {
        for Sighting { segment, .. } in &self.0 {
            segment.outcome.wait().await;
        }
        self.is_intact()
    }
}

impl Sighting {
    fn plan(&self) -> &[u64] {
        self.segment.planned_offsets.get().expect("a claim ends by noting its plans")
    }

    fn offset(&self, slot: usize) -> u64 {
        match self.segment.body() {
            Some(body) if self.was_written && body.whole.is_none() => body.slots[slot].offset,
            _ => self.plan()[slot],
        }
    }

    fn is_intact(&self) -> bool {
        let Some(outcome) = self.segment.outcome.get() else { return self.segment.is_kept() };
        let Some(body) = outcome else { return false };
        let is_as_planned = || body.slots.iter().zip(self.plan()).all(|(it, at)| it.offset == *at);
        // A large file starts where its segment does, whatever its chunks.
        let is_in_place = self.was_written || body.whole.is_some() || is_as_planned();
        is_in_place && self.segment.is_kept() && self.segment.is_untouched()
    }
}
