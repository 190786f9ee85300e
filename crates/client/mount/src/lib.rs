//! The whole tree as a writable FUSE working copy that fetches on first use.
//!
//! A mount merges two layers, as overlayfs does:
//!
//! - The *base* is the trunk at one number, read through the node cache. Listing a folder and
//!   `stat` need tree nodes, but no file contents.
//! - The *upper layer* is a private folder beneath the mount. New files are made there, and a file of
//!   the base is copied up when it is first changed. A journal of *whiteouts* lists the base's paths
//!   that have been deleted. A file that has only been moved is a *stub*, which names its content.
//!
//! Local work therefore lies in the user's own folder, where it survives cache eviction, a killed
//! node cache and a reboot.
//!
//! Only the mount changes the upper layer. So the kernel caches names, attributes, listings and
//! contents without a time limit, and never reports an `open`. When the base moves, exactly the files
//! and folders that changed are invalidated.
//!
//! | Module | Job |
//! |---|---|
//! | `mount` | Starting and stopping a mount, and what commands ask of it |
//! | `saved_base` | The base that a mount comes back with |
//! | `bypass` | Build folders that go around FUSE |
//! | `purged` | Taking purged files out of the kernel's cache |
//! | `fuse`, `file_io` | The kernel's requests |
//! | `mapped_writes`, `maps`, `page_log`, `lost_writes` | Keeping what programs write through memory maps |
//! | `watch_events`, `loopback` | System calls that this process makes on its own mounts |
//! | `server` | Running an operation, and fetching what it lacks |
//! | `tree` | The two layers as one tree, without the kernel or the network |
//! | `covered`, `migration` | The folder beneath the mount, and its older layout |
//! | `upper`, `source` | The two layers' storage |
//! | `progress` | How long a fetch may take |

mod busy_poll;
mod bypass;
mod copies;
mod covered;
mod error;
mod file_io;
mod fuse;
mod keyed_mutex;
mod limits;
mod loopback;
mod lost_writes;
mod mapped_writes;
mod maps;
mod migration;
mod mount;
mod mount_point;
mod page_log;
mod progress;
mod purged;
mod saved_base;
mod server;
mod source;
mod tree;
mod upper;
mod watch_events;

pub use covered::CoveredFolder;
pub use error::{Error, Result};
pub use keyed_mutex::KeyedMutex;
pub use mount::Mount;
pub use mount_point::{dead_mount_above, detach_if_dead, ensure_unmounted, is_mounted, is_on_fuse};
pub use source::{TreeCache, TrunkSource};
#[cfg(feature = "fuzzing")]
pub use tree::hidden_by;
