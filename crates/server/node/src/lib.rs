//! Wires up a server process: a replica, a regional cache, a Git gateway or a search node, behind HTTP.
//!
//! The crates `replica` and `regional-cache` know nothing of HTTP. This crate opens their files,
//! binds their ports, and stops everything in the right order.
//!
//! [`create_replica`] prepares the data folder of each first member of a new cluster, once.
//! [`run_replica`] then serves from that folder. On an empty folder it joins the cluster that its
//! [`ReplicaConfig`] names. The other roles need no preparation.

mod bootstrap_record;
mod disk_gauges;
mod git_gateway;
mod peer_loopback;
mod peer_tls;
mod regional_cache;
mod replica;
mod search_node;

pub use git_gateway::run_git_gateway;
pub use regional_cache::run_regional_cache;
pub use replica::{ReplicaConfig, ReplicaError, create_replica, run_replica};
pub use search_node::run_search_node;
pub use trunkline_consensus::Member;
pub use trunkline_web::NODE_NAMES_FILE;
