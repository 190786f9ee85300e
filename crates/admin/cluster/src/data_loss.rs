//! Founds a new trunk on the best surviving disk, after the other replicas are lost.
//!
//! This only chooses the survivor and rewrites the cluster folder. Each replica does the rest when it
//! starts with its new folder.

use std::collections::BTreeSet;
use std::fs;

use serde::{Deserialize, Serialize};
use trunkline_model::{Seq, TrunkId};
use trunkline_protocol::{DiskInfo, Error, ErrorCode};

use crate::disks::Disks;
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
    /// The newest land in the state of each replica that has usable data, if the replica tells it.
    pub heads: Vec<(String, Option<Seq>)>,
    /// The replicas whose disks would be given up without a comparison.
    pub given_up: Vec<GivenUpReplica>,
}

/// A replica that may hold lands which the survivor lacks.
pub struct GivenUpReplica {
    /// The replica's name.
    pub name: String,
    /// Why it does not answer. With `None` it answers, but its state is empty or damaged.
    pub silence: Option<String>,
}

impl DataLossPlan {
    /// Asks every replica how far its disk is, and checks all that the new trunk needs in order to start.
    /// This gives up nothing.
    pub async fn prepare(cluster: &ClusterFolder) -> Result<Self> {
        cluster.check_writable()?;
        local::resume_restart(cluster).await?;
        let disks = Disks::ask(cluster).await?;
        let (mut heads, mut given_up) = (Vec::new(), Vec::new());
        for (node, answer) in &disks.0 {
            let name = node.name.clone();
            match answer {
                Ok(DiskInfo { has_leader: true, .. }) => {
                    return refuse(format!("{name} has a leader, so nothing has to be given up"));
                }
                Ok(DiskInfo { position: None, .. }) => {
                    given_up.push(GivenUpReplica { name, silence: None });
                }
                Ok(disk) => heads.push((name, disk.details.as_ref().map(|details| details.head))),
                Err(error) => {
                    require_down(cluster, node, error).await?;
                    given_up.push(GivenUpReplica { name, silence: Some(error.message.clone()) });
                }
            }
        }
        if let Some(unheard) = disks.unheard_replica(cluster) {
            return refuse(unheard);
        }
        let Some((survivor, DiskInfo { details, .. })) = disks.best() else {
            return refuse(
                "no running replica has data to continue from; start every replica that is left, \
                 or else restore a backup",
            );
        };
        if let Some(problem) = details.as_ref().and_then(|details| details.store_problem.as_ref()) {
            return refuse(format!(
                "nothing was given up, because {survivor} needs every blob store to start the new \
                 trunk: {problem}. Bring the store back. If one of two is lost, remove its table from \
                 cluster.toml, call the other `[store]`, run `trunkline init`, and restart each \
                 replica with its new folder. Then run this command again"
            ));
        }
        let members = details.iter().flat_map(|details| &details.members);
        for name in BTreeSet::from_iter(members.map(|member| member.name.clone())) {
            if disks.0.iter().all(|(node, _)| node.name != name) {
                let silence = Some("it is a member that cluster.toml does not describe".into());
                given_up.push(GivenUpReplica { name, silence });
            }
        }
        Ok(DataLossPlan { survivor: survivor.into(), heads, given_up })
    }

    /// Records that the operator has seen this plan, so that a confirmation gives up no other replica.
    pub fn note_shown(&self, cluster: &ClusterFolder) -> Result<()> {
        let shown = ShownPlan { silent: self.given_up.iter().map(|it| it.name.clone()).collect() };
        let text = toml::to_string(&shown).map_err(anyhow::Error::from)?;
        Ok(replace_file(&cluster.dir.join(SHOWN_PLAN), text)?)
    }

    fn check_against_shown(&self, cluster: &ClusterFolder) -> Result<()> {
        let file = cluster.dir.join(SHOWN_PLAN);
        if !file.try_exists()? {
            return Ok(());
        }
        let shown: ShownPlan = read_toml(&file)?;
        match self.given_up.iter().find(|it| !shown.silent.contains(&it.name)) {
            Some(GivenUpReplica { name, silence: None }) => refuse(format!(
                "nothing was given up, because {name} had usable data when the plan was shown, and \
                 has none now; run the command without `--yes` to see a new plan"
            )),
            Some(GivenUpReplica { name, .. }) => refuse(format!(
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
            local::note_restart(cluster, &running)?;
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

/// Fails unless `error` means that the replica is down. A replica that runs is no loss, so the choice
/// must not pass over it.
async fn require_down(cluster: &ClusterFolder, replica: &NodeFolder, error: &Error) -> Result {
    let name = &replica.name;
    if error.code == ErrorCode::WrongTrunk {
        return refuse(format!(
            "{name} runs with the keys of another trunk; if this command has been run before, copy \
             each node's folder to its machine and restart the node"
        ));
    }
    if !error.is_retryable()
        || local::status_of(&cluster.client_from_key()?, replica).await.is_some()
    {
        let cause = &error.message;
        return refuse(format!(
            "{name} cannot be asked: {cause}; mend that, or stop it to give up its data"
        ));
    }
    Ok(())
}

fn refuse<T>(reason: impl Into<String>) -> Result<T> {
    Err(ClusterError::Api(Error::invalid(reason.into())))
}
