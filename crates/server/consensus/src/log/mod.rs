//! The Raft log: readable as soon as it is appended, and written by one task in group commits.

mod disk_log;
mod raft_storage;
mod replay_panic;
mod store;
mod window;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use disk_log::DiskLog;
use minicbor::{Decode, Encode};
use openraft::storage::IOFlushed;
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
pub use store::{LogStore, LogWrite, StoredLog};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use window::{Window, size_of_entry};

use crate::alarm::Alarm;
use crate::encoding::{Mirrored, decode, encode, mirror};
use crate::peer::{Floor, Ticket};
use crate::types::{Entry, LogId, ReplicaId, StoredMembership, Types, Vote, damaged};

/// The most that one read, and so one append to a peer, carries beyond its first entry.
const READ_BYTES_MAX: u64 = 1 << 20;
/// A read that takes this long counts as hanging.
const READ_TIME_MAX: Duration = Duration::from_secs(5);

/// Everything but the entries. It is stored with every write.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Header {
    #[n(0)]
    pub cluster_id: String,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub replica_id: ReplicaId,
    #[cbor(n(3), with = "mirror")]
    pub vote: Option<Vote>,
    #[cbor(n(4), with = "mirror")]
    pub committed: Option<LogId>,
    /// `None` only until a newcomer has its first snapshot: a cluster's first members start past index 0.
    #[cbor(n(5), with = "mirror")]
    pub purged: Option<LogId>,
    #[cbor(n(6), with = "mirror")]
    pub last: Option<LogId>,
    /// Set once the replica has stored a record with the witness. An older version drops it.
    #[n(7)]
    pub has_recorded: Option<bool>,
    /// Set from a clean stop until the replica has passed the guard again.
    #[n(8)]
    pub ticket: Option<Ticket>,
}

impl Header {
    pub fn term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }

    fn floor(&self) -> Floor {
        Floor { term: self.term(), log: self.last }
    }

    fn indexes(&self) -> Range<u64> {
        self.purged.next_index()..self.last.next_index()
    }
}

struct State {
    header: Header,
    window: Window,
    /// The membership entries, at least those that were not applied when the log was opened.
    memberships: Vec<StoredMembership>,
    /// Entries before this index are durable.
    written_end: u64,
    /// The term and the last entry of the last write that succeeded.
    written: Floor,
    /// The last term that this replica has won since the log was opened.
    won_term: Option<u64>,
    waiters: Vec<IOFlushed<Types>>,
    /// Each read that hangs holds a clone.
    hanging_reads: Arc<()>,
    /// Once set, nothing more is written or acknowledged.
    closed: bool,
}

impl State {
    fn note_membership(&mut self, entry: &Entry) {
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.memberships.push(StoredMembership::new(Some(entry.log_id), membership.clone()));
        }
    }
}

#[derive(Clone)]
pub(crate) struct Log {
    state: Arc<Mutex<State>>,
    work: Arc<Notify>,
    store: Arc<dyn LogStore>,
    alarm: Alarm,
}

impl Log {
    pub fn new(store: Arc<dyn LogStore>, header: Header, size_bytes: u64, alarm: Alarm) -> Self {
        let state = State {
            window: Window::on_disk(header.indexes(), size_bytes),
            memberships: Vec::new(),
            written_end: header.indexes().end,
            written: header.floor(),
            won_term: None,
            waiters: Vec::new(),
            hanging_reads: Arc::default(),
            closed: false,
            header,
        };
        Self { state: Arc::new(Mutex::new(state)), work: Arc::default(), store, alarm }
    }

    /// Checks that what the header names is there, and reads all that is yet to be applied.
    pub async fn verify(&self, held: Range<u64>, applied: Option<LogId>) -> io::Result<()> {
        let named = self.header().indexes();
        if !named.is_empty() && (held.start > named.start || held.end < named.end) {
            return Err(damaged(format!("the log holds entries {held:?}, not all of {named:?}")));
        }
        let mut index = applied.next_index().max(named.start);
        while index < named.end {
            for entry in self.read_some(index..named.end).await? {
                self.state.lock().note_membership(&entry);
                index += 1;
            }
        }
        Ok(())
    }

    /// The commands of all entries after `known`.
    pub async fn commands_after(&self, known: Option<LogId>) -> io::Result<Vec<Bytes>> {
        let (held, mut commands) = (self.header().indexes(), Vec::new());
        let mut index = known.next_index().max(held.start);
        while index < held.end {
            for entry in self.read_some(index..held.end).await? {
                if let EntryPayload::Normal(command) = entry.payload {
                    commands.push(command.0);
                }
                index += 1;
            }
        }
        Ok(commands)
    }

    /// `None` unless the log holds this entry, or has been cut just behind it.
    pub async fn id_at(&self, index: u64) -> io::Result<Option<LogId>> {
        let entries = self.read_some(index..index.saturating_add(1)).await?;
        let purged = self.header().purged.filter(|purged| purged.index == index);
        Ok(entries.first().map(|entry| entry.log_id).or(purged))
    }

    /// Some of the entries after `known`. There are none unless this log has that very entry.
    pub async fn entries_following(&self, known: LogId) -> io::Result<Vec<Entry>> {
        let next = known.index.saturating_add(1);
        if self.id_at(known.index).await? != Some(known) {
            return Ok(Vec::new());
        }
        let entries = self.read_some(next..u64::MAX).await?;
        // The log may have been cut between the two reads.
        let is_gapless = entries.first().is_some_and(|entry| entry.log_id.index == next);
        Ok(if is_gapless { entries } else { Vec::new() })
    }

    pub fn header(&self) -> Header {
        self.state.lock().header.clone()
    }

    pub fn last(&self) -> Option<LogId> {
        self.state.lock().header.last
    }

    /// Covers every promise that was made with this log, since each waits for a write. The header
    /// in memory would not do: it counts entries that no replica may ever have written.
    pub fn written_floor(&self) -> Floor {
        self.state.lock().written
    }

    pub fn term_and_committed(&self) -> (u64, Option<LogId>) {
        let header = &self.state.lock().header;
        (header.term(), header.committed)
    }

    pub fn last_membership(&self) -> Option<StoredMembership> {
        self.state.lock().memberships.last().cloned()
    }

    /// The count and size of the entries that are not yet both durable and applied.
    pub fn backlog(&self, applied: Option<LogId>) -> (u64, u64) {
        let state = self.state.lock();
        let start = state.written_end.min(applied.next_index());
        (state.window.indexes().end.saturating_sub(start), state.window.bytes_from(start))
    }

    /// The start of the longest tail within both limits.
    pub fn start_of_tail(&self, count_max: u64, bytes_max: u64) -> u64 {
        self.state.lock().window.start_of_tail(count_max, bytes_max)
    }

    /// Appends, and calls `waiter` once this and every earlier change is durable.
    pub fn push(&self, entries: impl IntoIterator<Item = Entry>, waiter: IOFlushed<Types>) {
        let mut state = self.state.lock();
        if state.closed {
            return waiter.io_completed(Err(closed()));
        }
        for entry in entries {
            state.header.last = Some(entry.log_id);
            state.note_membership(&entry);
            state.window.push(entry);
        }
        state.waiters.push(waiter);
        self.work.notify_one();
    }

    /// Waits until every change so far is durable.
    pub async fn flush(&self) -> io::Result<()> {
        self.append_durably(Vec::new()).await
    }

    pub async fn append_durably(&self, entries: Vec<Entry>) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.push(entries, IOFlushed::signal(sender));
        receiver.await.map_err(|_| closed())?
    }

    /// Returns once no file holds an entry that has been cut off. After a failure, the log is opened again.
    pub async fn erase_dropped(&self) -> io::Result<()> {
        self.flush().await?;
        self.store.erase_dropped().await.inspect_err(|error| self.alarm.raise(error))
    }

    pub async fn set_vote(&self, vote: Vote) -> io::Result<()> {
        {
            let mut state = self.state.lock();
            state.header.vote = Some(vote);
            if vote.committed && vote.leader_id.voted_for == state.header.replica_id {
                state.won_term = Some(vote.leader_id.term);
            }
        }
        self.flush().await
    }

    /// Durably notes that the witness has a record.
    pub async fn set_has_recorded(&self) -> io::Result<()> {
        let was_set = self.state.lock().header.has_recorded.replace(true).is_some();
        if was_set { Ok(()) } else { self.flush().await }
    }

    pub async fn set_ticket(&self, ticket: Option<Ticket>) -> io::Result<()> {
        let is_set = ticket.is_some();
        let was_set = std::mem::replace(&mut self.state.lock().header.ticket, ticket).is_some();
        if is_set || was_set { self.flush().await } else { Ok(()) }
    }

    /// If so, no other replica can lead in `term`, even after this one has stepped down.
    pub fn has_won(&self, term: u64) -> bool {
        self.state.lock().won_term == Some(term)
    }

    pub fn has_hanging_read(&self) -> bool {
        Arc::strong_count(&self.state.lock().hanging_reads) > 1
    }

    /// Ends `write_until_closed` after the write in progress.
    pub fn close(&self) {
        self.state.lock().closed = true;
        self.work.notify_one();
    }

    /// The one writer. Whatever arrives during an fsync shares the next.
    pub async fn write_until_closed(self, cache_bytes: u64) {
        loop {
            self.work.notified().await;
            let (waiters, header, entries, is_closed) = {
                let mut state = self.state.lock();
                let entries: Vec<Entry> = state.window.cached(state.written_end).cloned().collect();
                (std::mem::take(&mut state.waiters), state.header.clone(), entries, state.closed)
            };
            if is_closed {
                return waiters.into_iter().for_each(|waiter| waiter.io_completed(Err(closed())));
            }
            if waiters.is_empty() {
                continue;
            }
            let result = self.write(&header, &entries, cache_bytes).await;
            if let Err(error) = &result {
                self.alarm.raise(error);
                self.close();
            }
            for waiter in waiters {
                waiter.io_completed(result.as_ref().copied().map_err(|_| closed()));
            }
        }
    }

    async fn write(&self, header: &Header, entries: &[Entry], cache_bytes: u64) -> io::Result<()> {
        let started = Instant::now();
        let indexes = header.indexes();
        let write = LogWrite {
            first_index: indexes.end - entries.len() as u64,
            entries: entries.iter().map(|entry| encode(&Mirrored(entry.clone()))).collect(),
            keep_from: indexes.start,
            header: encode(header),
        };
        self.store.write(write).await?;
        metrics::histogram!("trunkline_log_write_seconds").record(started.elapsed());

        let mut state = self.state.lock();
        (state.written_end, state.written) = (indexes.end, header.floor());
        let cache_from = state.window.start_of_tail(u64::MAX, cache_bytes);
        state.window.uncache_before(cache_from.min(indexes.end));
        Ok(())
    }

    /// The first entries of `indexes`; none only if the log holds none of them.
    async fn read_some(&self, indexes: Range<u64>) -> io::Result<Vec<Entry>> {
        let on_disk = {
            let window = &self.state.lock().window;
            let held = window.indexes();
            let (start, end) = (indexes.start.max(held.start), indexes.end.min(held.end));
            if start >= end.min(window.cached_from()) {
                let mut size_bytes = 0;
                let fitting = window.cached(start).take_while(|entry| {
                    let fits = entry.log_id.index < end && size_bytes < READ_BYTES_MAX;
                    size_bytes += size_of_entry(entry);
                    fits
                });
                return Ok(fitting.cloned().collect());
            }
            start..end.min(window.cached_from())
        };
        self.read_from_disk(on_disk).await.inspect_err(|error| self.alarm.raise(error))
    }

    async fn read_from_disk(&self, indexes: Range<u64>) -> io::Result<Vec<Entry>> {
        let mut read = self.store.read(indexes.clone(), READ_BYTES_MAX);
        let encoded = match timeout(READ_TIME_MAX, &mut read).await {
            Ok(encoded) => encoded?,
            Err(_) => {
                let _hanging = self.state.lock().hanging_reads.clone();
                read.await?
            }
        };
        let entries = encoded
            .iter()
            .map(|bytes| decode(bytes).map(|Mirrored(entry)| entry))
            .collect::<io::Result<Vec<Entry>>>()?;
        if entries.first().map(|entry| entry.log_id.index) != Some(indexes.start) {
            return Err(io::Error::other(format!("log entry {} is missing", indexes.start)));
        }
        Ok(entries)
    }
}

fn closed() -> io::Error {
    io::Error::other("the log takes no more writes")
}
