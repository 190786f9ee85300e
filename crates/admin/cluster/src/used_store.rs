//! What a restore must know about a blob store that a cluster has used.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::Deserialize;
use trunkline_auth::SigningKey;
use trunkline_model::TrunkId;
use trunkline_protocol::{AdminReply, AdminRequest};
use trunkline_store::{BlobStore, Config};

use crate::folder::{ClusterFolder, RestoredHistory};

/// The cluster may be gone for good, so a restore does not wait long for it.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// Fails if a replica of the cluster that `file` belongs to would refuse this folder as an older copy.
/// The result is false unless a majority has answered, because the others may not know the newest seal.
pub async fn check_is_current_store(file: &Path, config: &Config) -> Result<bool> {
    let Config::Folder(folder) = config else { return Ok(true) };
    let mut has_majority = false;
    let store = BlobStore::open_for_node(config, None)?;
    let check = async || {
        let outcome = store.check_mounted().await.map_err(|cause| anyhow::anyhow!("{cause}"));
        outcome.with_context(|| {
            format!("the cluster does not accept {} as its store", folder.display())
        })
    };
    let file = std::path::absolute(file)?;
    let (mut data_dirs, mut dir) = (Vec::new(), file.with_file_name(""));
    if file.ends_with("node.toml") {
        #[derive(Deserialize)]
        struct NodeFile {
            data_dir: PathBuf,
        }
        let NodeFile { data_dir } = toml::from_str(&std::fs::read_to_string(&file)?)?;
        data_dirs.push(dir.join(data_dir));
        dir.pop();
    }
    // A restore must work with whatever is left of a lost cluster's folder.
    if let Ok(Some(cluster)) = ClusterFolder::open(&dir) {
        data_dirs.extend(cluster.nodes().into_iter().map(|node| node.data_dir));
        if let Ok(client) = cluster.client_from_key() {
            let client = client.with_deadline(ANSWER_WAIT);
            let ask =
                async |url: String| client.only(&url)?.admin(AdminRequest::GetStoreSeal).await;
            let (urls, mut answers) = (cluster.description.replica_urls(), 0);
            for answer in join_all(urls.iter().cloned().map(ask)).await {
                if let Ok(AdminReply::StoreSeal(seal)) = answer {
                    store.require_recorded_seal(client.trunk(), seal);
                    check().await?;
                    answers += 1;
                }
            }
            has_majority = 2 * answers > urls.len();
        }
    }
    for data_dir in data_dirs.iter().filter(|data_dir| data_dir.read_dir().is_ok()) {
        store.require_volumes_of(data_dir);
        check().await?;
    }
    Ok(has_majority)
}

/// The trunk of the cluster that a `cluster.toml` or a replica's `node.toml` belongs to, if its key is left.
pub fn trunk_described_by(file: &Path) -> Option<TrunkId> {
    let load = |name| SigningKey::load(&file.with_file_name(name)).ok();
    ["keys/signing.key", "signing.key"].into_iter().find_map(load).map(|key| key.trunk())
}

/// Leaves a restore in `dir` as if it had not finished, so that no cluster can be started from it.
pub fn discard_restored_history(dir: &Path) -> Result<()> {
    Ok(std::fs::remove_file(RestoredHistory::in_folder(dir).history())?)
}

/// The trunks that have a claim on a blob store.
pub async fn claimants_of(config: &Config) -> Result<Vec<TrunkId>> {
    Ok(BlobStore::open(config)?.claimants().await?.into_keys().collect())
}
