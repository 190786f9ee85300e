//! The replica's real state, as slow as the simulated disk is.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trunkline_consensus::{Chunks, Digest, Machine, Snapshot, StagedState};
use trunkline_replica::State;
use trunkline_state::{Command, EntryHeader, TokenId};

use crate::Bug;
use crate::disk::Disk;

/// These states are small, and a transfer must still be able to break off halfway.
const PARTS_PER_CHUNK: usize = 6;

pub(crate) struct SlowState {
    pub state: State,
    pub disk: Disk,
    pub bug: Option<Bug>,
    /// The next batch gets a command that is not in the log.
    pub strays: Arc<AtomicBool>,
}

fn is_mark(command: &Bytes) -> bool {
    matches!(Command::decode(command), Ok(Command::StoredThrough(_)))
}

#[async_trait]
impl Machine for SlowState {
    async fn meta(&self) -> io::Result<Option<Bytes>> {
        self.state.meta().await
    }

    async fn apply(&self, mut commands: Vec<Bytes>, meta: Bytes) -> io::Result<Vec<Bytes>> {
        let count = commands.len();
        if let Some(command) = commands.last() {
            self.disk.contents().last_applied = Some(command.clone());
        }
        if self.strays.swap(false, Ordering::Relaxed) {
            commands.push(Command::TakeSerial(TokenId::new("stray".into(), 1)).encode());
        }
        if self.bug == Some(Bug::ContentsDroppedEarly) && commands.iter().any(is_mark) {
            // Without the release, the leader would read the contents back and store those that are missing.
            commands.push(Command::StoredThrough(u64::MAX).encode());
            commands.push(Command::Release(u64::MAX).encode());
        }
        if self.bug == Some(Bug::StaleJudgement) {
            for command in &mut commands {
                *command = EntryHeader::judged_by(command, self.state.info().policy_version)?;
            }
        }
        let mut replies = self.state.apply(commands, meta).await?;
        replies.truncate(count);
        if self.bug == Some(Bug::NoChangeIdCheck) {
            // The database hides change ids, so none may stay in memory.
            self.state.sync().await?;
        }
        Ok(replies)
    }

    fn memory_bytes(&self, command: &[u8]) -> usize {
        self.state.memory_bytes(command)
    }

    async fn sync(&self) -> io::Result<()> {
        self.disk.half_a_sync().await;
        self.state.sync().await
    }

    fn digest(&self) -> Digest {
        self.state.digest()
    }

    async fn snapshot(&self) -> io::Result<Snapshot> {
        let Snapshot { meta, chunks } = self.state.snapshot().await?;
        let cut = |chunk: Bytes| {
            let parts = chunk.chunks(chunk.len().div_ceil(PARTS_PER_CHUNK).max(1));
            stream::iter(parts.map(|part| Ok(chunk.slice_ref(part))).collect::<Vec<_>>())
        };
        let disk = self.disk.clone();
        let chunks = chunks.map_ok(cut).try_flatten().then(move |part| {
            let disk = disk.clone();
            async move {
                disk.half_a_sync().await;
                part
            }
        });
        Ok(Snapshot { meta, chunks: chunks.boxed() })
    }

    async fn stage(&self, chunks: Chunks) -> io::Result<Box<dyn StagedState>> {
        let staged = self.state.stage(chunks).await?;
        Ok(Box::new(Staged { staged, state: self.state.clone(), disk: self.disk.clone() }))
    }
}

struct Staged {
    staged: Box<dyn StagedState>,
    state: State,
    disk: Disk,
}

#[async_trait]
impl StagedState for Staged {
    async fn install(self: Box<Self>, meta: Bytes) -> io::Result<()> {
        self.disk.half_a_sync().await;
        self.staged.install(meta).await?;
        self.disk.contents().backlogs_installed +=
            u64::from(self.state.info().objects_to_store() > 0);
        self.disk.half_a_sync().await;
        Ok(())
    }
}
