//! How files reach a folder, and leave it.
//!
//! A [`Target`] is an empty folder that one checkout has claimed. [`Target::fill`] makes it a working
//! copy; if that fails, nothing is left behind. A [`Method`] picks one of two ways:
//!
//! - *Plain* writes every file. Creating and removing the inodes costs several times as much as
//!   reading them, but it needs no privileges and leaves an ordinary folder.
//! - *Overlay* creates none. It mounts files that the node cache holds,
//!   with overlayfs on top to take the writes. The daemon must be root, but the job need not be.
//!
//! In each way the folder is writable, what is written there reaches neither the cache nor another
//! checkout, and no symlink within it is ever followed.
//!
//! The crate has two halves, which meet at [`Supplier`]. [`Target`], [`DormantCheckout`] and
//! [`release`] run in the job's own process, and do all the work in its folder. [`LowerLayers`],
//! [`Overlays`] and [`send_contents`] run in the daemon.

mod attach;
mod background;
mod child;
mod error;
mod fill;
mod layers;
mod layout;
mod method;
mod overlay;
mod plain;
mod release;
mod remove;
mod rights;
mod supplier;
mod sweep;
mod target;
mod unfinished;
mod unlinked;

pub use attach::{DetachedOverlay, Durability, Ids, LookupBudget, MountPoint, Overlays, Owner};
pub use child::EndingChild;
pub use error::{Error, Result};
pub use fill::absent_paths;
pub use layers::{DormantCheckout, UpperFolder};
pub use layout::is_dormant;
pub use method::Method;
pub use overlay::LowerLayers;
pub use plain::{PINNED_BYTES_MAX, send_contents};
pub use release::{EmptiedRoot, can_renew_folder, release, remove_state_only, renew_empty_folder};
pub use rights::has_special_rights;
pub use supplier::Supplier;
pub use target::{Target, check_no_mounts_within, is_covered, is_vacant};
pub use trunkline_node_cache::Listing;
