//! The real land rule, with its tables on the simulated disk.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trunkline_consensus::{Chunks, Digest, Machine, Snapshot, StagedState};
use trunkline_trunk::{Ledger, Memory, Table, Tables, encode_reply};

use crate::disk::{Disk, StateFiles};

const CHUNKS_PER_SNAPSHOT: usize = 6;

pub(crate) struct Trunk {
    pub disk: Disk,
    /// A planted bug.
    pub forgets_change_ids: bool,
}

struct WithoutChangeIds<'a>(&'a Memory);

impl Tables for WithoutChangeIds<'_> {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        if table == Table::ChangeIds { Ok(None) } else { self.0.get(table, key) }
    }
}

pub(crate) fn ledger(disk: &Disk) -> Ledger {
    Ledger::read(&disk.contents().cached.state.tables).expect("the ledger decodes")
}

#[async_trait]
impl Machine for Trunk {
    async fn meta(&self) -> io::Result<Option<Bytes>> {
        Ok(self.disk.contents().cached.state.meta.clone())
    }

    async fn apply(&self, commands: Vec<Bytes>, meta: Bytes) -> io::Result<Vec<Bytes>> {
        tokio::task::yield_now().await;
        let state = &mut self.disk.writable()?.cached.state;
        let applied = if self.forgets_change_ids {
            trunkline_trunk::apply(&WithoutChangeIds(&state.tables), &commands)?
        } else {
            trunkline_trunk::apply(&state.tables, &commands)?
        };
        state.tables.write(&applied.writes);
        state.meta = Some(meta);
        Ok(applied.replies.iter().map(encode_reply).collect())
    }

    async fn sync(&self) -> io::Result<()> {
        self.disk.half_a_sync().await;
        let mut disk = self.disk.writable()?;
        disk.durable.state = disk.cached.state.clone();
        Ok(())
    }

    fn digest(&self) -> Digest {
        ledger(&self.disk).digest
    }

    async fn snapshot(&self) -> io::Result<Snapshot> {
        let StateFiles { tables, meta } = &self.disk.contents().cached.state;
        let whole = postcard::to_stdvec(tables).map_err(io::Error::other)?;
        let chunks: Vec<Bytes> = whole
            .chunks(whole.len().div_ceil(CHUNKS_PER_SNAPSHOT))
            .map(Bytes::copy_from_slice)
            .collect();
        let disk = self.disk.clone();
        let chunks = stream::iter(chunks).then(move |chunk| {
            let disk = disk.clone();
            async move {
                disk.half_a_sync().await;
                Ok(chunk)
            }
        });
        Ok(Snapshot { meta: meta.clone().unwrap_or_default(), chunks: chunks.boxed() })
    }

    async fn stage(&self, chunks: Chunks) -> io::Result<Box<dyn StagedState>> {
        let whole = chunks.try_collect::<Vec<Bytes>>().await?.concat();
        let tables = postcard::from_bytes(&whole).map_err(io::Error::other)?;
        Ok(Box::new(Staged { disk: self.disk.clone(), tables }))
    }
}

struct Staged {
    disk: Disk,
    tables: Memory,
}

#[async_trait]
impl StagedState for Staged {
    async fn install(self: Box<Self>, meta: Bytes) -> io::Result<()> {
        self.disk.half_a_sync().await;
        {
            let mut disk = self.disk.writable()?;
            disk.cached.state = StateFiles { tables: self.tables, meta: Some(meta) };
            disk.durable.state = disk.cached.state.clone();
        }
        self.disk.half_a_sync().await;
        Ok(())
    }
}
