//! A place outside every replica's disk that keeps a record of how far the log has got.

use std::collections::BTreeMap;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

/// The place of a committed entry in the log. A later entry compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The term of the leader that wrote the entry.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
}

impl Position {
    /// Above every entry. It is noted for a cluster that has a successor, and then no survey of that
    /// cluster finishes.
    pub const CLOSED: Self = Position { term: u64::MAX, index: u64::MAX };
}

/// What a witness knows of the end of the log.
#[derive(Clone, Debug, PartialEq)]
pub struct NewestRecord {
    /// The highest position of any record or commit.
    pub position: Position,
    /// `None` if there are only commits.
    pub record: Option<Bytes>,
    /// Set if commits after `position` may have been lost.
    pub may_lack_commits: bool,
    /// Set if some part of the witness lacks the record, or would not notice its loss.
    pub is_unprotected: bool,
}

/// Storage that all replicas share, and that does not go back when a replica's disk does.
///
/// Only the commands of a sole voter wait for it. A replica needs it to
/// start if no peer can vouch for its disk, and a leader needs it to give a vote to a new machine.
#[async_trait]
pub trait Witness: Send + Sync + 'static {
    /// Stores a record durably. A position always gets the same record. Records with lower
    /// positions may be dropped, and one that arrives late must not hide a higher one.
    async fn add(&self, position: Position, record: Bytes) -> io::Result<()>;

    /// Durably notes that the entry at this position is committed. The note may be dropped once a
    /// record has a higher position.
    async fn add_commit(&self, position: Position) -> io::Result<()>;

    /// The error's kind is `InvalidData` if the newest record is lost, or may be.
    async fn newest(&self) -> io::Result<Option<NewestRecord>>;

    /// The highest position, even if its record cannot be read.
    async fn newest_position(&self) -> io::Result<Option<Position>>;

    /// Whether a loss may have lowered [`Self::newest_position`].
    async fn may_have_lost_positions(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Whether some records may have gone only to storage that this witness no longer includes.
    async fn is_partial(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Durably notes the ticket that a replica leaves when it stops.
    async fn add_ticket(&self, number: u64) -> io::Result<()>;

    /// Voids every ticket for good, even if it is added again.
    async fn void_tickets(&self) -> io::Result<()>;

    /// Whether the ticket was added and is not void, and no position has a later term than `term`.
    async fn is_ticket_valid(&self, number: u64, term: u64) -> io::Result<bool>;

    /// Voids one standing ticket for good. Any part of the witness is enough for that.
    async fn withdraw_ticket(&self, number: u64) -> io::Result<()>;

    /// Like [`Self::is_ticket_valid`], but fails unless every part of the witness answers.
    async fn is_standing_ticket_valid(&self, number: u64, term: u64) -> io::Result<bool>;
}

/// A witness for replicas that run in one process, as in a test.
#[derive(Default)]
pub struct MemoryWitness {
    record: Mutex<Option<(Position, Bytes)>>,
    highest: Mutex<Option<Position>>,
    /// Whether each ticket is valid.
    tickets: Mutex<BTreeMap<u64, bool>>,
}

#[async_trait]
impl Witness for MemoryWitness {
    async fn add(&self, position: Position, record: Bytes) -> io::Result<()> {
        self.add_commit(position).await?;
        let mut newest = self.record.lock();
        *newest = newest.take().max(Some((position, record)));
        Ok(())
    }

    async fn add_commit(&self, position: Position) -> io::Result<()> {
        let mut highest = self.highest.lock();
        *highest = highest.max(Some(position));
        Ok(())
    }

    async fn newest(&self) -> io::Result<Option<NewestRecord>> {
        let record = self.record.lock().clone().map(|(_, record)| record);
        Ok(self.highest.lock().map(|position| NewestRecord {
            position,
            record,
            may_lack_commits: false,
            is_unprotected: false,
        }))
    }

    async fn newest_position(&self) -> io::Result<Option<Position>> {
        Ok(*self.highest.lock())
    }

    async fn add_ticket(&self, number: u64) -> io::Result<()> {
        self.tickets.lock().entry(number).or_insert(true);
        Ok(())
    }

    async fn void_tickets(&self) -> io::Result<()> {
        self.tickets.lock().values_mut().for_each(|is_valid| *is_valid = false);
        Ok(())
    }

    async fn is_ticket_valid(&self, number: u64, term: u64) -> io::Result<bool> {
        let is_current = self.highest.lock().is_none_or(|position| position.term <= term);
        Ok(is_current && self.tickets.lock().get(&number) == Some(&true))
    }

    async fn withdraw_ticket(&self, number: u64) -> io::Result<()> {
        self.tickets.lock().insert(number, false);
        Ok(())
    }

    async fn is_standing_ticket_valid(&self, number: u64, term: u64) -> io::Result<bool> {
        self.is_ticket_valid(number, term).await
    }
}
