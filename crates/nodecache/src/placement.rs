//! Where files lie in the segments, for the kernel to serve them from there.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::segment::Segment;

/// Where some files lie, or will once they have arrived. They are named by their index in the hold.
#[derive(Debug)]
pub struct Placement {
    pub(crate) folder: PathBuf,
    pub(crate) segments: Vec<Arc<Segment>>,
    pub(crate) extents: Vec<Extent>,
}

/// Where a file's bytes start. They are followed by zeros up to the next block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    /// An index into [`Placement::segments`].
    pub segment: usize,
    /// A multiple of [`BLOCK_BYTES`](crate::BLOCK_BYTES).
    pub offset: u64,
}

impl Placement {
    /// The folder of the segments.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The names of the files that hold the bytes. Each is written once.
    pub fn segments(&self) -> impl ExactSizeIterator<Item = &Path> {
        self.segments.iter().map(|segment| Path::new(segment.path.file_name().unwrap_or_default()))
    }

    /// One for each file.
    pub fn extents(&self) -> &[Extent] {
        &self.extents
    }

    /// Whether the file's segment has been written.
    pub fn has_arrived(&self, index: usize) -> bool {
        self.segments[self.extents[index].segment].table().is_some()
    }
}

impl PartialEq for Placement {
    fn eq(&self, other: &Self) -> bool {
        self.extents == other.extents && self.segments().eq(other.segments())
    }
}
