//! Why a cluster could not be set up, started or changed.

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;

pub(crate) type Result<T = (), E = ClusterError> = std::result::Result<T, E>;

/// Why a cluster could not be set up, started or changed.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// The request makes no sense, for the reason given. Nothing has changed.
    #[error("{0}")]
    InvalidRequest(String),
    /// The folder holds no cluster.
    #[error("there is no cluster in {}", .0.display())]
    NoCluster(PathBuf),
    /// The folder for a restored cluster holds a cluster already.
    #[error("{} holds a cluster already", .0.display())]
    ClusterExists(PathBuf),
    /// The folder for a restored cluster holds this part of an earlier cluster.
    #[error("{} is left from an earlier cluster", .0.display())]
    LeftoverOfCluster(PathBuf),
    /// The folder for a new backup holds files that are not a backup.
    #[error("{} holds other files", .0.display())]
    NotABackupFolder(PathBuf),
    /// A backup's location is an `s3:` URL, which lacks the endpoint and the keys.
    #[error("a bucket takes more than a URL to describe")]
    BucketUrl,
    /// The existing local cluster differs from the requested layout in the setting named.
    #[error("the cluster in this folder was made with another --{0}")]
    LayoutDiffers(&'static str),
    /// The node with this name cannot be started here.
    #[error("{0} is on another machine")]
    RemoteNode(String),
    /// Another process listens on a node's port.
    #[error("cannot listen on port {0}: {1}")]
    PortTaken(u16, io::Error),
    /// No range of this many ports is free.
    #[error("found no {0} free ports in a row")]
    NoFreePorts(u16),
    /// A node exited right after it was started.
    #[error("{name} stopped at once ({status}): {reason}")]
    NodeExited {
        /// The node's name.
        name: String,
        /// How its process ended.
        status: ExitStatus,
        /// The last error in its log.
        reason: String,
        /// Its log file.
        log: PathBuf,
    },
    /// Too few nodes are ready. The same request may succeed later.
    #[error("{reason}")]
    NotReady {
        /// Which nodes are not ready, and what they wait for.
        reason: String,
        /// The cluster's folder.
        dir: PathBuf,
    },
    /// A node refused a request, or could not be reached.
    #[error(transparent)]
    Api(#[from] trunkline_protocol::Error),
    /// A backup could not be opened or restored.
    #[error(transparent)]
    Backup(#[from] trunkline_backup::BackupError),
    /// A file or a process on this machine could not be used.
    #[error(transparent)]
    System(#[from] anyhow::Error),
}

impl From<io::Error> for ClusterError {
    fn from(cause: io::Error) -> Self {
        ClusterError::System(cause.into())
    }
}
