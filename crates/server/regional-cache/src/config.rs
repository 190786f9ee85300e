//! A regional cache's configuration file.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use trunkline_store::DiskCache;

const MEMORY_BYTES_MIN: u64 = 16 << 20;

/// A regional cache's settings.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Config {
    /// The name in its status.
    pub name: String,
    /// Where it keeps objects. All of it may be lost at any time.
    pub data_dir: PathBuf,
    /// How the other caches and the clients reach it. It is one of `region`.
    pub url: String,
    /// The URLs of its region's caches, spelt the same in each one's configuration.
    pub region: Vec<String>,
    /// The URLs of the replicas.
    pub replicas: Vec<String>,
    /// In a far region: the URLs of the caches beside the blob store, which it asks for all
    /// objects. Those caches must not fill from any region themselves.
    #[serde(default)]
    pub fills_from: Vec<String>,
    /// The URLs of the Git gateways, which it names to clients and shows in the web view.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub git_gateways: Vec<String>,
    /// The key with which it checks tokens, which also names the trunk.
    pub public_key_file: PathBuf,
    /// A token with the role `read`, which it shows to replicas and other caches.
    pub token_file: PathBuf,
    /// Memory for objects, trees, manifests and recent lands together.
    #[serde(default = "Config::default_memory_bytes")]
    pub memory_bytes: u64,
    /// Disk for objects.
    #[serde(default = "Config::default_disk_bytes")]
    pub disk_bytes: u64,
    /// Whether it fetches its share of the whole head when it starts.
    #[serde(default)]
    pub warm: bool,
    /// Where it listens. It checks other nodes against the authority in its TLS files.
    pub server: trunkline_auth::ListenConfig,
    /// The blob store. Without it, contents are read through the replicas, in batches.
    pub store: Option<trunkline_store::Config>,
    /// A second blob store in another region, which holds the same contents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_store: Option<trunkline_store::Config>,
    /// What one caller may use of this node.
    #[serde(default, skip_serializing_if = "trunkline_admission::Limits::is_default")]
    pub admission: trunkline_admission::Limits,
}

impl Config {
    /// The default for [`Self::memory_bytes`]. It holds the trees of 3 million files, and in a region of
    /// ten caches also the contents that a cache owns or stands by for.
    pub fn default_memory_bytes() -> u64 {
        4 << 30
    }

    /// The default for [`Self::disk_bytes`]. It holds all contents of 3 million files, and a month of
    /// lands.
    pub fn default_disk_bytes() -> u64 {
        32 << 30
    }

    /// Checks what can be checked without I/O, and returns this cache's index in `region`.
    pub(crate) fn check(&self) -> anyhow::Result<usize> {
        ensure!(!self.replicas.is_empty(), "`replicas` is empty; list the replicas' URLs");
        for (name, bytes, least) in [
            ("memory_bytes", self.memory_bytes, MEMORY_BYTES_MIN),
            ("disk_bytes", self.disk_bytes, DiskCache::CAPACITY_BYTES_MIN),
        ] {
            ensure!(bytes >= least, "`{name}` is {bytes}; make it at least {least}");
        }
        for (at, url) in self.region.iter().enumerate() {
            ensure!(!self.region[..at].contains(url), "`region` lists {url} twice; list it once");
            ensure!(
                !self.fills_from.contains(url),
                "`fills_from` lists {url} of this region; remove it"
            );
        }
        let own_index = self.region.iter().position(|url| *url == self.url);
        own_index
            .with_context(|| format!("`region` does not list this cache's `url`; add {}", self.url))
    }
}
