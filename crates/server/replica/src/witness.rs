//! The blob store as the log's witness, which tells a replica that its disk is an older copy.
//!
//! Each record has a name of its own, because a put that arrives late could otherwise replace a
//! newer record. A commit is an empty value, whose name has a suffix that older versions skip.
//! So is a ticket, and the note that voids it. Those two are rare, and are never deleted.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use trunkline_consensus::{Position, Witness};
use trunkline_model::TrunkId;
use trunkline_store::BlobStore;

/// A listing that runs beside a put and a deletion still finds a record.
const RECORDS_KEPT: usize = 3;
const COMMIT_SUFFIX: &str = ".commit";
const VOID_SUFFIX: &str = ".void";
/// Commits are added one at a time, so this many deletions at once keep up with them.
const DELETIONS_AT_ONCE: usize = 8;

/// Keeps the records under `positions/TRUNK/` in the blob store, and the tickets under `tickets/TRUNK/`.
#[derive(Clone)]
pub struct StoreWitness {
    store: BlobStore,
    trunk: TrunkId,
    folder: String,
    tickets_folder: String,
    runtime: Handle,
}

/// The positions in the folder. Each list has the highest first.
#[derive(Default)]
struct Listing {
    records: Vec<Position>,
    commits: Vec<Position>,
}

impl Listing {
    fn highest(&self) -> Option<Position> {
        self.records.first().max(self.commits.first()).copied()
    }
}

impl StoreWitness {
    /// Its requests run on the current runtime, so that the store's connections stay off the log's.
    pub fn new(store: BlobStore, trunk: TrunkId) -> Self {
        StoreWitness {
            store,
            trunk,
            folder: format!("positions/{trunk}"),
            tickets_folder: format!("tickets/{trunk}"),
            runtime: Handle::current(),
        }
    }

    fn name(&self, Position { term, index }: Position) -> String {
        format!("{}/{term}-{index}", self.folder)
    }

    async fn list(&self) -> io::Result<Listing> {
        let names = self.store.list_named(&self.folder).await.map_err(io::Error::other)?;
        let with_suffix = |suffix: &str| {
            let parse = |name: &String| {
                let (term, index) = name.strip_suffix(suffix)?.split_once('-')?;
                Some(Position { term: term.parse().ok()?, index: index.parse().ok()? })
            };
            let mut positions = Vec::from_iter(names.iter().filter_map(parse));
            positions.sort_by(|a, b| b.cmp(a));
            positions
        };
        Ok(Listing { records: with_suffix(""), commits: with_suffix(COMMIT_SUFFIX) })
    }

    async fn put(self, position: Position, record: Bytes) -> io::Result<()> {
        self.store.put_named(&self.name(position), record).await.map_err(io::Error::other)?;
        let each = self.each().into_iter();
        join_all(Vec::from_iter(each.map(|witness| witness.delete_before(position)))).await;
        Ok(())
    }

    async fn delete_before(self, position: Position) {
        let Listing { records, commits } = self.list().await.unwrap_or_default();
        let mut old = Vec::from_iter(records.iter().skip(RECORDS_KEPT).map(|it| self.name(*it)));
        let covered = commits.into_iter().filter(|commit| *commit < position);
        old.extend(covered.map(|commit| self.name(commit) + COMMIT_SUFFIX));
        let store = &self.store;
        let deletions =
            stream::iter(old).map(|name| async move { store.delete_named(&name).await });
        // What cannot be deleted now is deleted after the next record.
        deletions.buffer_unordered(DELETIONS_AT_ONCE).try_collect::<()>().await.ok();
    }

    fn each(&self) -> Vec<StoreWitness> {
        self.store.each().into_iter().map(|store| StoreWitness { store, ..self.clone() }).collect()
    }

    /// A ticket may be checked with only one of two stores, so each must know that it is void.
    async fn void_all(self) -> Result<(), trunkline_store::Error> {
        let (folder, names) =
            (&self.tickets_folder, self.store.list_named(&self.tickets_folder).await?);
        for store in self.store.each().into_iter().filter(|_| !names.is_empty()) {
            let known = store.list_named(folder).await?;
            for ticket in names.iter().filter(|name| !name.ends_with(VOID_SUFFIX)) {
                let note = format!("{ticket}{VOID_SUFFIX}");
                if !known.contains(&note) {
                    store.put_named(&format!("{folder}/{note}"), Bytes::new()).await?;
                }
            }
        }
        Ok(())
    }

    async fn check_ticket(self, number: u64, term: u64) -> io::Result<bool> {
        let mut verdict = Ok(false);
        for witness in self.each() {
            let tickets = witness.store.list_named(&self.tickets_folder).map_err(io::Error::other);
            match try_join(tickets, witness.list()).await {
                Ok((names, positions)) => {
                    let is_outdated =
                        positions.highest().is_some_and(|position| position.term > term);
                    if is_outdated || names.contains(&format!("{number}{VOID_SUFFIX}")) {
                        return Ok(false);
                    } else if names.contains(&number.to_string()) {
                        verdict = Ok(true);
                    }
                }
                Err(cause) if !matches!(verdict, Ok(true)) => verdict = Err(cause),
                Err(_) => {}
            }
        }
        verdict
    }

    async fn get_newest(self) -> io::Result<Option<(Position, Option<Bytes>)>> {
        let listing = self.list().await?;
        let Some(highest) = listing.highest() else { return Ok(None) };
        let Some(&position) = listing.records.first() else { return Ok(Some((highest, None))) };
        let record = self.store.get_named(&self.name(position)).await.map_err(io::Error::other)?;
        match record {
            Some(record) => Ok(Some((highest, Some(record)))),
            None if self.list().await?.records.first() == Some(&position) => {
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

    async fn add_commit(&self, position: Position) -> io::Result<()> {
        let (store, name) = (self.store.clone(), self.name(position) + COMMIT_SUFFIX);
        let put = async move { store.put_named(&name, Bytes::new()).await };
        AbortOnDropHandle::new(self.runtime.spawn(put)).await?.map_err(io::Error::other)
    }

    async fn newest(&self) -> io::Result<Option<(Position, Option<Bytes>)>> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().get_newest())).await?
    }

    async fn newest_position(&self) -> io::Result<Option<Position>> {
        let this = self.clone();
        let list = async move { Ok(this.list().await?.highest()) };
        AbortOnDropHandle::new(self.runtime.spawn(list)).await?
    }

    async fn is_partial(&self) -> io::Result<bool> {
        let (store, trunk) = (self.store.clone(), self.trunk);
        let check = async move { store.lacks_partner(trunk).await };
        AbortOnDropHandle::new(self.runtime.spawn(check)).await?.map_err(io::Error::other)
    }

    async fn add_ticket(&self, number: u64) -> io::Result<()> {
        let (store, name) = (self.store.clone(), format!("{}/{number}", self.tickets_folder));
        let put = async move { store.put_named(&name, Bytes::new()).await };
        AbortOnDropHandle::new(self.runtime.spawn(put)).await?.map_err(io::Error::other)
    }

    async fn void_tickets(&self) -> io::Result<()> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().void_all()))
            .await?
            .map_err(io::Error::other)
    }

    async fn is_ticket_valid(&self, number: u64, term: u64) -> io::Result<bool> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().check_ticket(number, term))).await?
    }
}
