//! One machine's contents on disk, and its merged fetches.
//!
//! A [`NodeCache`] is a folder of *segments*: files of about a megabyte that hold the plain bytes
//! of many objects. A fetch of 4,000 files thus makes some 40 inodes and as many writes, and the
//! kernel can serve a checkout straight from the segments, because every file lies in one piece.
//!
//! - Objects are verified as they arrive, and again whenever this crate reads them back. Segments
//!   that are handed out by a [`Held`] are verified again if anything has touched them. A bad one
//!   is dropped and fetched anew, so the folder may be damaged or emptied at any time.
//! - Those who want the same object at the same time share one fetch.
//! - The segments fit the capacity, not counting the bytes that are held. Those least often used
//!   of late go first.
//! - All is keyed under the trunk id. [`Contents`] is the cache as seen from one trunk.
//!
//! Only one process may have a folder open; the daemon sees to that.

mod cache;
mod contents;
mod fill;
mod held;
mod inventory;
mod large;
mod segment;

pub use cache::NodeCache;
pub use contents::{Contents, Upstream};
pub use held::{Copier, Extent, Held, Witness};
pub use segment::BLOCK_BYTES;
