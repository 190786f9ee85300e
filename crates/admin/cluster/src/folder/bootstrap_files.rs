//! The files that allow a new cluster's replicas to bootstrap.

use std::fs::{self, File};
use std::io::{self};
use std::path::{Path, PathBuf};

use anyhow::Result;
use trunkline_auth::NodeKind;
use trunkline_backup::empty_history;

use crate::files::{ignore_not_found, replace_file};
use crate::folder::{ClusterFolder, NodeFolder, RestoredHistory};

/// Whether the node's folder holds a bootstrap file.
pub fn has_bootstrap_file(node: &NodeFolder) -> bool {
    bootstrap_file(&node.config()).exists()
}

/// Gives each replica an empty history, or the history that `restore` has left in the folder.
pub(crate) fn write_bootstrap_files(cluster: &ClusterFolder) -> Result<()> {
    let restored = RestoredHistory::in_folder(&cluster.dir).history();
    for replica in cluster.nodes().iter().filter(|node| node.kind == NodeKind::Replica) {
        let file = bootstrap_file(&replica.config());
        replace_file(&file, empty_history())?;
        if restored.exists() {
            fs::remove_file(&file)?;
            fs::hard_link(&restored, &file)?;
            File::open(&replica.folder)?.sync_all()?;
        }
    }
    Ok(())
}

/// Removes the files once the cluster runs, so that a node folder that is copied or emptied later
/// joins the cluster without an attempt to bootstrap.
pub(crate) fn remove_bootstrap_files(cluster: &ClusterFolder) -> io::Result<()> {
    cluster
        .nodes()
        .iter()
        .try_for_each(|node| ignore_not_found(fs::remove_file(bootstrap_file(&node.config()))))
}

/// The bootstrap file of the replica with this configuration file.
pub(crate) fn bootstrap_file(config_file: &Path) -> PathBuf {
    config_file.with_extension("bootstrap")
}
