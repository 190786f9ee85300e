//! A replica's log and machine, taken together: creating them, opening them, and starting afresh.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::alarm::Alarm;
use crate::encoding::{decode, encode};
use crate::log::{Header, Log};
use crate::state_machine::{Meta, Progress};
use crate::types::{LogId, Membership, ReplicaId, StoredMembership, damaged, log_id};
use crate::{Config, LogStore, LogWrite, Machine, Member};

/// Makes an unused disk the member named `me` of a new cluster.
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
    let first = FirstDisk::new(cluster_id, members, me, |_| true)?;
    if log.open().await?.is_some() || machine.meta().await?.is_some() {
        log.close().await;
        let advice =
            "this folder already belongs to a cluster; create the new one in an empty folder";
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, advice));
    }
    first.write_machine(machine, Vec::new()).await?;
    machine.sync().await?;
    first.write_log(log).await?;
    log.close().await;
    Ok(())
}

/// What the disk of a first member holds before the cluster's first election.
pub(crate) struct FirstDisk {
    meta: Meta,
    header: Header,
}

impl FirstDisk {
    pub fn new(
        cluster_id: &str,
        members: &[Member],
        me: &str,
        is_voter: impl Fn(&str) -> bool,
    ) -> io::Result<Self> {
        let by_name = BTreeMap::from_iter(members.iter().map(|member| (&member.name, member)));
        let by_id =
            BTreeMap::<ReplicaId, Member>::from_iter((1..).zip(by_name.into_values().cloned()));
        let own_id = by_id.iter().find(|(_, member)| member.name == me).map(|(id, _)| *id);
        let Some(replica_id) = own_id.filter(|_| by_id.len() == members.len()) else {
            return Err(wrong_disk(format!(
                "the first members need distinct names, one of them {me:?}"
            )));
        };
        let voters = by_id.iter().filter(|(_, member)| is_voter(&member.name)).map(|(id, _)| *id);
        let membership =
            Membership::new(vec![voters.collect()], by_id).map_err(io::Error::other)?;

        // Entry 0 is never in any log, so a newcomer always begins with a snapshot.
        let origin = Some(log_id(0, 0));
        let membership = StoredMembership::new(origin, membership);
        let meta = Meta { cluster_id: cluster_id.to_owned(), applied: origin, membership };
        let header = Header {
            cluster_id: cluster_id.to_owned(),
            name: me.to_owned(),
            replica_id,
            purged: origin,
            last: origin,
            ..Header::default()
        };
        Ok(FirstDisk { meta, header })
    }

    /// Whether `meta` is of a machine that has applied no entry of this cluster.
    pub fn is_meta(&self, meta: &Meta) -> bool {
        meta.cluster_id == self.meta.cluster_id && meta.applied == self.meta.applied
    }

    /// The machine must be synced before the log is written.
    pub async fn write_machine(
        &self,
        machine: &dyn Machine,
        commands: Vec<Bytes>,
    ) -> io::Result<()> {
        machine.apply(commands, encode(&self.meta)).await.map(drop)
    }

    pub async fn write_log(&self, log: &dyn LogStore) -> io::Result<()> {
        let header = encode(&self.header);
        log.write(LogWrite { first_index: 1, entries: Vec::new(), keep_from: 1, header }).await
    }
}

pub(crate) async fn read_meta(machine: &dyn Machine) -> io::Result<Option<Meta>> {
    machine.meta().await?.map(|blob| decode(&blob)).transpose()
}

#[derive(Clone)]
pub(crate) struct Disk {
    pub id: ReplicaId,
    pub log: Log,
    pub progress: Arc<Progress>,
    pub alarm: Alarm,
}

impl Disk {
    /// `None` if the disk is empty, never got its first snapshot, or is of an earlier cluster. A disk
    /// of any other cluster or member is an error of kind `InvalidInput`.
    pub async fn open(
        config: &Config,
        store: &Arc<dyn LogStore>,
        machine: &dyn Machine,
    ) -> io::Result<Option<Self>> {
        Self::open_in(&config.cluster_id, config, store, machine).await
    }

    /// Like [`Self::open`], for this cluster or one of the earlier ones.
    pub async fn open_in(
        cluster_id: &str,
        config: &Config,
        store: &Arc<dyn LogStore>,
        machine: &dyn Machine,
    ) -> io::Result<Option<Self>> {
        let is_wanted = |found: &String| {
            if !config.earlier_cluster_ids.contains(found) {
                expect_same("cluster", found, &config.cluster_id)?;
            }
            io::Result::Ok(found == cluster_id)
        };
        let meta = read_meta(machine).await?;
        let has_other_state = match &meta {
            Some(meta) => !is_wanted(&meta.cluster_id)?,
            None => false,
        };
        let Some(stored) = store.open().await? else { return Ok(None) };
        let header: Header = decode(&stored.header)?;
        if !is_wanted(&header.cluster_id)? || has_other_state {
            return Ok(None);
        }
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

    /// The id and the address of each voter but this one.
    pub fn other_voters(&self) -> Vec<(ReplicaId, String)> {
        let membership = self.membership();
        let others = membership.voter_ids().filter(|id| *id != self.id);
        others.filter_map(|id| Some((id, membership.get_node(&id)?.address.clone()))).collect()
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
