//! Gives the blob stores that a description names to its cluster.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join;
use tokio::time::{Instant, sleep, timeout};
use trunkline_auth::SigningKey;
use trunkline_model::TrunkId;
use trunkline_node::ReplicaError;
use trunkline_store::ownership::handover::Candidate;
use trunkline_store::ownership::labels::Standing;
use trunkline_store::{self as store, Config};

use super::keys::{SIGNING_KEY, new_signing_key};
use super::succession::Succession;
use super::{ClusterFolder, DESCRIPTION, KEYS, NEW_KEYS_MARK, RestoredHistory};
use crate::files::replace_file;
use crate::store_file::resolve_store_paths;

/// A bucket's server may have been started only just now.
const NEW_TRUNK_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A cluster's folder must also be written while one of its stores is down.
const PARTNER_WAIT: Duration = Duration::from_secs(3);

impl ClusterFolder {
    fn store_configs(&self) -> Result<Vec<Config>> {
        let mut configs = Vec::from_iter(self.description.stores().cloned());
        for config in &mut configs {
            resolve_store_paths(config, &self.dir.join(DESCRIPTION))?;
        }
        Ok(configs)
    }

    /// Draws the id of a new trunk and labels its stores, unless the folder has a trunk already.
    ///
    /// The key is saved only after that. So no later run, and no copy of the folder, can label a store
    /// on which this trunk could be bootstrapped again.
    pub(crate) async fn found_trunk_if_absent(&self) -> Result<()> {
        let (keys, mark) = (self.dir.join(KEYS), self.dir.join(NEW_KEYS_MARK));
        // A description without keys is not a cluster yet: an operator may keep the file here.
        let has_lost_key = self.dir.join(DESCRIPTION).exists() && keys.exists() && !mark.exists();
        if has_lost_key || keys.join(SIGNING_KEY).try_exists()? {
            return Ok(());
        }
        self.check_writable()?;
        self.check_restored_store()?;
        let key = new_signing_key();
        // A restore fills only the first store.
        let mut receipt = RestoredHistory::in_folder(&self.dir).receipt();
        for config in self.store_configs()? {
            give_to_new_trunk(&config, key.trunk(), receipt.take()).await?;
        }
        replace_file(&mark, "")?;
        Ok(key.save(&keys.join(SIGNING_KEY))?)
    }

    /// Labels one of two stores that no cluster has used, if the other is this cluster's. The leader then
    /// fills it. The result tells the operator what to do if that could not be checked.
    pub async fn label_new_partner(&self) -> Result<Option<String>> {
        let [first, second] = &self.store_configs()?[..] else { return Ok(None) };
        let (keys, stores) = (self.dir.join(KEYS), [first, second].map(Candidate::for_cluster));
        let [first, second] = stores;
        let (first, second) = (first?, second?);
        let trunk = SigningKey::load(&keys.join(SIGNING_KEY))?.trunk();
        let trunks = [&Succession::read(&keys)?.earlier_trunks[..], &[trunk]].concat();
        let label = async {
            let labels = try_join(first.labels(), second.labels()).await?;
            for (store, own, other) in
                [(&first, &labels.0, &labels.1), (&second, &labels.1, &labels.0)]
            {
                if own.is_empty() && other.standing(&trunks) != Standing::Unlabelled {
                    store.give_as_new(trunk).await?;
                }
            }
            Ok(())
        };
        let cause = match timeout(PARTNER_WAIT, label).await {
            Ok(Ok(())) => return Ok(None),
            Ok(Err(refusal @ store::Error::Config(_))) => bail!(refusal),
            Ok(Err(cause)) => cause.to_string(),
            Err(_) => format!("there was no answer within {PARTNER_WAIT:?}"),
        };
        Ok(Some(format!(
            "Warning: one of the two blob stores cannot be reached from here: {cause}. If one is new, the \
             cluster will not use it until `trunkline init` has run on a machine that reaches both. A new \
             folder needs an empty subfolder `founders`."
        )))
    }
}

/// A store without the `receipt` of a restore gets no label, because the right store could then get none.
async fn give_to_new_trunk(config: &Config, trunk: TrunkId, receipt: Option<String>) -> Result<()> {
    let (store, deadline) =
        (Candidate::for_new_trunk(config)?, Instant::now() + NEW_TRUNK_PATIENCE);
    let give = async || match &receipt {
        Some(receipt) if !store.holds(receipt).await? => Ok(false),
        _ => store.give_as_new(trunk).await.map(|()| true),
    };
    loop {
        match give().await {
            Ok(false) => bail!(ReplicaError::NotRestored),
            Err(store::Error::Unavailable(_))
                if matches!(config, Config::S3(_)) && Instant::now() < deadline =>
            {
                sleep(RETRY_PAUSE).await
            }
            Err(store::Error::Unavailable(cause)) => bail!(
                "no cluster was created, because its blob store cannot be labelled from here ({cause}). \
                 Check the store's settings, and run this command on a machine that can write to the \
                 store, such as a replica's"
            ),
            outcome => return outcome.map(drop).context("no cluster was created"),
        }
    }
}
