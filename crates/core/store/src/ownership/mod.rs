//! Whose a blob store is, and which stores are partners.
//!
//! Only an operator's command gives a store to a cluster. It leaves a *label* there, and no server uses
//! a store without one. The leader then *seals* the store again and again, and a seal is a label with a
//! higher number. So one kind of file tells the cluster's store from a foreign one, and from an older copy.
//!
//! - [`labels`] names and reads those files, and [`handover`] writes the first one.
//! - [`ClusterStores`] is a node's connection, which judges each store by its labels.
//! - [`partners`] lets each of two stores name the other.
//! - [`claims`] keeps trunks that share a store from deleting each other's contents. [`erasure`] and
//!   [`shared_weeks`] apply that to purges and to staging.

pub mod claims;
mod cluster_stores;
pub mod erasure;
pub mod handover;
mod label_guard;
pub mod labels;
pub mod partners;
mod revocations;
pub mod shared_weeks;

pub use cluster_stores::ClusterStores;
pub use label_guard::Recorded;
pub use revocations::StoredRevocations;
