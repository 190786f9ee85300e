//! A cluster that continues from one disk of an earlier cluster, after the other disks are lost.
//!
//! The successor is a new cluster. It has its own id, so it shares no peer, no term and no record with
//! the earlier one, and nothing that the earlier cluster's lost disks hold can contradict its log.
//! The operator chooses one *survivor*. That replica applies the rest of its old log, and becomes
//! the only voter of a new log. It keeps its state, so the time does not grow with history. Every
//! other disk of an earlier cluster counts as empty, and is rebuilt like one.
//!
//! The takeover happens at most once for anybody to see. A sole voter answers nobody until the
//! witness has its record, and a survivor takes over only while the witness has none. So an older
//! copy of the survivor's disk counts as empty too.
//!
//! One atomic write of the machine makes the takeover. Until then the old disk is unchanged. After
//! it only the new log is missing, which the next start writes.

use std::fmt::Debug;
use std::io::{self, ErrorKind};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;

use crate::disk::{Disk, FirstDisk, read_meta};
use crate::guard::Record;
use crate::node::Node;
use crate::types::{LogId, position_of};
use crate::{Member, Position, Role};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What the survivor needs in order to found a successor.
#[async_trait]
pub trait Takeover: Debug + Send + Sync + 'static {
    /// The successor's members. All but the survivor get their votes as they catch up.
    fn members(&self) -> &[Member];

    /// Tells what is left of the earlier clusters that they have ended, and gives the commands that
    /// turn their state into the successor's. It may be called more than once.
    async fn close_earlier_clusters(&self) -> io::Result<Vec<Bytes>>;
}

/// How far a disk is. The disk that compares as greatest is the best survivor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiskPosition {
    /// How many clusters came before the one that the disk belongs to.
    pub generation: usize,
    /// The last entry that the disk holds.
    pub last_entry: Position,
}

/// The state of an earlier cluster, with its log if that is intact.
struct EarlierDisk {
    generation: usize,
    applied: LogId,
    with_log: Option<Disk>,
}

impl EarlierDisk {
    async fn open(node: &Node) -> io::Result<Option<Self>> {
        let Some(meta) = unless_damaged(read_meta(&*node.machine).await)? else { return Ok(None) };
        let earlier = &node.config.earlier_cluster_ids;
        let generation = earlier.iter().position(|id| *id == meta.cluster_id);
        let Some((generation, applied)) = generation.zip(meta.applied) else { return Ok(None) };
        let with_log = Disk::open_in(&meta.cluster_id, &node.config, &node.store, &*node.machine);
        Ok(Some(EarlierDisk { generation, applied, with_log: unless_damaged(with_log.await)? }))
    }

    fn position(&self) -> DiskPosition {
        let last = self.with_log.as_ref().and_then(Disk::last_log_id).unwrap_or(self.applied);
        DiskPosition { generation: self.generation, last_entry: position_of(last) }
    }

    /// It includes the commands that had not committed, because a lost majority may have
    /// acknowledged them.
    async fn unapplied_commands(&self) -> io::Result<Vec<Bytes>> {
        match &self.with_log {
            Some(disk) => disk.log.commands_after(Some(self.applied)).await,
            None => Ok(Vec::new()),
        }
    }
}

fn unless_damaged<T>(opened: io::Result<Option<T>>) -> io::Result<Option<T>> {
    match opened {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
        opened => opened,
    }
}

/// Notes what a disk that this replica cannot run on still holds, in case the operator needs a survivor.
pub(crate) async fn note_earlier_disk(node: &Node) -> io::Result<()> {
    let position = match EarlierDisk::open(node).await? {
        Some(disk) => Some(disk.position()),
        None => state_without_log(node).await?,
    };
    *node.earlier_disk.lock() = position;
    Ok(())
}

/// How far this cluster's state is, if its log is damaged or gone. Beside a log that opens, it is the
/// state that has been found damaged.
async fn state_without_log(node: &Node) -> io::Result<Option<DiskPosition>> {
    let meta = unless_damaged(read_meta(&*node.machine).await)?;
    let meta = meta.filter(|meta| meta.cluster_id == node.config.cluster_id);
    let Some(applied) = meta.and_then(|meta| meta.applied) else { return Ok(None) };
    let has_log = match Disk::open(&node.config, &node.store, &*node.machine).await {
        Err(error) if error.kind() == ErrorKind::InvalidData => false,
        opened => opened?.is_some() || node.store.open().await?.is_some(),
    };
    let generation = node.config.earlier_cluster_ids.len();
    Ok((!has_log).then(|| DiskPosition { generation, last_entry: position_of(applied) }))
}

/// Notes that an earlier cluster's log has just gone, so that only its state is left.
pub(crate) async fn note_discarded_log(node: &Node) -> io::Result<()> {
    if let Some(disk) = EarlierDisk::open(node).await? {
        *node.earlier_disk.lock() = Some(disk.position());
    }
    Ok(())
}

/// How far this replica's disk is, unless its state is empty or damaged.
pub(crate) fn disk_position(node: &Node) -> Option<DiskPosition> {
    let own = node.disk().and_then(|disk| disk.last_log_id()).map(|last| DiskPosition {
        generation: node.config.earlier_cluster_ids.len(),
        last_entry: position_of(last),
    });
    own.or(*node.earlier_disk.lock())
}

/// Founds the successor if this replica is the survivor and that is still to do. The replica must
/// have found no usable disk of its own cluster.
pub(crate) async fn take_over(node: &Node) -> io::Result<Option<Disk>> {
    let Some(takeover) = &node.config.takeover else { return Ok(None) };
    let (config, machine) = (&node.config, &*node.machine);
    let me = &config.me.name;
    let first = FirstDisk::new(&config.cluster_id, takeover.members(), me, |name| name == me)?;
    let earlier = EarlierDisk::open(node).await?;
    let meta = unless_damaged(read_meta(machine).await)?;
    let is_half_done = meta.is_some_and(|meta| first.is_meta(&meta));
    if earlier.is_none() && !is_half_done
        || from_witness(node, || Record::newest_position(node)).await.is_some()
        || from_witness(node, || Record::may_have_lost_positions(node)).await
    {
        return Ok(None);
    }
    if let Some(earlier) = earlier {
        tracing::warn!(position = ?earlier.position(), "this replica continues alone after a loss");
        let closing = from_witness(node, || takeover.close_earlier_clusters()).await;
        first
            .write_machine(machine, [earlier.unapplied_commands().await?, closing].concat())
            .await?;
    }
    machine.sync().await?;
    node.store.discard().await?;
    first.write_log(&*node.store).await?;
    *node.earlier_disk.lock() = None;
    Disk::open(config, &node.store, machine).await
}

async fn from_witness<T, F: Future<Output = io::Result<T>>>(node: &Node, ask: impl Fn() -> F) -> T {
    loop {
        match ask().await {
            Ok(answer) => return answer,
            Err(cause) => tracing::debug!(%cause, "the takeover waits for the witness"),
        }
        node.wait_as(Role::Recovering, "the blob store, in order to start the new trunk");
        sleep(RETRY_PAUSE).await;
    }
}
