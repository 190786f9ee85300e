//! The user's [`Machine`], as `openraft` calls it.
//!
//! The machine's own disk is the snapshot. "Building" one only syncs it, so that the log may be
//! cut; a view of it is opened when a peer is there to receive it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use minicbor::{Decode, Encode};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{ApplyResponder, EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, watch};

use crate::alarm::Alarm;
use crate::encoding::{encode, mirror};
use crate::guard::CommitRecorder;
use crate::types::{LogId, StoredMembership, Types};
use crate::{Digest, Machine, StagedState};

const BATCH_BYTES_MAX: usize = 8 << 20;
const CHECKPOINTS_KEPT: usize = 256;

/// The blob that the machine stores with every batch.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Meta {
    #[n(0)]
    pub cluster_id: String,
    #[cbor(n(1), with = "mirror")]
    pub applied: Option<LogId>,
    #[cbor(n(2), with = "mirror")]
    pub membership: StoredMembership,
}

impl Meta {
    pub fn for_raft(&self) -> SnapshotMetaOf<Types> {
        SnapshotMetaOf::<Types> {
            last_log_id: self.applied,
            last_membership: self.membership.clone(),
        }
    }
}

/// How far the machine has got.
pub(crate) struct Progress {
    pub meta: watch::Sender<Meta>,
    /// The digest at the latest entries that hold no command. Every replica ends a batch there.
    checkpoints: Mutex<VecDeque<(LogId, Digest)>>,
}

impl Progress {
    pub fn new(meta: Meta) -> Self {
        Self { meta: watch::Sender::new(meta), checkpoints: Mutex::default() }
    }

    pub fn applied(&self) -> Option<LogId> {
        self.meta.borrow().applied
    }

    pub async fn wait_until_applied(&self, log_id: LogId) {
        self.meta.subscribe().wait_for(|meta| meta.applied >= Some(log_id)).await.ok();
    }

    pub fn last_checkpoint(&self) -> Option<(LogId, Digest)> {
        self.checkpoints.lock().back().copied()
    }

    pub fn digest_at(&self, log_id: LogId) -> Option<Digest> {
        self.checkpoints.lock().iter().rfind(|(at, _)| *at == log_id).map(|(_, digest)| *digest)
    }

    fn record_checkpoint(&self, log_id: LogId, digest: Digest) {
        let mut checkpoints = self.checkpoints.lock();
        if checkpoints.len() == CHECKPOINTS_KEPT {
            checkpoints.pop_front();
        }
        checkpoints.push_back((log_id, digest));
    }
}

pub(crate) enum SnapshotData {
    /// Whatever the machine holds when it is read, which is no older than the snapshot's meta.
    Live(Arc<dyn Machine>),
    Staged(Box<dyn StagedState>),
}

#[derive(Clone)]
pub(crate) struct StateMachine {
    pub machine: Arc<dyn Machine>,
    pub progress: Arc<Progress>,
    pub alarm: Alarm,
    /// Absent only in tests of the storage alone.
    pub commits: Option<CommitRecorder>,
    /// Raft's tasks outlive its shutdown a little. The next user of the machine waits for this.
    pub _turn: Arc<OwnedMutexGuard<()>>,
}

#[derive(Default)]
struct Batch {
    commands: Vec<Bytes>,
    memory_bytes: usize,
    /// One for each command.
    responders: Vec<Option<ApplyResponder<Types>>>,
}

impl StateMachine {
    fn checked<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| self.alarm.raise(error))
    }

    fn live_snapshot(&self) -> SnapshotOf<Types, SnapshotData> {
        let meta = self.progress.meta.borrow().for_raft();
        SnapshotOf::<Types, _> { meta, snapshot: SnapshotData::Live(self.machine.clone()) }
    }

    async fn apply_batch(&self, batch: Batch, meta: &Meta, is_checkpoint: bool) -> io::Result<()> {
        let replies = self.checked(self.machine.apply(batch.commands, encode(meta)).await)?;
        assert_eq!(replies.len(), batch.responders.len(), "a machine gives one reply a command");
        if is_checkpoint && let Some(log_id) = meta.applied {
            self.progress.record_checkpoint(log_id, self.machine.digest());
        }
        self.progress.meta.send_replace(meta.clone());
        for (responder, reply) in batch.responders.into_iter().zip(replies) {
            if let Some(responder) = responder {
                responder.send(reply);
            }
        }
        Ok(())
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.progress.meta.borrow();
        Ok((meta.applied, meta.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut meta = self.progress.meta.borrow().clone();
        let mut batch = Batch::default();
        while let Some((entry, responder)) = entries.try_next().await? {
            meta.applied = Some(entry.log_id);
            if let EntryPayload::Normal(command) = entry.payload {
                if let Some(commits) = &mut self.commits {
                    commits.record(entry.log_id).await?;
                }
                let memory_bytes = self.machine.memory_bytes(&command.0);
                batch.memory_bytes = batch.memory_bytes.saturating_add(memory_bytes);
                batch.commands.push(command.0);
                batch.responders.push(responder);
                if batch.memory_bytes >= BATCH_BYTES_MAX {
                    self.apply_batch(std::mem::take(&mut batch), &meta, false).await?;
                }
                continue;
            }
            if let EntryPayload::Membership(membership) = entry.payload {
                meta.membership = StoredMembership::new(meta.applied, membership);
            }
            self.apply_batch(std::mem::take(&mut batch), &meta, true).await?;
            if let Some(responder) = responder {
                responder.send(Bytes::new());
            }
        }
        if !batch.commands.is_empty() {
            self.apply_batch(batch, &meta, false).await?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        raft_meta: &SnapshotMetaOf<Types>,
        data: SnapshotData,
    ) -> io::Result<()> {
        let staged = match data {
            SnapshotData::Staged(staged) => staged,
            SnapshotData::Live(source) => {
                self.machine.stage(source.snapshot().await?.chunks).await?
            }
        };
        let meta = Meta {
            cluster_id: self.progress.meta.borrow().cluster_id.clone(),
            applied: raft_meta.last_log_id,
            membership: raft_meta.last_membership.clone(),
        };
        self.checked(staged.install(encode(&meta)).await)?;
        metrics::counter!("trunkline_snapshots_installed_total").increment(1);
        self.progress.meta.send_replace(meta);
        Ok(())
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        Ok(self.progress.applied().map(|_| self.live_snapshot()))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        let snapshot = self.live_snapshot();
        self.checked(self.machine.sync().await)?;
        Ok(snapshot)
    }
}
