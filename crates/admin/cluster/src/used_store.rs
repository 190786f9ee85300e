//! What a restore must know about a blob store that a cluster has used, and how a repair labels one again.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use trunkline_auth::SigningKey;
use trunkline_client::Client;
use trunkline_model::TrunkId;
use trunkline_node::ReplicaConfig;
use trunkline_protocol::{AdminReply, AdminRequest, Grant, Revocations, Role};
use trunkline_store::ownership::claims::claimants;
use trunkline_store::ownership::handover::Candidate;
use trunkline_store::ownership::labels::Standing;
use trunkline_store::{BlobStore, ClusterStores, Config, Recorded};

use crate::folder::{ClusterFolder, RestoredHistory};
use crate::store_file::{read_store, read_used_second_store};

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
    let refusal = || format!("the cluster does not accept {} as its store", folder.display());
    // A folder that replaces a lost one is no copy, and the replicas may need it to elect a leader.
    let labels = Candidate::for_cluster(config)?.labels().await.with_context(refusal)?;
    let trunks = Vec::from_iter(trunk_described_by(file));
    if labels.is_empty() || labels.standing(&trunks) == Standing::Replacement {
        return Ok(StoreCheck::Current);
    }
    let file = std::path::absolute(file)?;
    let mut dir = file.with_file_name("");
    if file.ends_with("node.toml") {
        dir.pop();
    }
    // A restore must work with whatever is left of a lost cluster's folder.
    let cluster = ClusterFolder::open(&dir).ok().flatten();
    let replicas =
        cluster.and_then(|it| it.client_from_key().ok().zip(Some(it.description.replica_urls())));
    let Some((client, urls)) = replicas.or_else(|| replicas_named_by(&file).ok()) else {
        return Ok(StoreCheck::Unconfirmed);
    };
    let client = client.with_deadline(ANSWER_WAIT);
    let ask = async |url: String| {
        let replica = client.only(&url).ok()?;
        // A replica lists the members only once it has applied all that the cluster has committed.
        let has_caught_up = replica.admin(AdminRequest::ListMembers).await.is_ok();
        match replica.admin(AdminRequest::GetStoreSeal).await {
            Ok(AdminReply::StoreSeal(seal)) => Some((has_caught_up, seal)),
            _ => None,
        }
    };
    let mut verdict = StoreCheck::Unconfirmed;
    for (has_caught_up, seal) in join_all(urls.into_iter().map(ask)).await.into_iter().flatten() {
        let trunks = seal.iter().map(|seal| seal.trunk).chain([client.trunk()]).collect();
        let stores = ClusterStores::open(&[config], trunks, move || Recorded { seal, pair: None })?;
        stores.blobs().check_guards().await.with_context(refusal)?;
        if has_caught_up {
            verdict = StoreCheck::Current;
        }
    }
    Ok(verdict)
}

/// Labels each store of the cluster that `file` belongs to, if it has been emptied or made anew. The first
/// then replaces the lost one, whatever it lacks, and the leader fills the second. Tells whether any was.
pub async fn label_emptied_stores(file: &Path) -> Result<bool> {
    let Some(trunk) = trunk_described_by(file) else { return Ok(false) };
    let mut has_labelled = false;
    let first = Candidate::for_cluster(&read_store(file)?)?;
    if first.labels().await?.is_empty() {
        first.give_as_replacement(trunk).await?;
        has_labelled = true;
    }
    if let Some(second) = read_used_second_store(file)? {
        let second = Candidate::for_cluster(&second)?;
        if second.labels().await?.is_empty() {
            second.give_as_new(trunk).await?;
            has_labelled = true;
        }
    }
    Ok(has_labelled)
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
    Ok(claimants(&BlobStore::open(config)?).await?.into_keys().collect())
}
