//! The blob store as the log's witness, which tells a replica that its disk is an older copy.
//!
//! Each record has a name of its own, because a put that arrives late could otherwise replace a
//! newer record.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use trunkline_consensus::{Position, Witness};
use trunkline_model::TrunkId;
use trunkline_store::BlobStore;

/// A listing that runs beside a put and a deletion still finds a record.
const RECORDS_KEPT: usize = 3;

/// Keeps the records under `positions/TRUNK/` in the blob store.
#[derive(Clone)]
pub struct StoreWitness {
    store: BlobStore,
    folder: String,
    runtime: Handle,
}

impl StoreWitness {
    /// Its requests run on the current runtime, so that the store's connections stay off the log's.
    pub fn new(store: BlobStore, trunk: TrunkId) -> Self {
        StoreWitness { store, folder: format!("positions/{trunk}"), runtime: Handle::current() }
    }

    fn name(&self, Position { term, index }: Position) -> String {
        format!("{}/{term}-{index}", self.folder)
    }

    /// The positions of all records, the highest first.
    async fn positions(&self) -> io::Result<Vec<Position>> {
        let parse = |name: &String| {
            let (term, index) = name.split_once('-')?;
            Some(Position { term: term.parse().ok()?, index: index.parse().ok()? })
        };
        let names = self.store.list_named(&self.folder).await.map_err(io::Error::other)?;
        let mut positions = Vec::from_iter(names.iter().filter_map(parse));
        positions.sort_by(|a, b| b.cmp(a));
        Ok(positions)
    }

    async fn put(self, position: Position, record: Bytes) -> io::Result<()> {
        self.store.put_named(&self.name(position), record).await.map_err(io::Error::other)?;
        // What cannot be deleted now is deleted after the next record.
        for old in self.positions().await.unwrap_or_default().into_iter().skip(RECORDS_KEPT) {
            if self.store.delete_named(&self.name(old)).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    async fn get_newest(self) -> io::Result<Option<(Position, Bytes)>> {
        let Some(&position) = self.positions().await?.first() else { return Ok(None) };
        let record = self.store.get_named(&self.name(position)).await.map_err(io::Error::other)?;
        match record {
            Some(record) => Ok(Some((position, record))),
            None if self.positions().await?.first() == Some(&position) => {
                Err(io::Error::new(io::ErrorKind::InvalidData, "a listed record is missing"))
            }
            None => Err(io::Error::other("a newer record has just come")),
        }
    }
}

#[async_trait]
impl Witness for StoreWitness {
    async fn add(&self, position: Position, record: Bytes) -> io::Result<()> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().put(position, record))).await?
    }

    async fn newest(&self) -> io::Result<Option<(Position, Bytes)>> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().get_newest())).await?
    }

    async fn newest_position(&self) -> io::Result<Option<Position>> {
        let this = self.clone();
        let list = async move { Ok(this.positions().await?.first().copied()) };
        AbortOnDropHandle::new(self.runtime.spawn(list)).await?
    }
}
