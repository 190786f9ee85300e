//! What the replicas of a cluster folder say about their disks. They answer without a leader.

use futures::future::join_all;
use trunkline_auth::NodeKind;
use trunkline_protocol::{AdminReply, AdminRequest, DiskDetails, DiskInfo, Error};

use crate::error::Result;
use crate::folder::{ClusterFolder, NodeFolder};

/// Each replica of the description, with its answer.
pub(crate) struct Disks(pub Vec<(NodeFolder, Result<DiskInfo, Error>)>);

impl Disks {
    pub async fn ask(cluster: &ClusterFolder) -> Result<Self> {
        let (client, mut replicas) = (cluster.client_from_key()?, cluster.nodes());
        replicas.retain(|node| node.kind == NodeKind::Replica);
        let describe = async |replica: &NodeFolder| {
            let reply = client.only(&replica.url)?.admin(AdminRequest::DescribeDisk).await?;
            match reply {
                AdminReply::Disk(disk) => Ok(disk),
                _ => Err(Error::unsupported("it gives no description of its disk")),
            }
        };
        let answers = join_all(replicas.iter().map(describe)).await;
        Ok(Disks(replicas.into_iter().zip(answers).collect()))
    }

    /// The replicas that have answered, by name.
    pub fn answers(&self) -> impl Iterator<Item = (&str, &DiskInfo)> {
        self.0.iter().filter_map(|(node, answer)| Some((&*node.name, answer.as_ref().ok()?)))
    }

    pub fn details(&self) -> impl Iterator<Item = &DiskDetails> {
        self.answers().filter_map(|(_, disk)| disk.details.as_ref())
    }

    /// Whether this replica's log takes no writes. It may still be ready, if little has been written.
    pub fn is_hanging(&self, name: &str) -> bool {
        self.details_of(name).is_some_and(|details| details.is_hanging == Some(true))
    }

    /// Whether this replica has answered, but another disk of its name still has a vote.
    pub fn is_unfinished_successor(&self, name: &str) -> bool {
        let Some(id) = self.details_of(name).and_then(|details| details.id) else { return false };
        let best = self.best().and_then(|(_, disk)| disk.details.as_ref());
        let mut members = best.into_iter().flat_map(|details| &details.members);
        members.any(|it| it.name == name && it.is_voter && it.id != id)
    }

    fn details_of(&self, name: &str) -> Option<&DiskDetails> {
        self.answers().find(|(answered, _)| *answered == name)?.1.details.as_ref()
    }

    /// The most complete disk.
    pub fn best(&self) -> Option<(&str, &DiskInfo)> {
        let usable = self.answers().filter(|(_, disk)| disk.position.is_some());
        usable.max_by_key(|(name, disk)| (disk.position, *name))
    }

    /// Describes a replica that answers its peers, but that has not been heard here.
    pub fn unheard_replica(&self, cluster: &ClusterFolder) -> Option<String> {
        let is_heard = |(name, address): &&(String, String)| {
            let mut described = cluster.description.replicas.iter();
            described.any(|it| it.name == *name && it.host.with_port(it.peer_port) == *address)
                && self.answers().any(|(answered, _)| answered == name)
        };
        let mut peers = self.details().flat_map(|details| &details.running_peers);
        let (name, address) = peers.find(|peer| !is_heard(peer))?;
        Some(format!(
            "{name} runs at {address}, but this command has no answer from it; make sure that {} \
             describes it and that this machine reaches it, or stop it to give up its data",
            cluster.dir.join("cluster.toml").display()
        ))
    }
}
