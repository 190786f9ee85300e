//! The file contents that one machine has cached, and its merged fetches.
//!
//! A [`NodeCache`] keeps objects in two forms:
//!
//! - A *segment* holds about 1 MiB of objects, verified and uncompressed. The kernel serves overlay
//!   checkouts straight from segments and verifies nothing, so no path leads to a segment and nobody
//!   can damage one. Segments are kept in `memory` while there is room, and otherwise on the disk.
//!   They last as long as this process, or as long as a checkout that uses them.
//! - A *bundle* holds objects compressed, as they arrived. Bundles are the files in the cache's
//!   folder, and outlast the process. Every object from a bundle is verified, so the folder may be
//!   damaged, emptied or copied to another machine at any time.
//!
//! An overlay usually needs no segments. It gets a [`FileTree`] in memory, which is unpacked straight
//! from bundles and from the network, and whose files later trees inherit.
//!
//! Callers that want the same object at the same time share one fetch. Both forms together fit the
//! capacity, not counting [`PinnedFiles`]. Every key includes the trunk id: [`CachedContents`] is
//! the cache as seen from one trunk.
//!
//! Only one process may have a folder open. The daemon ensures that.

mod bundles;
mod cache;
mod contents;
mod deliver;
mod download;
mod erase;
mod fetch;
mod file_stamp;
mod in_flight;
mod janitor;
mod large;
mod limits;
mod memory;
mod pending_segment;
mod pinned;
mod prewarm;
mod prewarm_gate;
mod segment;
mod segment_index;
mod tree;

pub use cache::NodeCache;
pub use contents::{CachedContents, PinQuota, Upstream};
pub use download::count_download;
pub use limits::{BLOCK_BYTES, SMALL_OBJECT_BYTES_MAX};
pub use memory::{MemoryFile, MemoryFileName, default_memory_bytes};
pub use pinned::{FileCopier, FileLocation, PinnedFiles};
pub use prewarm::{PrewarmEnd, PrewarmLimits, Prewarmed};
pub use tree::{FileSettings, FileTree, Listing, TreeReturn};
