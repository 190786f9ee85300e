//! Founds a new trunk on the best surviving disk, after the other replicas are lost.
//!
//! This only chooses the survivor and rewrites the cluster folder. Each replica does the rest when it
//! starts with its new folder.

use std::fs;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trunkline_auth::NodeKind;
use trunkline_model::TrunkId;
use trunkline_protocol::{AdminReply, AdminRequest, DiskInfo, Error, ErrorCode};

use crate::error::{ClusterError, Result};
use crate::files::{ignore_not_found, read_toml, replace_file};
use crate::folder::{ClusterFolder, NodeFolder};
use crate::local;

/// Holds a [`ShownPlan`], in the cluster folder.
const SHOWN_PLAN: &str = "data-loss-plan.toml";

/// What the operator was last told, and then confirms.
#[derive(Serialize, Deserialize)]
struct ShownPlan {
    silent: Vec<String>,
}

/// Which replica the cluster would continue from.
pub struct DataLossPlan {
    /// The replica with the most complete disk.
    pub survivor: String,
    /// The replicas whose disks would be given up unseen, each with the reason why it does not answer.
    pub silent: Vec<(String, String)>,
}

impl DataLossPlan {
    /// Asks every replica how far its disk is. This changes nothing.
    pub async fn prepare(cluster: &ClusterFolder) -> Result<Self> {
        let client = cluster.client_from_key()?;
        let mut replicas = cluster.nodes();
        replicas.retain(|node| node.kind == NodeKind::Replica);
        let describe = async |replica: &NodeFolder| match client
            .only(&replica.url)?
            .admin(AdminRequest::DescribeDisk)
            .await?
        {
            AdminReply::Disk(disk) => Ok(disk),
            _ => Err(Error::unsupported("it gives no description of its disk")),
        };
        let answers = join_all(replicas.iter().map(describe)).await;
        let (mut disks, mut silent) = (Vec::new(), Vec::new());
        for (NodeFolder { name, .. }, answer) in replicas.into_iter().zip(answers) {
            match answer {
                Ok(DiskInfo { has_leader: true, .. }) => {
                    return refuse(format!("{name} has a leader, so nothing has to be given up"));
                }
                Ok(DiskInfo { position, .. }) => disks.extend(position.map(|last| (last, name))),
                Err(error) if error.is_retryable() => silent.push((name, error.message)),
                // A replica that runs is no loss, so the choice must not pass over it.
                Err(error) if error.code == ErrorCode::WrongTrunk => {
                    return refuse(format!(
                        "{name} runs with the keys of another trunk; if this command has been run \
                         before, copy each node's folder to its machine and restart the node"
                    ));
                }
                Err(error) => return refuse(format!("{name} cannot be asked: {}", error.message)),
            }
        }
        match disks.into_iter().max() {
            Some((_, survivor)) => Ok(DataLossPlan { survivor, silent }),
            None => refuse(
                "no running replica has data to continue from; start every replica that is left, \
                 or else restore a backup",
            ),
        }
    }

    /// Records that the operator has seen this plan, so that a confirmation gives up no other replica.
    pub fn note_shown(&self, cluster: &ClusterFolder) -> Result<()> {
        let shown =
            ShownPlan { silent: self.silent.iter().map(|(name, _)| name.clone()).collect() };
        let text = toml::to_string(&shown).map_err(anyhow::Error::from)?;
        Ok(replace_file(&cluster.dir.join(SHOWN_PLAN), text)?)
    }

    fn check_against_shown(&self, cluster: &ClusterFolder) -> Result<()> {
        let file = cluster.dir.join(SHOWN_PLAN);
        if !file.try_exists()? {
            return Ok(());
        }
        let shown: ShownPlan = read_toml(&file)?;
        match self.silent.iter().find(|(name, _)| !shown.silent.contains(name)) {
            Some((name, _)) => refuse(format!(
                "nothing was given up, because {name} answered when the plan was shown, and does not \
                 now; start it again, or run the command without `--yes` to see a new plan"
            )),
            None => Ok(()),
        }
    }

    /// Gives the folder a new trunk, and returns its id. If `up` runs the cluster, the nodes that are
    /// running are restarted.
    pub async fn carry_out(&self, cluster: &ClusterFolder) -> Result<TrunkId> {
        self.check_against_shown(cluster)?;
        let mut running = cluster.nodes();
        running.retain(|node| local::is_local(cluster) && local::is_running(node));
        // After an interruption, `up` would leave a node alone that still runs with the old keys.
        if local::is_local(cluster) {
            local::stop(cluster)?;
        }
        let trunk = cluster.found_successor(&self.survivor)?;
        ignore_not_found(fs::remove_file(cluster.dir.join(SHOWN_PLAN)))?;
        // The other nodes get ready only through the survivor.
        running.sort_by_key(|node| node.name != self.survivor);
        if let Some((survivor, others)) = running.split_first() {
            let started = local::restart(cluster, survivor).await.and(local::launch(others).await);
            local::publish(cluster)?;
            started?;
        }
        Ok(trunk)
    }
}

fn refuse<T>(reason: impl Into<String>) -> Result<T> {
    Err(ClusterError::Api(Error::invalid(reason.into())))
}
