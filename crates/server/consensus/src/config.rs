//! What a replica must be told.

use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Takeover;

/// A member of the cluster. It keeps its name when its disk is replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
pub struct Member {
    /// Unique in the cluster. A replica with an empty disk replaces the member of its name.
    #[n(0)]
    pub name: String,
    /// Where peers reach it, in the form that the [`Transport`](crate::Transport) understands.
    #[n(1)]
    pub address: String,
}

/// The version of the program that a replica runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Software {
    /// The release, for operators.
    #[n(0)]
    pub version: String,
    /// The highest feature level whose commands the replica's machine can apply.
    #[n(1)]
    pub feature_level: u32,
    /// The port on which the replica hears from clients.
    #[n(2)]
    pub client_port: Option<u16>,
}

/// The settings of one replica.
#[derive(Clone, Debug)]
pub struct Config {
    /// Names the cluster, and differs for each creation. Peers and disks of another are refused.
    pub cluster_id: String,
    /// The clusters that this one has succeeded, oldest first. Their disks count as empty.
    pub earlier_cluster_ids: Vec<String>,
    /// Set on the one replica whose disk of an earlier cluster founds this cluster.
    pub takeover: Option<Arc<dyn Takeover>>,
    /// This replica.
    pub me: Member,
    /// Addresses of peers, for a replica whose disk does not name them. May include its own.
    pub seeds: Vec<String>,
    /// The ids of this member's earlier disks that the operator has declared lost for good. This replica
    /// answers surveys for them, as it would if it had their address.
    pub lost_disks: Vec<u64>,
    /// Orders the machines that have had this member's name. A replica takes the place of a running
    /// one only if that is of an earlier generation.
    pub generation: u64,
    /// What this replica tells peers that ask for its version.
    pub software: Software,
    /// A leader that is not preferred hands over to a replica that is, once that one is well.
    pub is_preferred_leader: bool,
    /// Whether the machine lets this process run only now and then. A starved leader hands over.
    pub is_starved: watch::Receiver<bool>,
    /// How often a leader shows that it is alive.
    pub heartbeat: Duration,
    /// The silence after which a follower starts to look for another leader.
    pub election_timeout: Duration,
    /// How long a proposal or a read barrier may take before it fails as unavailable.
    pub request_timeout: Duration,
    /// How often replicas compare their state's digest, if it has changed.
    pub audit_interval: Duration,
    /// The largest command.
    pub command_bytes_max: usize,
    /// Proposals in flight on this replica, beyond which it is overloaded.
    pub pending_count_max: usize,
    /// Their total size, likewise.
    pub pending_bytes_max: usize,
    /// Applied entries kept for peers that lag. The log is cut back to this at twice as many.
    pub log_keep_count: u64,
    /// Their total size, likewise.
    pub log_keep_bytes: u64,
    /// The newest entries are also held in memory, up to this size.
    pub log_cache_bytes: u64,
    /// Seeds new replica ids and election jitter. It must differ for every start.
    pub entropy: u64,
    /// Trusts the disk as plain Raft does, so that a test can show what the guard prevents.
    #[cfg(feature = "planted-bugs")]
    pub skip_rollback_guard: bool,
    /// Takes an append for stored once its peer has been silent this long, so that a test can show
    /// that it notices a land without a majority.
    #[cfg(feature = "planted-bugs")]
    pub silence_acknowledges_after: Option<Duration>,
}

impl Config {
    /// The default timings and limits.
    pub fn new(cluster_id: impl Into<String>, me: Member, seeds: Vec<String>) -> Self {
        Self {
            cluster_id: cluster_id.into(),
            earlier_cluster_ids: Vec::new(),
            takeover: None,
            me,
            seeds,
            lost_disks: Vec::new(),
            generation: 0,
            software: Software::default(),
            is_preferred_leader: false,
            is_starved: watch::channel(false).1,
            heartbeat: Duration::from_millis(50),
            election_timeout: Duration::from_millis(400),
            request_timeout: Duration::from_secs(3),
            audit_interval: Duration::from_secs(2),
            command_bytes_max: 4 << 20,
            pending_count_max: 8192,
            pending_bytes_max: 64 << 20,
            log_keep_count: 200_000,
            log_keep_bytes: 256 << 20,
            log_cache_bytes: 64 << 20,
            entropy: rand::random(),
            #[cfg(feature = "planted-bugs")]
            skip_rollback_guard: false,
            #[cfg(feature = "planted-bugs")]
            silence_acknowledges_after: None,
        }
    }
}
