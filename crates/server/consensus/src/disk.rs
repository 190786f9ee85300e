//! A replica's log and machine, taken together: creating them, opening them, and starting afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use crate::alarm::Alarm;
use crate::encoding::{decode, encode};
use crate::log::{Header, Log};
use crate::state_machine::{Meta, Progress};
use crate::types::{LogId, Membership, ReplicaId, StoredMembership, damaged, log_id};
use crate::{Config, LogStore, LogWrite, Machine, Member};

/// Makes an unused disk the member named `me` of a new cluster. Nothing else starts a cluster.
///
/// Call it once for each first member, with the same `cluster_id` and `members`, and with machines
/// that hold the same state. A member that is left out joins like any empty disk, provided that
/// a majority was created.
pub async fn create_cluster(
    cluster_id: &str,
    members: &[Member],
    me: &str,
    log: &dyn LogStore,
    machine: &dyn Machine,
) -> io::Result<()> {
    let names: BTreeSet<&str> = members.iter().map(|member| member.name.as_str()).collect();
    let id_of = |name: &str| names.iter().position(|n| *n == name).map(|at| at as ReplicaId + 1);
    let Some(replica_id) = id_of(me).filter(|_| names.len() == members.len()) else {
        return Err(wrong_disk(format!(
            "the first members need distinct names, one of them {me:?}"
        )));
    };
    if log.open().await?.is_some() || machine.meta().await?.is_some() {
        log.close().await;
        let advice =
            "this folder already belongs to a cluster; create the new one in an empty folder";
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, advice));
    }
    let members_by_id: BTreeMap<ReplicaId, Member> =
        members.iter().filter_map(|m| Some((id_of(&m.name)?, m.clone()))).collect();

    // Entry 0 is never in any log, so a newcomer always begins with a snapshot.
    let origin = Some(log_id(0, 0));
    let membership = StoredMembership::new(origin, Membership::from(members_by_id));
    let meta = Meta { cluster_id: cluster_id.to_owned(), applied: origin, membership };
    machine.apply(Vec::new(), encode(&meta)).await?;
    machine.sync().await?;
    let header = Header {
        cluster_id: meta.cluster_id,
        name: me.to_owned(),
        replica_id,
        purged: origin,
        last: origin,
        ..Header::default()
    };
    let header = encode(&header);
    log.write(LogWrite { first_index: 1, entries: Vec::new(), keep_from: 1, header }).await?;
    log.close().await;
    Ok(())
}

#[derive(Clone)]
pub(crate) struct Disk {
    pub id: ReplicaId,
    pub log: Log,
    pub progress: Arc<Progress>,
    pub alarm: Alarm,
}

impl Disk {
    /// `None` if the disk is empty, or never got its first snapshot. A disk of another cluster or
    /// member is an error of kind `InvalidInput`.
    pub async fn open(
        config: &Config,
        store: &Arc<dyn LogStore>,
        machine: &dyn Machine,
    ) -> io::Result<Option<Self>> {
        let meta = machine.meta().await?.map(|blob| decode::<Meta>(&blob)).transpose()?;
        if let Some(meta) = &meta {
            expect_same("cluster", &meta.cluster_id, &config.cluster_id)?;
        }
        let Some(stored) = store.open().await? else { return Ok(None) };
        let header: Header = decode(&stored.header)?;
        expect_same("cluster", &header.cluster_id, &config.cluster_id)?;
        expect_same("replica", &header.name, &config.me.name)?;
        if header.purged.is_none() {
            return Ok(None);
        }
        let meta = meta.filter(|meta| meta.applied >= header.purged);
        let meta = meta.ok_or_else(|| damaged("the state is older than the start of the log"))?;
        let disk = Self::new(store, header, stored.size_bytes, meta);
        disk.log.verify(stored.held, disk.progress.applied()).await?;
        Ok(Some(disk))
    }

    /// Drops the log and takes a new id. The machine keeps its state until a snapshot replaces it.
    pub async fn start_afresh(
        config: &Config,
        store: &Arc<dyn LogStore>,
        replica_id: ReplicaId,
    ) -> io::Result<Self> {
        store.discard().await?;
        let cluster_id = config.cluster_id.clone();
        let header = Header {
            cluster_id: cluster_id.clone(),
            name: config.me.name.clone(),
            replica_id,
            ..Header::default()
        };
        Ok(Self::new(store, header, 0, Meta { cluster_id, ..Meta::default() }))
    }

    fn new(store: &Arc<dyn LogStore>, header: Header, size_bytes: u64, meta: Meta) -> Self {
        let alarm = Alarm::default();
        Self {
            id: header.replica_id,
            log: Log::new(store.clone(), header, size_bytes, alarm.clone()),
            progress: Arc::new(Progress::new(meta)),
            alarm,
        }
    }

    /// The machine may be ahead of the log, since it applies what a quorum of others has synced.
    pub fn last_log_id(&self) -> Option<LogId> {
        self.log.last().max(self.progress.applied())
    }

    pub fn applied_membership(&self) -> StoredMembership {
        self.progress.meta.borrow().membership.clone()
    }

    /// The latest membership, committed or not, which is the one that Raft goes by.
    pub fn membership(&self) -> Membership {
        let applied = self.applied_membership();
        let logged = self.log.last_membership().filter(|logged| logged.log_id() > applied.log_id());
        logged.unwrap_or(applied).membership().clone()
    }
}

fn expect_same(what: &str, found: &str, configured: &str) -> io::Result<()> {
    if found == configured {
        return Ok(());
    }
    Err(wrong_disk(format!(
        "this folder belongs to {what} {found:?}, but the configuration says {configured:?}; \
         correct the configuration or use an empty folder"
    )))
}

fn wrong_disk(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}
