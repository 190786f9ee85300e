//! The state in use: a database, with the newest writes on top of it in memory.
//!
//! The Raft log has already made those writes durable, so they go to the database later, many
//! batches at once. Applying therefore does not wait for the storage engine, a busy folder's index
//! row is written once for a thousand lands, and most contents are uploaded and dropped before they
//! ever reach the database.

use std::io::{self, ErrorKind};
use std::ops::Bound::Unbounded;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_database::{Database, Rows, damaged};
use trunkline_model::{Changes, Object, ObjectId, RepoPath, Seq};
use trunkline_protocol::{ChangesPage, Landed};
use trunkline_state::{
    InlineObject, KeyRange, LandRecord, StagedReceipt, StateInfo, Table, Tables, Week, Writes,
    staged_object, unstored_object,
};

use super::flush_marker::FlushMarker;
use super::ingestion_marker::IngestionMarker;
use super::limits::RECENT_LANDS_BYTES;
use super::preloads::Preloads;
use super::row_cache::RowCache;
use super::{META_KEY, summary};

pub(crate) struct LiveState {
    pub(super) database: Database,
    unflushed: RwLock<Unflushed>,
    row_cache: RowCache,
    pub(super) preloads: Preloads,
    /// Held through a flush, so that flushes reach the database in order.
    markers: Mutex<(FlushMarker, IngestionMarker)>,
    /// After a failure nothing more is written, until the state is reopened.
    failure: FirstFailure,
    recent_lands: Cache<Seq, Arc<Landed>, LandWeight>,
    /// By number and offset.
    recent_pages: Cache<(Seq, u64), Arc<ChangesPage>, LandWeight>,
}

#[derive(Clone, Default)]
struct FirstFailure(Arc<OnceLock<(ErrorKind, String)>>);

impl FirstFailure {
    fn record(&self, cause: io::Error) -> io::Error {
        if self.0.set((cause.kind(), cause.to_string())).is_ok() {
            tracing::error!(%cause, "the replicated state has failed");
        }
        cause
    }
}

#[derive(Default)]
struct Unflushed {
    newest: Writes,
    /// Older than `newest`, and on its way to the database.
    flushing: Arc<Writes>,
}

#[derive(Clone)]
struct LandWeight;

impl Weighter<Seq, Arc<Landed>> for LandWeight {
    fn weight(&self, _: &Seq, landed: &Arc<Landed>) -> u64 {
        landed.memory_bytes() as u64
    }
}

impl Weighter<(Seq, u64), Arc<ChangesPage>> for LandWeight {
    fn weight(&self, _: &(Seq, u64), page: &Arc<ChangesPage>) -> u64 {
        page.memory_bytes() as u64
    }
}

impl LiveState {
    pub(super) fn new(database: Database) -> io::Result<Self> {
        Ok(LiveState {
            markers: Mutex::new((
                FlushMarker::verify(&database, Table::ALL.len())?,
                IngestionMarker::verify(&database)?,
            )),
            database,
            unflushed: RwLock::default(),
            row_cache: RowCache::new(),
            preloads: Preloads::default(),
            failure: FirstFailure::default(),
            recent_lands: Cache::with_weighter(16_384, RECENT_LANDS_BYTES, LandWeight),
            recent_pages: Cache::with_weighter(64, RECENT_LANDS_BYTES, LandWeight),
        })
    }

    /// Makes the writes visible, and returns the memory of the writes that wait for the next flush.
    pub(super) fn write(&self, writes: Writes) -> usize {
        let mut unflushed = self.unflushed.write();
        unflushed.newest.append(writes);
        unflushed.newest.memory_bytes()
    }

    /// The memory of all writes that are not in the database yet.
    pub(super) fn unflushed_bytes(&self) -> usize {
        let unflushed = self.unflushed.read();
        unflushed.newest.memory_bytes() + unflushed.flushing.memory_bytes()
    }

    /// The part of [`Self::unflushed_bytes`] that contents take.
    pub(super) fn unflushed_content_bytes(&self) -> usize {
        let Unflushed { newest, flushing } = &*self.unflushed.read();
        newest.memory_bytes_of(Table::Contents) + flushing.memory_bytes_of(Table::Contents)
    }

    /// Makes all writes so far durable.
    pub(super) fn flush(&self) -> io::Result<()> {
        self.flush_under(&mut self.markers.lock())
    }

    /// Flushes, and returns the log's position and every table in use as of that flush.
    pub(super) fn freeze(&self) -> io::Result<(Bytes, Vec<Rows>)> {
        let mut markers = self.markers.lock();
        self.flush_under(&mut markers)?;
        let meta = self.get_flushed(Table::Metadata, META_KEY)?;
        let tables = (0..markers.0.table_count())
            .map(|table| self.database.scan(table, (Unbounded, Unbounded)));
        Ok((meta.ok_or(io::Error::other("the state is empty"))?, tables.collect()))
    }

    fn flush_under(&self, markers: &mut (FlushMarker, IngestionMarker)) -> io::Result<()> {
        let (flush_marker, ingestion_marker) = markers;
        self.check()?;
        let writes = {
            let mut unflushed = self.unflushed.write();
            unflushed.flushing = Arc::new(std::mem::take(&mut unflushed.newest));
            unflushed.flushing.clone()
        };
        let mut rows = Vec::new();
        for table in Table::ALL {
            let start = rows.len();
            rows.extend(
                writes
                    .of(table)
                    .map(|(key, value)| (table as usize, key, value.map(|value| &value[..]))),
            );
            rows[start..].sort_unstable_by_key(|(_, key, _)| *key);
        }
        // Contents are most of the bytes, so they bypass the commit. If the commit is then lost, the
        // log is replayed and writes the same keys again. Removals cannot go ahead like that.
        let contents = Table::Contents as usize;
        let ahead = rows.extract_if(.., |(table, _, value)| *table == contents && value.is_some());
        let ahead = Vec::from_iter(ahead.filter_map(|(_, key, value)| Some((key, value?))));
        if !ahead.is_empty() {
            let ingested = ingestion_marker.ingest(&self.database, &ahead);
            rows.push(ingested.map_err(|cause| self.fail(cause))?);
        }
        if !rows.is_empty() {
            flush_marker.commit(&self.database, &rows).map_err(|cause| self.fail(cause))?;
        }
        // The log is truncated behind a flush, so a flush that a restart would not find must fail.
        if !self.database.is_on_disk() {
            return Err(self.fail(damaged("the state's folder was deleted or replaced")));
        }
        self.row_cache.refresh(&writes);
        // `writes` still refers to the rows, so they are not freed while readers wait for the lock.
        self.unflushed.write().flushing = Arc::default();
        Ok(())
    }

    /// Reads every row, so that the engine verifies the checksum of every block.
    pub(super) fn verify_all(&self) -> io::Result<()> {
        let scan = |table| self.database.scan(table, (Unbounded, Unbounded));
        (0..Table::ALL.len()).flat_map(scan).try_for_each(|row| row.map(drop))
    }

    /// Returns once no file holds a content that was dropped before the call.
    pub(crate) fn erase_dropped_contents(&self) -> io::Result<()> {
        self.flush()?;
        let erased = self.database.erase_dead_values(Table::Contents as usize);
        erased.map_err(|cause| {
            // A failed write leaves a partial file, which only reopening the database deletes.
            if cause.kind() == ErrorKind::ResourceBusy { cause } else { self.fail(cause) }
        })
    }

    /// Records a failure, so that the next batch reports it and the replica leaves the cluster.
    pub(crate) fn fail(&self, cause: io::Error) -> io::Error {
        self.failure.record(cause)
    }

    pub(super) fn check(&self) -> io::Result<()> {
        let failure = self.failure.0.get();
        failure.map_or(Ok(()), |(kind, cause)| Err(io::Error::new(*kind, cause.clone())))
    }

    /// The record of a number from 1 to the head.
    pub(crate) fn record(&self, seq: Seq) -> io::Result<LandRecord> {
        LandRecord::read_existing(self, seq)
    }

    /// A verified content that came in the log and is not known to be in the blob store yet.
    pub(crate) fn unstored(&self, id: ObjectId) -> io::Result<Option<Object>> {
        self.verified(unstored_object(self, id)?)
    }

    /// A staged content of an open week, while the replicas hold it.
    pub(crate) fn staged(&self, id: ObjectId) -> io::Result<Option<(Week, Object)>> {
        match StagedReceipt::read(self, id)? {
            Some(StagedReceipt { week, .. })
                if week >= StateInfo::read(self)?.first_open_week() =>
            {
                Ok(self.verified(staged_object(self, id)?)?.map(|object| (week, object)))
            }
            _ => Ok(None),
        }
    }

    /// Checks a content that was read from this state, and fails the state if it is damaged.
    pub(crate) fn verified(&self, read: Option<InlineObject>) -> io::Result<Option<Object>> {
        let verified = read.map(|object| Object::verify(object.id, object.packed));
        verified.transpose().map_err(|cause| self.fail(damaged(cause)))
    }

    /// A land as the feed carries it, if it is in memory.
    pub(crate) fn recent_land(&self, seq: Seq) -> Option<Arc<Landed>> {
        self.recent_lands.get(&seq)
    }

    /// A land as the feed carries it. That includes its file list only if the list is one page.
    pub(crate) fn land(&self, seq: Seq) -> io::Result<Arc<Landed>> {
        self.recent_lands.get_or_insert_with(&seq, || {
            let record = self.record(seq)?;
            let mut changes = None;
            if record.is_single_page() {
                let page = record.changes_after(self, &RepoPath::root())?;
                changes =
                    Some(Changes::new(page.items).map_err(|cause| self.fail(damaged(cause)))?);
            }
            Ok(Arc::new(Landed { summary: summary(record), changes }))
        })
    }

    /// The page of a long file list that follows `previous`, as the feed carries it.
    pub(crate) fn changes_page(
        &self,
        seq: Seq,
        previous: Option<&ChangesPage>,
    ) -> io::Result<Arc<ChangesPage>> {
        let offset = previous.map_or(0, ChangesPage::end);
        self.recent_pages.get_or_insert_with(&(seq, offset), || {
            let last = previous.and_then(|page| page.changes.last());
            let after = last.map_or_else(RepoPath::root, |change| change.path.clone());
            let record = self.record(seq)?;
            let changes = record.changes_after(self, &after)?.items;
            if changes.is_empty() {
                return Err(self.fail(damaged(format!("the file list of land {seq} ends early"))));
            }
            Ok(Arc::new(ChangesPage { seq, land: record.id, offset, changes }))
        })
    }

    fn get_unflushed(&self, table: Table, key: &[u8]) -> Option<Option<Bytes>> {
        let unflushed = self.unflushed.read();
        unflushed.newest.get(table, key).or_else(|| unflushed.flushing.get(table, key))
    }

    fn get_flushed(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.database.get(table as usize, key).map_err(|cause| self.fail(cause))
    }
}

impl Tables for LiveState {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.get_unflushed(table, key).map_or_else(|| self.get_flushed(table, key), Ok)
    }

    fn scan(&self, table: Table, keys: &KeyRange) -> trunkline_state::Rows {
        // While this lock is held, no write can move from memory to the database unseen.
        let unflushed = self.unflushed.read();
        let failure = self.failure.clone();
        let flushed = self.database.scan(table as usize, keys.bounds());
        let flushed = flushed.map(move |row| row.map_err(|cause| failure.record(cause)));
        let rows = unflushed.flushing.overlay(table, keys, Box::new(flushed));
        unflushed.newest.overlay(table, keys, rows)
    }
}

/// The state as the applying thread reads it, through the row cache.
pub(super) struct ApplyingTables<'a>(pub(super) &'a LiveState);

impl Tables for ApplyingTables<'_> {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        let load = || self.0.get_flushed(table, key);
        let flushed = || self.0.row_cache.get_or_load(table, key, load);
        self.0.get_unflushed(table, key).map_or_else(flushed, Ok)
    }

    fn scan(&self, table: Table, keys: &KeyRange) -> trunkline_state::Rows {
        self.0.scan(table, keys)
    }
}
