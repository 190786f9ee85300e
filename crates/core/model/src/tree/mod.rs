//! Trees: content-addressed folders, sharded so that no node is large.
//!
//! A folder is a search tree over its sorted entries. Only the entries' names decide where its
//! nodes are split (see `shard`), so equal folders have equal ids regardless of their history.

mod derive;
mod diff;
mod levels;
mod node;
mod shard;
mod visit;
mod walk;

pub use derive::{DerivedTree, derive};
pub(crate) use diff::{Difference, diff};
pub use levels::TreeLevel;
pub use node::{TreeEntry, TreeItem, TreeNode, TreeShard};
pub use visit::FileVisitor;
pub(crate) use visit::visit;
pub(crate) use walk::Walk;
pub use walk::{MissingNodes, TreeFetcher, TreeSource, resolve};
