//! The repository as one caller may read it, on a replica or a regional cache alike.
//!
//! A node implements [`ReadService`], [`WriteService`], [`DraftService`] and [`AdminService`]. Those give only what
//! the node stores: views, tree nodes, objects and the log. A [`Repo`] builds everything else from
//! them, for one request: files and manifests (`files`), the history of a path across renames
//! (`history`), `diff` and `blame`. The HTTP API, the RPC routes and the web view all read through a `Repo`,
//! so a rule about what a caller may read belongs here.
//!
//! Every call carries a [`RequestContext`], which says who is asking and what the work is charged to.

mod blame;
mod context;
mod diff;
mod diff_anchors;
mod files;
mod history;
mod layer_views;
mod manifest_pieces;
mod popular_files;
mod popularity;
mod purged;
mod releases;
mod repo;
mod request_trees;
mod revocation_lease;
mod search;
mod service;
mod shared_builds;

pub use context::RequestContext;
pub use diff::{DIFF_BYTES_PER_TEXT_BYTE, Hunk, diff_lines};
pub use files::FileDifference;
pub use layer_views::FETCHES_PER_VIEW;
pub use manifest_pieces::{PieceCache, PieceWeight};
pub use popularity::Popularity;
pub use purged::unless_purged;
pub use repo::{Repo, RepoFactory};
pub use revocation_lease::RevocationLease;
pub use search::SearchService;
pub use service::{AdminService, DraftService, HeldView, ReadService, Service, WriteService};
pub use shared_builds::SharedBuilds;
