//! The `--dir` flag of the commands that manage a cluster, and the hints for their errors.

use std::path::PathBuf;

use trunkline_cluster::{ClusterError, ClusterFolder, FolderLock};
use trunkline_protocol::Error;

use crate::error::{CommandError, Result};
use crate::settings::default_cluster_dir;

/// The flag that names a cluster folder.
#[derive(clap::Args)]
pub struct ClusterDir {
    /// The cluster's folder [default: ~/.local/share/trunkline/cluster]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

impl ClusterDir {
    pub fn path(&self) -> PathBuf {
        self.dir.clone().unwrap_or_else(default_cluster_dir)
    }

    /// Opens the cluster, with a lock that stops other commands from changing it.
    pub fn open(&self) -> Result<(ClusterFolder, FolderLock)> {
        Ok(ClusterFolder::open_locked(&self.path())?)
    }
}

impl From<ClusterError> for CommandError {
    fn from(error: ClusterError) -> Self {
        let (failed, usage) = (CommandError::failed(&error), CommandError::usage(&error));
        match error {
            ClusterError::InvalidRequest(_) => usage,
            ClusterError::NoCluster(_) => {
                failed.hint("pass the `--dir` that `trunkline up` or `trunkline init` was given")
            }
            ClusterError::ClusterExists(_) | ClusterError::LeftoverOfCluster(_) => failed.hint("restore into a new folder"),
            ClusterError::NotABackupFolder(_) => {
                failed.hint("name a new or empty folder, or an earlier backup")
            }
            ClusterError::BucketUrl => {
                usage.hint("name a TOML file with a `[store.s3]` table, as in deploy/cluster.toml")
            }
            ClusterError::LayoutDiffers(_) => usage
                .hint("leave the flag out to start it as it is, or pass `--dir` for a new cluster"),
            ClusterError::RemoteNode(_) => usage.hint(
                "prepare such a cluster with `trunkline init`, and run `trunkline serve` there",
            ),
            ClusterError::PortTaken(..) => failed.hint(
                "stop what is using it, or give a new cluster other ports: `--port 0` picks free ones",
            ),
            ClusterError::NoFreePorts(_) => failed.hint("pass `--port`"),
            ClusterError::NodeExited { log, .. } => failed.hint(format!("see {}", log.display())),
            ClusterError::NotReady { reason, dir } => CommandError::from(Error::unavailable(reason))
                .hint(format!("see `trunkline cluster status --dir {}`", dir.display())),
            ClusterError::Api(error) => error.into(),
            ClusterError::Backup(error) => error.into(),
            ClusterError::System(error) => error.into(),
        }
    }
}
