//! What a restore must know about a blob store that a cluster has used.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::Deserialize;
use trunkline_auth::SigningKey;
use trunkline_client::Client;
use trunkline_model::TrunkId;
use trunkline_node::ReplicaConfig;
use trunkline_protocol::{AdminReply, AdminRequest, Grant, Revocations, Role};
use trunkline_store::{BlobStore, Config, FOUNDERS};

use crate::folder::{ClusterFolder, RestoredHistory};

/// The cluster may be gone for good, so a restore does not wait long for it.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// The token never leaves this process's requests. A day allows for a clock that is wrong.
const TOKEN_LIFETIME_S: u64 = 86_400;

/// What the replicas have said about a folder that none of them refuses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoreCheck {
    /// No replica that is sure to know the newest seal has answered.
    Unconfirmed,
    /// The store is no older copy.
    Current,
}

/// Fails if a replica of the cluster that `file` belongs to would refuse this folder as an older copy.
pub async fn check_is_current_store(file: &Path, config: &Config) -> Result<StoreCheck> {
    let Config::Folder(folder) = config else { return Ok(StoreCheck::Current) };
    let mut verdict = StoreCheck::Unconfirmed;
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
    let replicas = match ClusterFolder::open(&dir) {
        Ok(Some(cluster)) => {
            data_dirs.extend(cluster.nodes().into_iter().map(|node| node.data_dir));
            cluster.client_from_key().ok().zip(Some(cluster.description.replica_urls()))
        }
        _ => None,
    };
    if let Some((client, urls)) = replicas.or_else(|| replicas_named_by(&file).ok()) {
        let client = client.with_deadline(ANSWER_WAIT);
        let ask = async |url: String| {
            let replica = client.only(&url).ok()?;
            // A replica lists the members only once it has applied all that the cluster has committed.
            let has_caught_up = replica.admin(AdminRequest::ListMembers).await.is_ok();
            Some((has_caught_up, replica.admin(AdminRequest::GetStoreSeal).await))
        };
        let answers =
            Vec::from_iter(join_all(urls.iter().cloned().map(ask)).await.into_iter().flatten());
        for answer in &answers {
            if let (_, Ok(AdminReply::StoreSeal(seal))) = answer {
                store.require_recorded_seal(client.trunk(), *seal);
                check().await?;
            }
        }
        verdict = judge(&answers, urls.len(), store.list_named(FOUNDERS).await?.is_empty());
    }
    for data_dir in data_dirs.iter().filter(|data_dir| data_dir.read_dir().is_ok()) {
        store.require_volumes_of(data_dir);
        check().await?;
    }
    Ok(verdict)
}

/// Whether a replica had caught up with a leader, and what it then said about the seal.
type Answer = (bool, trunkline_protocol::Result<AdminReply>);

fn judge(answers: &[Answer], replicas: usize, is_new_folder: bool) -> StoreCheck {
    // A folder that replaces a lost one is no copy, and the replicas may need it to elect a leader.
    if is_new_folder && 2 * answers.iter().filter(|(_, seal)| seal.is_ok()).count() > replicas {
        return StoreCheck::Current;
    }
    match answers.iter().any(|(has_caught_up, seal)| *has_caught_up && seal.is_ok()) {
        true => StoreCheck::Current,
        false => StoreCheck::Unconfirmed,
    }
}

/// An administrator's client and the replicas' URLs, from what a replica's own folder holds.
fn replicas_named_by(node_file: &Path) -> Result<(Client, Vec<String>)> {
    let node: ReplicaConfig = toml::from_str(&std::fs::read_to_string(node_file)?)?;
    let dir = node_file.with_file_name("");
    let ca_file = node.server.tls.map(|tls| dir.join(tls.ca));
    let scheme = if ca_file.is_some() { "https" } else { "http" };
    let mut urls = Vec::new();
    for member in &node.members {
        let (host, _) = member.address.rsplit_once(':').context("a member has no port")?;
        let port = node.client_ports.get(&member.name).copied();
        urls.push(format!("{scheme}://{host}:{}", port.unwrap_or(node.server.listen.port())));
    }
    let name = format!("admin-{:08x}", rand::random::<u32>());
    let grant = Grant { name, role: Role::Admin, paths: Vec::new(), acts_for: None };
    let serial = Revocations::first_serial(node.earlier_trunks.len());
    let token =
        SigningKey::load(&dir.join(node.signing_key))?.sign(&grant, serial, TOKEN_LIFETIME_S);
    let config = trunkline_client::Config::new(&urls.join(","), &token);
    Ok((Client::new(trunkline_client::Config { ca_file, ..config })?, urls))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_without_a_leader_confirm_only_a_new_folder() {
        let answers = [(); 2].map(|()| (false, Ok(AdminReply::StoreSeal(None))));
        assert_eq!(judge(&answers, 3, false), StoreCheck::Unconfirmed);
        assert_eq!(judge(&answers, 3, true), StoreCheck::Current);
        assert_eq!(judge(&answers, 5, true), StoreCheck::Unconfirmed);
    }
}
