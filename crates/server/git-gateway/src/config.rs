//! A Git gateway's configuration file.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::limits::QUEUE_WAIT_MS_MIN;

/// A Git gateway's settings.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Config {
    /// The name in its status.
    pub name: String,
    /// Where it keeps its database. All of it may be lost at any time.
    pub data_dir: PathBuf,
    /// The URLs of its region's caches, or of the replicas in a cluster without caches.
    pub upstream: Vec<String>,
    /// The key with which it checks tokens, which also names the trunk.
    pub public_key_file: PathBuf,
    /// A token with the role `read`, with which it follows the trunk.
    pub token_file: PathBuf,
    /// Memory for Git trees.
    #[serde(default = "Config::default_memory_bytes")]
    pub memory_bytes: u64,
    /// Whether it derives the whole trunk's repository when it starts, and not on first use.
    #[serde(default)]
    pub warm: bool,
    /// It drops the whole trunk's old trees after deriving this many, and builds them again on demand.
    #[serde(default = "Config::default_trees_max")]
    pub trees_max: u64,
    /// Whether it derives the whole trunk from the first land, and so checks all of `main` in the Git index.
    /// That reads every content that ever landed, so turn it on only for an audit. See journal/216-the-git-index.md.
    #[serde(default)]
    pub derive_all: bool,
    /// The largest fetch that it serves.
    #[serde(default)]
    pub fetch: FetchLimits,
    /// Where it listens. It checks other nodes against the authority in its TLS files.
    pub server: trunkline_auth::ListenConfig,
    /// What one caller may use of this node.
    #[serde(default, skip_serializing_if = "trunkline_admission::Limits::is_default")]
    pub admission: trunkline_admission::Limits,
}

impl Config {
    /// The default for [`Self::memory_bytes`].
    pub fn default_memory_bytes() -> u64 {
        512 << 20
    }

    /// The default for [`Self::trees_max`]. A trunk that one fetch can clone keeps all its trees.
    pub fn default_trees_max() -> u64 {
        FetchLimits::default().objects_max
    }

    /// The limits on callers. A request may queue for longer than on other nodes, because Git does
    /// not retry a refusal.
    pub fn admission_limits(&self) -> trunkline_admission::Limits {
        let queue_wait_ms = self.admission.queue_wait_ms.max(QUEUE_WAIT_MS_MIN);
        trunkline_admission::Limits { queue_wait_ms, ..self.admission }
    }
}

/// The largest pack that one fetch may ask for.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default)]
pub struct FetchLimits {
    /// The most commits, trees and blobs.
    pub objects_max: u64,
    /// The most bytes of those objects, before compression.
    pub bytes_max: u64,
}

impl Default for FetchLimits {
    fn default() -> Self {
        // The list of this many objects fills most of a caller's memory for reads.
        FetchLimits { objects_max: 2_000_000, bytes_max: 16 << 30 }
    }
}
