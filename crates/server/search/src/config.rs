//! A search node's configuration file.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// A search node's settings.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Config {
    /// The name in its status.
    pub name: String,
    /// Where it keeps its index. All of it may be lost at any time.
    pub data_dir: PathBuf,
    /// The URLs of its region's caches, or of the replicas in a cluster without caches.
    pub upstream: Vec<String>,
    /// The key with which it checks tokens, which also names the trunk.
    pub public_key_file: PathBuf,
    /// A token with the role `read`, with which it fetches files.
    pub token_file: PathBuf,
    /// Builds the index when the node starts, so that the first searches are fast too. It is off because
    /// the index costs a cluster that nobody searches much time, memory and disk. Turn it on for a node that
    /// has a machine to itself. See `journal/230-search.md`.
    #[serde(default)]
    pub warm: bool,
    /// Where it listens. It checks other nodes against the authority in its TLS files.
    pub server: trunkline_auth::ListenConfig,
    /// What one caller may use of this node.
    #[serde(default, skip_serializing_if = "trunkline_admission::Limits::is_default")]
    pub admission: trunkline_admission::Limits,
}
