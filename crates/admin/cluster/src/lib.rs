//! Sets up a cluster, runs one on this machine, and changes its nodes while lands go on.
//!
//! - A [`ClusterDescription`] lists the nodes and the blob store.
//! - A [`ClusterFolder`] is written from a description. It holds the cluster's keys, and one folder
//!   for each node with that node's configuration.
//! - [`bootstrap()`] creates the data of a new cluster's first replicas. This happens only once.
//! - [`local`] runs the nodes of a cluster folder as processes on this machine.
//! - A [`Rollout`] applies a [`ClusterChange`] one node at a time.
//! - [`ClusterStatus`] is what the running nodes report.
//! - A [`DataLossPlan`] founds a new trunk on the best disk that is left.
//! - [`restore`] prepares a cluster folder from a backup.
//!
//! This crate prints nothing. Long operations report their progress through a callback.

mod backups;
mod bootstrap;
mod change;
mod data_loss;
mod description;
mod disks;
mod error;
mod files;
mod folder;
pub mod local;
mod readiness;
mod rollout;
mod sign_in_file;
mod status;
mod store_file;
mod survey;
mod used_store;

pub use backups::{open_backup, open_or_create_backup, restore};
pub use bootstrap::{bootstrap, needs_bootstrap};
pub use change::{ClusterChange, NewNode};
pub use data_loss::{DataLossPlan, GivenUpReplica};
pub use description::{
    CacheDescription, ClusterDescription, GitGatewayDescription, Host, ReplicaDescription,
    SearchNodeDescription,
};
pub use error::ClusterError;
pub use files::read_node_config;
pub use folder::bootstrap_files::has_bootstrap_file;
pub use folder::{ClusterFolder, FolderLock, NodeFolder};
pub use rollout::{Rollout, RolloutReport};
pub use sign_in_file::read_sign_in;
pub use status::{ClusterStatus, NodeStatus};
pub use store_file::{is_of_a_cluster, read_mounted_store, read_store, read_used_second_store};
pub use survey::{SurveyedNode, survey};
pub use used_store::{
    StoreCheck, check_is_current_store, claimants_of, discard_restored_history,
    label_emptied_stores, trunk_described_by,
};
